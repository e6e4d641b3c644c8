package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A docked laptop, or one with IPv6 privacy addresses, sends from only one of its addresses. */
class TwoAddressesTest {
  private final Field field = new Field(1);

  @ParameterizedTest
  @CsvSource({"1, 2, 0", "1, 2, 1", "1, 3, 2", "2, 1, 0", "2, 1, 1"})
  void aMemberThatGainsOneStaysInItsGroup(int sites, int each, int docked) {
    List<Machine> members = field.group(sites, each);

    members.get(docked).dock();

    field.run(HEAL_US);
    field.awaitView(0, members);
  }

  @Test
  void aPeerIsReachedByItsOtherOneWithOneSession() {
    Machine ana = field.add("ana", "site-0").start().join(GROUP);
    Machine ben = field.add("ben", "site-0").start(ana).join(GROUP);
    ana.dock();
    ben.dock();

    field.awaitView(HEAL_US, List.of(ana, ben));

    field.run(MINUTE);
    assertThat(ben.status().counters()).containsEntry("handshakes", 1L);
    assertThat(ben.status().peers()).extracting(Status.Peer::name).containsExactly("ana");
  }
}
