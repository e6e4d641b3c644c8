package harrow.protocol.station;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyPauseTest {
  @Test
  void viewsThatNeverStopChangingLeaveBulkMostOfTheTime() {
    KeyPause pause = new KeyPause(Promised.SPLIT_US);
    int pausedSeconds = 0;

    for (int second = 0; second < 100; second++) {
      pause.renew(second * SECOND);
      pausedSeconds += pause.isOn(second * SECOND) ? 1 : 0;
    }

    assertThat(pausedSeconds).isEqualTo(25);
  }
}
