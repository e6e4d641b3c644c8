package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Result;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.ordering.View;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A child installs a view by another branch, and moves to a parent whose install is late. */
class EarlyAckTest {
  @Test
  void itsAcknowledgementReachesTheRootByThatParent() {
    Mesh mesh = new Mesh(1);
    List<Host> hosts = mesh.group("ann", "bob", "cid", "dee");
    Host root = hosts.get(0);
    Host child = hosts.get(2);
    Implant parent = new Implant(hosts.get(1));
    List<Frame> late = new ArrayList<>();
    List<Frame> fromTheChild = new ArrayList<>();
    parent.tamper((from, frame) -> {
      if (from.equals(root.name()) && (frame instanceof Install || !late.isEmpty())) {
        late.add(frame);
        return List.of();
      } else if (from.equals(child.name()) && !late.isEmpty()) {
        fromTheChild.add(frame);
      }
      return List.of(frame);
    });
    new Implant(root)
        .tamper((from, frame) ->
            from.equals(child.name()) && frame instanceof Ack ? List.of() : List.of(frame));
    hosts.get(3).leave(GROUP);
    mesh.await(
        SECOND,
        "the child's view",
        () -> child.view(GROUP) != null && child.view(GROUP).members().size() == 3);
    String view = child.view(GROUP).view();
    root.send(GROUP, "hello");
    mesh.runFor(200 * MS);
    assertThat(child.heard()).hasSize(1);

    // The child notices first, or else the root would end the view.
    mesh.sever(root, child);
    child.internals().links().to(root.contact()).abandon();
    mesh.await(
        5 * SECOND, "the move", () -> fromTheChild.stream().anyMatch(Report.class::isInstance));
    mesh.runFor(50 * MS);
    assertThat(root.results()).isEmpty();
    List<Frame> afterTheInstall = new ArrayList<>();
    parent.record(afterTheInstall, _ -> true);
    late.forEach(frame -> parent.hear(root, frame));
    mesh.runFor(20 * MS);
    assertThat(afterTheInstall)
        .anyMatch(frame -> frame instanceof Ack ack && ack.sums().length == 1);

    // The root has yet to give up its own link to the child.
    mesh.runFor(2 * SECOND);
    assertThat(root.view(GROUP).view()).isEqualTo(view);
    assertThat(root.results()).containsExactly(new Result.Stable(view, 1));
  }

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
