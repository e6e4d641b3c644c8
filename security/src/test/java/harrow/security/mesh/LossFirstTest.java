package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Doubt;
import harrow.protocol.frame.RollCallFrame.Heard;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** V21, V26: with slack, the view without a lost member follows its verdict at once. */
class LossFirstTest {
  private static final long STEP_US = 20 * MS;

  private Mesh mesh;
  private List<Host> hosts;
  private long preparedBefore;

  @Test
  void aViewIsPreparedAtTheRoundTripOfAMobileNetwork() {
    form(110 * MS, 2);

    hosts.removeLast().kill();
    talk(2 * SECOND);

    assertOneView(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewcomerThatIsNotReadyDoesNotHoldItUp(boolean prepares) {
    form(40 * MS, 2);
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), hosts.getLast().contact().site());
    talk(3 * SECOND);
    attachUnready(newcomer, !prepares);

    hosts.remove(3).kill();
    talk(1200 * MS);

    assertOneView(prepares ? 1 : 0);
  }

  /** A new call would only wait as long again. */
  @Test
  void theAnswerOfAStarvedBranchIsWaitedFor() {
    form(40 * MS, 2);
    Implant root = new Implant(hosts.getFirst());
    Host slow = hosts.get(2);
    List<Frame> late = new ArrayList<>();
    root.tamper((from, frame) ->
        from.equals(slow.name()) && frame instanceof Answer && late.add(frame)
            ? List.of()
            : List.of(frame));

    hosts.removeLast().kill();
    talk(2300 * MS);
    late.forEach(answer -> root.hear(slow, answer));
    talk(200 * MS);

    assertOneView(1);
  }

