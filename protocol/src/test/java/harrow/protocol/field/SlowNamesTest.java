package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R6: the peer that knows of a revocation is far, and its name has not resolved at the start. */
class SlowNamesTest {
  private final Field field = new Field(1);
  private final Machine hq = field.add("hq", "west");
  private final Machine ana = field.add("ana", "east");
  private final Machine thief = field.add("thief", "east");

  SlowNamesTest() {
    field.farUs = 300 * MS;
    hq.start().join(GROUP).revoke(thief);
    thief.start(ana).join(GROUP);
    field.run(HEAL_US);
    ana.unresolved = 1;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 1900})
  void itIsWaitedForOnceItResolves(int afterMs) {
    ana.start().join(GROUP);
    field.at(field.nowUs() + afterMs * MS, () -> ana.engine().seek(field.nowUs(), hq.address()));

    assertThatTheThiefStaysOut();
  }

  @Test
  void atEachOfItsAddresses() {
    Machine spare = field.add("spare", "east").start();
    ana.start().join(GROUP);
    ana.engine().seek(field.nowUs(), spare.address(), hq.address());

    assertThatTheThiefStaysOut();
  }

  @Test
  void ifItNeverDoesItsLastAddressMayServe() {
    ana.disk = new Memory(List.of(hq.address()), List.of());
    ana.start().join(GROUP);

    assertThatTheThiefStaysOut();
  }

  @Test
  void aNodeWithoutDnsJoinsAllTheSame() {
    Machine ben = field.add("ben", "east");
    thief.kill();
    ben.start().join(GROUP);
    field.run(HEAL_US);

    ana.start(ben).join(GROUP);

    field.awaitView(3 * SECOND, List.of(ana, ben));
  }

  private void assertThatTheThiefStaysOut() {
    for (long endUs = field.nowUs() + HEAL_US; field.nowUs() < endUs; field.run(MS)) {
      if (thief.view() instanceof Event.View view) {
        assertThat(view.members()).as("the revoked device's view").hasSize(1);
      }
    }
    field.awaitView(0, List.of(ana, hq));
  }
}
