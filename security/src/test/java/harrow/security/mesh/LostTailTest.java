package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.StreamFrame.Ordered;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** V7: the only member that holds the end of a view dies, two hops below a root that needs it. */
class LostTailTest {
  private boolean installed;

  @Test
  void theRootHearsThatNoTailWillCome() {
    Mesh mesh = new Mesh(1, 50 * MS);
    List<Host> hosts = mesh.sites(2, 2, 10 * SECOND);
    Host sequencer = hosts.get(0);
    List<Host> survivors = hosts.subList(1, 3);
    Host holder = hosts.get(3);
    List<Frame> heard = new ArrayList<>();
    for (Host survivor : survivors) {
      new Implant(survivor)
          .record(heard, frame -> !(frame instanceof Ordered || frame instanceof Tail));
    }
    Implant inHolder = new Implant(holder);
    inHolder.tamper((_, frame) -> {
      installed |= frame instanceof Install;
      return List.of(frame);
    });
    sequencer.send(GROUP, "the tail");
    mesh.runFor(200 * MS);
    heard.stream()
        .filter(Ordered.class::isInstance)
        .forEach(run -> inHolder.hear(hosts.get(2), run));
    assertThat(holder.heard()).hasSize(1);
    sequencer.freeze(true);
    mesh.await(10 * SECOND, "an install", () -> installed);

    holder.freeze(true);

    mesh.awaitView(3 * SECOND, survivors);
  }
}
