package harrow.protocol.station;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadTest {
  private final Load load = new Load(0);

  @Test
  void timeThatTwoDatagramsWaitedCountsOnce() {
    for (long nowUs = 10 * MS; nowUs <= 3 * SECOND; nowUs += 10 * MS) {
      load.onWait(nowUs, 3 * MS);
      load.onWait(nowUs, 2 * MS);
      load.onPoll(nowUs);
    }
    assertThat(load.busyPercent()).isEqualTo(30);
  }

  @Test
  void aNodeWhoseEveryCycleIsLongIsFull() {
    for (long nowUs = 500 * MS; nowUs <= 10 * SECOND; nowUs += 500 * MS) {
      load.onWork(nowUs, 500 * MS);
      load.onPoll(nowUs);
    }
    assertThat(load.busyPercent()).isEqualTo(100);
  }

  @Test
  void onePauseDoesNotMakeAMachineFull() {
    load.onWait(SECOND, SECOND);
    load.onPoll(SECOND);
    assertThat(load.busyPercent()).isEqualTo(3);
  }
}
