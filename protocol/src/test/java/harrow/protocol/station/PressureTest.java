package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Agenda.TICK_US;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** L14, for a node that always has more to do. */
class PressureTest {
  private final Agenda agenda = new Agenda(0);

  @Test
  void aNodeThatIsWokenInTimeKeepsItsTick() {
    assertThat(pollsIn(10 * SECOND, MS)).isGreaterThan(10 * SECOND / TICK_US - 10);
    assertThat(agenda.pressure()).isZero();
  }

  @Test
  void onePauseIsNoPressure() {
    pollsIn(SECOND, 0);
    pollsIn(1, 3 * SECOND);
    pollsIn(SECOND, 0);
    assertThat(agenda.pressure()).isZero();
  }

  @Test
  void aNodeThatIsAlwaysLatePollsLessOftenUntilItHasTimeAgain() {
    pollsIn(2 * SECOND, 12 * MS);
    assertThat(agenda.pressure()).isEqualTo(Pressure.MAX_LEVEL);
    assertThat(pollsIn(SECOND, 12 * MS)).isLessThan(SECOND / TICK_US / 3);

    pollsIn(15 * SECOND, 0);
    assertThat(agenda.pressure()).isZero();
  }

  private long pollsIn(long spanUs, long lateUs) {
    long polls = 0;
    for (long endUs = agenda.nowUs() + spanUs; agenda.nowUs() < endUs; ) {
      agenda.moveTo(agenda.wakeUs() + lateUs);
      polls += agenda.beginPoll() ? 1 : 0;
      agenda.soon();
    }
    return polls;
  }
}
