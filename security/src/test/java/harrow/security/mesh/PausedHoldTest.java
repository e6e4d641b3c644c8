package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import org.junit.jupiter.api.Test;

/** B17: a node is paused while it holds a send, and nothing is in the way when it wakes. */
class PausedHoldTest {
  private final Mesh mesh = new Mesh(1);

  @Test
  void aSendWhoseHoldRanOutMeanwhileIsRefused() {
    Host host = pauseForAMinute(500);

    assertThat(host.results()).singleElement().isInstanceOf(Result.Refused.class);
    assertThat(host.count(Counter.MESSAGES_SENT)).isZero();
  }

  @Test
  void oneWithTimeLeftGoesOut() {
    assertThat(pauseForAMinute(61_000).results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  private Host pauseForAMinute(long holdMs) {
    // With a peer to look at, it takes its time over a first view.
    mesh.start(mesh.enrol("bystander", "medics"), "");
    Host host = mesh.start(mesh.enrol("ana", GROUP), "").join(GROUP);
    Payload payload = new Payload(new byte[1], false);
    host.engine().send(mesh.nowUs(), GROUP, new Send(1, 1, payload, holdMs, 0));
    mesh.runFor(100 * MS);
    host.freeze(true);
    mesh.runFor(60 * SECOND);
    host.freeze(false);
    mesh.runFor(SECOND);
    return host;
  }
}
