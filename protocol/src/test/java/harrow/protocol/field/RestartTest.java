package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's peers go on sending in the sessions of its last run, until they learn better. */
class RestartTest {
  private final Field field = new Field(1);
  private final List<Machine> members = field.group(2, 2);
  private final Machine seed = members.getFirst();

  @Test
  void thatIsNotCountedAsForgery() {
    seed.start().join(GROUP);
    field.run(HEAL_US);

    assertThat(seed.status().counters()).containsEntry("packets_forged", 0L);
    assertThat(seed.status().counters().get("packets_stray")).isPositive();
  }
}
