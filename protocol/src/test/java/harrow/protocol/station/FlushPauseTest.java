package harrow.protocol.station;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FlushPauseTest {
  @Test
  void viewsThatNeverStopChangingLeaveBulkMostOfTheTime() {
    FlushPause pause = new FlushPause();
    int pausedSeconds = 0;

    for (int second = 0; second < 100; second++) {
      pause.onFlushing(second * SECOND);
      pausedSeconds += pause.isOn(second * SECOND) ? 1 : 0;
    }

    assertThat(pausedSeconds).isEqualTo(25);
  }
}
