package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.StreamFrame.Ordered;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A head has passed an install on, and still lacks the end of the old view (V7). */
class SlowFetchTest {
  private final Mesh mesh = new Mesh(1);

  @Test
  void newsOfTheTreeMeanwhileDoesNotStrandItsChild() {
    List<Host> hosts = mesh.sites(2, 2, 10 * SECOND);
    Host root = hosts.get(0);
    Host head = hosts.get(2);
    Host child = hosts.get(3);

    Implant implant = new Implant(head);
    List<Frame> frames = new ArrayList<>();
    implant.record(frames, frame -> !(frame instanceof StreamFrame));
    root.send(GROUP, "to be fetched");
    mesh.runFor(50 * MS);
    hosts.get(1).leave(GROUP);
    mesh.await(2 * SECOND, "an install", () -> frames.stream().anyMatch(Install.class::isInstance));

    // A fade has the head tell its child that it is unsure of its way, and then that it is sure.
    mesh.split(List.of(root));
    mesh.runFor(500 * MS);
    mesh.heal();
    mesh.runFor(300 * MS);
    assertThat(head.view(GROUP)).isNull();
    implant.tamper((_, frame) -> List.of(frame));
    frames.stream().filter(Ordered.class::isInstance).forEach(run -> implant.hear(root, run));
    mesh.awaitView(SECOND, List.of(root, head, child));

    child.send(GROUP, "after");
    mesh.runFor(SECOND);
    assertThat(child.heard())
        .containsExactly(root.name() + ": to be fetched", child.name() + ": after");
    assertThat(child.results()).singleElement().isInstanceOf(Result.Stable.class);
  }
}
