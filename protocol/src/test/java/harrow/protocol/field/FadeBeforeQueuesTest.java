package harrow.protocol.field;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.OpenBug;
import org.junit.jupiter.api.Test;

/** L9: every limit of promise 6 is reached at once, on a path of 640 ms. */
class FadeBeforeQueuesTest {
  @Test
  @OpenBug(id = "B235", failsWith = "views since the fade")
  void theViewLasts() {
    Field field = new Field(1);
    field.farUs = 320 * MS;
    Machine member = field.group(2, 1).getFirst();
    int views = member.viewsInstalled;

    field.cut((_, _) -> true);
    field.run(450 * MS);
    field.heal();
    field.farUs += 1950 * MS;
    field.run(10 * SECOND);

    assertThat(member.viewsInstalled - views).as("views since the fade").isZero();
  }
}
