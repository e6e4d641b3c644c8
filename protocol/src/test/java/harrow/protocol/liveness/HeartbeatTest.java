package harrow.protocol.liveness;

import static harrow.protocol.station.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeartbeatTest {
  private final Heartbeat heartbeat = new Heartbeat();

  @Test
  void aShorterIntervalBindsAtOnceAndALongerOneWhenThePeerHasEchoedIt() {
    heartbeat.promise(10 * MS);
    heartbeat.onSent(0);
    assertThat(heartbeat.dueUs()).isEqualTo(10 * MS);

    heartbeat.promise(250 * MS);
    heartbeat.onSent(10 * MS);
    heartbeat.onSent(20 * MS);
    heartbeat.onEchoed(0);
    assertThat(heartbeat.isKnown()).isFalse();
    assertThat(heartbeat.dueUs()).isEqualTo(30 * MS);

    heartbeat.onEchoed(20 * MS);
    assertThat(heartbeat.isKnown()).isTrue();
    assertThat(heartbeat.dueUs()).isEqualTo(270 * MS);
  }
}
