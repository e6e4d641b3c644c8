package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.Agenda;
import org.junit.jupiter.api.Test;

/** O21: a group numbers 10 kB a second, and its round trip is 100 ms. */
class ShortfallTest {
  private static final long STEP_US = 100 * MS;
  private static final int STEP_WEIGHT = 1000;

  private final Agenda agenda = new Agenda(0);
  private final Shortfall shortfall = new Shortfall(agenda);
  private long carried;

  @Test
  void aGroupWhoseEntriesStaySlowGivesWayButLessTheMoreOfItsOwnWait() {
    run(10 * SECOND, 2 * SECOND, true);

    assertThat(shortfall.limit(0)).as("under the 20 kB that it has on its way").isLessThan(15_000);
    assertThat(shortfall.limit(30_000)).isGreaterThan(20_000);
  }

  @Test
  void itIsFreeAgainOnceTheyHaveBeenPrompt() {
    run(10 * SECOND, 2 * SECOND, true);
    run(11 * SECOND, 500 * MS, true);

    assertThat(shortfall.limit(0)).isEqualTo(Limit.NONE);
  }

  @Test
  void oneStallIsNoShortfall() {
    run(5 * SECOND, 500 * MS, true);
    run(2 * SECOND, 10 * SECOND, true);
    run(2 * SECOND, 500 * MS, true);

    assertThat(shortfall.limit(0)).isEqualTo(Limit.NONE);
  }

  @Test
  void norIsTheDelayOfAnUplink() {
    run(10 * SECOND, 2 * SECOND, false);

    assertThat(shortfall.limit(0)).isEqualTo(Limit.NONE);
  }

  private void run(long forUs, long delayUs, boolean ofProcessors) {
    for (long leftUs = forUs; leftUs > 0; leftUs -= STEP_US) {
      agenda.moveTo(agenda.nowUs() + STEP_US);
      shortfall.onAcknowledged(carried - STEP_WEIGHT * delayUs / STEP_US, STEP_US, ofProcessors);
      carried += STEP_WEIGHT;
      shortfall.onNumbered(STEP_WEIGHT, carried);
    }
  }
}
