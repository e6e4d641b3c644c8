package harrow.protocol.path;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.Promised;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowedMinTest {
  private final WindowedMin least = new WindowedMin();
  private long nowUs;

  @Test
  void aFallIsBelievedAtOnce() {
    see(80 * MS, SECOND);
    least.add(nowUs, 30 * MS);

    assertThat(least.us()).isEqualTo(30 * MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 9, 13, 19})
  void theQueueOfAHealIsNotTakenForDistanceWheneverItBegins(int startS) {
    see(30 * MS, startS * SECOND);
    see(900 * MS, Promised.HEAL_US);

    assertThat(least.us()).isEqualTo(30 * MS);
  }

  @Test
  void aLastingRiseIsBelievedInTheEnd() {
    see(30 * MS, SECOND);
    see(200 * MS, 60 * SECOND);

    assertThat(least.us()).isEqualTo(200 * MS);
  }

  @Test
  void aFewSlowSamplesOnAQuietPathDoNotReplaceTheLeast() {
    see(30 * MS, SECOND);
    for (int minute = 1; minute <= 3; minute++) {
      least.add(minute * 60 * SECOND, 900 * MS);
    }

    assertThat(least.us()).isEqualTo(30 * MS);
  }

  @Test
  void raisingItLeavesNoTraceOfTheOldPath() {
    see(30 * MS, 15 * SECOND);
    least.raise(100 * MS);
    see(140 * MS, SECOND);

    assertThat(least.us()).isEqualTo(130 * MS);
  }

  private void see(long delayUs, long forUs) {
    for (long endUs = nowUs + forUs; nowUs < endUs; nowUs += 100 * MS) {
      least.add(nowUs, delayUs);
    }
  }
}
