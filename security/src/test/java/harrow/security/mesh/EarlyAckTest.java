package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.StreamFrame.Ack;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.ordering.View;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A child installs a view by another branch, and moves to a parent whose install is late. */
class EarlyAckTest {
  @Test
  void whatItAcknowledgedMeanwhileStillCounts() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ann", "bob", "cid", "dee");
    Host root = hosts.get(0);
    Host child = hosts.get(2);
    Implant parent = new Implant(hosts.get(1));
    List<Frame> late = new ArrayList<>();
    parent.tamper((from, frame) -> {
      if (from.equals(root.name()) && (frame instanceof Install || !late.isEmpty())) {
        late.add(frame);
        return List.of();
      }
      return List.of(frame);
    });
    hosts.get(3).leave(GROUP);
    mesh.await(
        SECOND,
        "the child's view",
        () -> child.view(GROUP) != null && child.view(GROUP).members().size() == 3);
    root.send(GROUP, "hello");
    mesh.runFor(200 * MS);

    View view = new Implant(child).view(GROUP);
    BitSet itself = view.followers().covered();
    parent.hear(child, new Attach(GROUP));
    parent.hear(
        child,
        new Report(GROUP, view.id(), 1, 0, 0, itself, new BitSet(), new BitSet(), 1, Need.NONE));
    parent.hear(child, new Ack(view.id(), 1, 1));
    parent.hear(child, new Ack(view.id() + 1, 1, 0));
    late.forEach(frame -> parent.hear(root, frame));

    assertThat(parent.view(GROUP).followers().covered().cardinality()).isEqualTo(2);
    assertThat(parent.view(GROUP).acknowledged()).isEqualTo(1);
  }
}
