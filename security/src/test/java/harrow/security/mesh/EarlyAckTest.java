package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.ordering.View;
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
    mesh.runFor(SECOND);
    Implant parent = new Implant(root);
    Implant inChild = new Implant(child);
    View view = inChild.view(GROUP);
    Place place = new Place(List.of(view.roster().get(0).rank()), true);
    // A parent that lacks the view says so in its lead, and can do nothing with its
    // acknowledgements.
    parent.tamper((from, frame) ->
        from.equals(child.name()) && frame instanceof Ack ? List.of() : List.of(frame));
    root.send(GROUP, "before");
    mesh.runFor(200 * MS);
    inChild.hear(root, new Lead(GROUP, place, view.id() + 1, true, 0, 0, 0));
    root.send(GROUP, "meanwhile");
    mesh.runFor(200 * MS);
    assertThat(child.heard()).hasSize(2);
    assertThat(root.results()).isEmpty();

    parent.tamper((_, frame) -> List.of(frame));
    inChild.hear(root, new Lead(GROUP, place, view.id(), true, 2, 0, 0));
    mesh.runFor(200 * MS);
    assertThat(root.results())
        .containsExactly(new Result.Stable(view.label(), 1), new Result.Stable(view.label(), 2));
  }
}
