package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * B139: a member moves to a leaver, which it takes for the way to the root, as the roll is called.
 */
class DropoutTest {
  private static final long ONE_WAY_US = 150 * MS;

  @Test
  void theRootWaitsForIt() {
    Mesh mesh = new Mesh(1, ONE_WAY_US);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 20 * SECOND));
    Host root = hosts.getFirst();
    Host leaver = hosts.removeLast();
    root.forgetEvents();

    leaver.leave(GROUP);
    mesh.runFor(ONE_WAY_US);
    new Implant(hosts.getLast()).hear(leaver, new Hello(GROUP, new Place(List.of(0L), true), true));

    mesh.awaitView(5 * SECOND, hosts);
    assertThat(root.all(Event.View.class)).hasSize(1);
  }

  /** B62: one that has lost its parent presumes everybody lost, but for those that it has seen. */
  @Test
  void soDoesOneThatHasJustTakenOver() {
    Mesh mesh = new Mesh(1, ONE_WAY_US);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 20 * SECOND));
    Host leaver = hosts.removeLast();
    leaver.leave(GROUP);
    mesh.runFor(20 * SECOND);
    hosts.removeFirst().freeze(true);
    Host root = hosts.getFirst();
    root.forgetEvents();

    mesh.await(5 * SECOND, "a call", () -> root.view(GROUP) == null);
    new Implant(hosts.getLast()).hear(leaver, new Hello(GROUP, new Place(List.of(0L), true), true));

    mesh.awaitView(5 * SECOND, hosts);
    assertThat(root.all(Event.View.class)).hasSize(1);
  }

  /** It moves below a member that then answers without it, and stays there. */
  @Test
  void butNotForOneThatIsKnownToBeBack() {
    Mesh mesh = new Mesh(1, ONE_WAY_US);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 20 * SECOND));
    Host root = hosts.getFirst();
    Host other = hosts.get(1);
    Implant mover = new Implant(hosts.get(2));
    mover.record(new ArrayList<>(), frame -> !(frame instanceof Hello));
    new Implant(root).record(new ArrayList<>(), frame -> !(frame instanceof Hello));
    root.forgetEvents();
    hosts.removeLast().leave(GROUP);
    mesh.runFor(ONE_WAY_US + 50 * MS);
    mover.hear(other, new Hello(GROUP, new Place(List.of(0L, other.rank()), true), true));
    // The rest of one roll call, a probe's round trip, and another over two hops.
    mesh.awaitView(10 * ONE_WAY_US, hosts);
    assertThat(root.all(Event.View.class)).hasSize(1);
  }

  /** B226: it has had the call from a former parent, which can no longer hear its answer. */
  @Test
  void oneThatDeclinesBelowTheRootIsNotLeftOut() {
    Mesh mesh = new Mesh(1, 40 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 20 * SECOND));
    Host root = hosts.getFirst();
    Host mover = hosts.get(2);
    mesh.sever(root, mover);
    mesh.sever(hosts.getLast(), mover);
    mesh.runFor(10 * SECOND);
    root.forgetEvents();
    new Implant(mover).declineTheNextCall(hosts.get(1));
    hosts.removeLast().leave(GROUP);
    mesh.awaitView(10 * SECOND, hosts);

    assertThat(root.all(Event.View.class)).hasSize(1);
  }

  /** It is listed and gets no install, and its new parent installs after it has said so. */
  @Test
  void oneThatMovesAfterItsAnswerSaysAgainThatItIsFrozenOut() {
    Mesh mesh = new Mesh(1, 10 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(5, 1, 10 * SECOND));
    Host other = hosts.get(1);
    Host slow = hosts.get(3);
    List<Frame> late = new ArrayList<>();
    Implant root = new Implant(hosts.getFirst());
    root.tamper((from, frame) -> {
      boolean held = from.equals(slow.name()) && frame instanceof Answer && late.add(frame);
      return held || frame instanceof Hello ? List.of() : List.of(frame);
    });
    hosts.removeLast().leave(GROUP);
    mesh.runFor(100 * MS);
    Implant mover = new Implant(hosts.get(2));
    mover.hear(hosts.getFirst(), new Decline(GROUP, ((Answer) late.getFirst()).attempt()));
    mover.record(new ArrayList<>(), frame -> !(frame instanceof Install));
    mover.hear(other, new Hello(GROUP, new Place(List.of(0L, other.rank()), true), true));
    mesh.runFor(100 * MS);
    mover.tamper((_, frame) -> List.of(frame));
    root.tamper((_, frame) -> List.of(frame));
    root.hear(slow, late.getFirst());
    mesh.awaitView(SECOND, hosts);
  }
}
