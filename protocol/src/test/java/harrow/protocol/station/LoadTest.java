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
      load.onBusy(nowUs, 3 * MS);
      load.onBusy(nowUs, 2 * MS);
    }
    assertThat(load.busyPercent()).isEqualTo(30);
  }

  @Test
  void onePauseDoesNotMakeAMachineFull() {
    load.onBusy(SECOND, SECOND);
    assertThat(load.busyPercent()).isEqualTo(10);
  }
}