  /** The side that comes back is stopped from the call until the install. */
  @Test
  void norDoesItHoldUpAMerge() {
    form(40 * MS, 2);
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), hosts.getLast().contact().site());
    mesh.split(hosts.subList(2, 4));
    talk(3 * SECOND);
    attachUnready(newcomer, false);

    mesh.heal();

    mesh.awaitView(2 * SECOND, hosts);
  }

  @Test
  void aSequencerSeesALossThroughBeforeItJoinsABetterTree() {
    form(40 * MS, 2);
    List<Host> side = new ArrayList<>(hosts.subList(2, 6));
    mesh.split(side);
    talk(5 * SECOND);
    Host sequencer = side.getFirst();
    long exchanges = sequencer.count(Counter.REKEY_DH);
    sequencer.forgetEvents();

    side.removeLast().kill();
    sequencer.send(GROUP, "order");
    mesh.await(SECOND, "an early call", () -> sequencer.count(Counter.REKEY_DH) > exchanges);
    mesh.heal();
    Host best = hosts.getFirst();
    new Implant(sequencer)
        .hear(best, new Hello(GROUP, new Place(List.of(best.rank()), true), true));
    mesh.await(3 * SECOND, "a view", () -> !sequencer.all(Event.View.class).isEmpty());
    // R7: the other side also waits 4.5 s for the member that was killed.
    mesh.awaitView(6 * SECOND, hosts.subList(0, 5));

    assertThat(sequencer.all(Event.View.class))
        .extracting(Event.View::cause)
        .containsExactly("loss", "merge");
  }

  @Test
  void aCallFromABackupIsAnsweredOnceThatIsTheParent() {
    Move move = new Move();

    move.callFrom(move.head);
    move.goOn();

    assertThat(move.toHead).anyMatch(Answer.class::isInstance).noneMatch(Decline.class::isInstance);
  }

  @Test
  void aMemberThatHasAnsweredPutsOffAMoveThatOnlyImprovesTheTree() {
    Move move = new Move();

    move.callFrom(move.sibling);
    move.goOn();

    assertThat(move.toSibling).anyMatch(Answer.class::isInstance).doesNotContain(new Detach(GROUP));
  }

  /** A leaf is on its way back from a sibling to its head, and has yet to hear the head's lead. */
  private final class Move {
    final Host head;
    final Host sibling;
    final List<Frame> toHead = new ArrayList<>();
    final List<Frame> toSibling = new ArrayList<>();
    private final List<Frame> leads = new ArrayList<>();
    private final Implant leaf;

    Move() {
      form(40 * MS, 3);
      head = hosts.get(3);
      sibling = hosts.get(4);
      Host mover = hosts.get(5);
      mesh.sever(head, mover);
      talk(3 * SECOND);
      listen(head, mover, toHead);
      listen(sibling, mover, toSibling);
      leaf = new Implant(mover);
      leaf.tamper((from, frame) ->
          from.equals(head.name()) && frame instanceof Lead && leads.add(frame)
              ? List.of()
              : List.of(frame));
      mesh.heal();
      mesh.await(20 * SECOND, "the head's lead", () -> !leads.isEmpty());
    }

    void callFrom(Host caller) {
      Heard heard = new Heard(leaf.view(GROUP).id(), new BitSet());
      leaf.hear(
          caller,
          new Call(GROUP, 7, Cause.LOSS, 2, 0, List.of(), false, true, new BitSet(), heard));
      mesh.runFor(STEP_US);
    }

    void goOn() {
      leaf.tamper((_, frame) -> List.of(frame));
      leaf.hear(head, leads.getLast());
      mesh.runFor(5 * STEP_US);
    }

    private static void listen(Host at, Host to, List<Frame> into) {
      new Implant(at)
          .tamper((from, frame) -> {
            if (from.equals(to.name())) {
              into.add(frame);
            }
            return List.of(frame);
          });
    }
  }

  /** The root's site and the other heads gather round its deputy, which could decide at once. */
  @ParameterizedTest
  @ValueSource(ints = {5, 11})
  void aRootThatOneFarLeafStillHearsIsNotLeftOut(int kept) {
    form(125 * MS, 4);
    for (int i = 0; i < 40; i++) {
      hosts.get(i % hosts.size()).send(GROUP, "report");
      mesh.runFor(STEP_US);
    }

    for (Host other : hosts.subList(1, hosts.size())) {
      if (other != hosts.get(kept)) {
        mesh.sever(hosts.getFirst(), other);
      }
    }
    for (int i = 0; i < 150; i++) {
      hosts.get(i % hosts.size()).send(GROUP, "report");
      mesh.runFor(STEP_US);
    }

    assertThat(hosts.stream().flatMap(host -> host.all(Event.View.class).stream()))
        .allMatch(view -> view.members().size() == hosts.size());
  }

  /** It neither reports nor answers, as while it vets its parent (R7). */
  private void attachUnready(Host newcomer, boolean losesDoubts) {
    List<Frame> said = new ArrayList<>();
    for (Host host : hosts) {
      new Implant(host)
          .tamper((from, frame) -> {
            boolean withheld =
                from.equals(newcomer.name())
                    ? said.add(frame) && (frame instanceof Report || frame instanceof Answer)
                    : losesDoubts && frame instanceof Doubt;
            return withheld ? List.of() : List.of(frame);
          });
    }
    newcomer.join(GROUP);
    mesh.await(SECOND, "its attaching", () -> said.contains(new Attach(GROUP)));
  }

  private void form(long crossingUs, int membersEach) {
    mesh = new Mesh(1, MS).withCrossings(crossingUs).withUplinks(10_000_000);
    hosts = new ArrayList<>(mesh.sites(3, membersEach, 15 * SECOND));
    talk(2 * SECOND);
    hosts.forEach(Host::forgetEvents);
    preparedBefore = hosts.getFirst().count(Counter.VIEWS_PREPARED);
  }

  private void talk(long forUs) {
    for (long doneUs = 0; doneUs < forUs; doneUs += STEP_US) {
      hosts.getFirst().send(GROUP, "order");
      mesh.runFor(STEP_US);
    }
  }

  private void assertOneView(int prepared) {
    mesh.awaitView(0, hosts);
    assertThat(hosts).allSatisfy(host -> assertThat(host.all(Event.View.class)).hasSize(1));
    assertThat(hosts.getFirst().count(Counter.VIEWS_PREPARED) - preparedBefore).isEqualTo(prepared);
  }
}
