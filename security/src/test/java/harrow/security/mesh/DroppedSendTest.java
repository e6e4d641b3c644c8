package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import harrow.protocol.frame.StreamFrame.Submit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B22: the sequencer had no room for a message, and its sender's link is never idle. */
class DroppedSendTest {
  @Test
  void itIsRepeatedWhileAnotherMemberTalks() {
    Mesh mesh = new Mesh(1, 100 * MS);
    List<Host> hosts = mesh.sites(2, 1, 10 * SECOND);
    Host root = hosts.getFirst();
    Host sender = hosts.getLast();
    Implant queue = new Implant(root);
    queue.tamper((_, frame) -> frame instanceof Submit ? List.of() : List.of(frame));
    sender.send(GROUP, "help");
    mesh.runFor(SECOND);
    queue.tamper((_, frame) -> List.of(frame));

    for (int i = 0; i < 15 * 20; i++) {
      root.send(GROUP, "chatter");
      mesh.runFor(50 * MS);
    }

    assertThat(sender.results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(root.heard()).containsOnlyOnce(sender + ": help");
  }
}
