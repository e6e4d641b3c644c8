package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 5: nobody seals under the key of a member that it has learned may be gone (O13, V14). */
class DepartedKeyTest {
  private final Mesh mesh = new Mesh(1, 40 * MS);

  // In order of rank, which keeps the four members of a site together with their head first.
  private final List<Host> members = mesh.sites(3, 4, 15 * SECOND);
  private final Host root = members.get(0);
  private final Host head = members.get(4);
  private final Host leaver = members.get(6);
  private final Host sibling = members.get(7);
  private final Host distant = members.get(9);
  private final Implant inHead = new Implant(head);
  private final Implant inLeaver = new Implant(leaver);
  private final List<Frame> toHead = new ArrayList<>();
  private final List<Frame> toLeaver = new ArrayList<>();

  DepartedKeyTest() {
    inHead.record(toHead, _ -> true);
    inLeaver.record(toLeaver, _ -> true);
    members.forEach(Host::forgetEvents);
  }

  /** The joiner does not hold the old roster, so the terms tell it only that someone has left. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldSendSkipsAViewThatListsALeaver(boolean sentByJoiner) {
    Host joiner = leaveAfterAnswering();
    Host sender = sentByJoiner ? joiner : distant;
    // The old view would carry on until the install (V23). A verdict on the frozen holds the send.
    Implant inDistant = new Implant(distant);
    inDistant.hear(head, new Alarm(GROUP, inDistant.view(GROUP).id(), only(7)));
    sender.send(GROUP, "held");

    mesh.await(20 * SECOND, "an outcome", () -> !sender.results().isEmpty());

    assertThat(sender.all(Event.View.class)).as("a view that lists it").anyMatch(this::listsLeaver);
    assertThat(sender.results()).singleElement().isInstanceOf(Result.Stable.class);
    String sentIn = ((Result.Stable) sender.results().getFirst()).view();
    assertThat(sender.all(Event.View.class))
        .filteredOn(view -> view.view().equals(sentIn))
        .singleElement()
        .matches(view -> !listsLeaver(view));
  }

  @Test
  void aLeaverIsNotSentTheInstall() {
    leaveAfterAnswering();

    mesh.runFor(10 * SECOND);

    assertThat(head.all(Event.View.class)).anyMatch(this::listsLeaver);
    assertThat(toLeaver).noneMatch(Install.class::isInstance);
  }

  @Test
  void aLeaverThatAttachesAgainIsSentNoMessages() {
    // The others hear nothing of the leave, and go on sending.
    new Implant(root).rewrite(Report.class, DepartedKeyTest::withoutLeavers);
    View view = inLeaver.view(GROUP);
    inLeaver.say(head, new Gone(GROUP, view.roster().get(view.me()).incarnation(), view.id()));
    inLeaver.say(head, new Attach(GROUP));
    inLeaver.say(
        head, new Report(GROUP, view.id(), 0, only(view.me()), none(), new BitSet(), 1, Need.NONE));
    root.send(GROUP, "not for the leaver");

    mesh.runFor(200 * MS);

    assertThat(head.heard()).hasSize(1);
    assertThat(toLeaver).noneMatch(StreamFrame.Ordered.class::isInstance);
  }

  @Test
  void aFalseReportOfALeaveDoesNotEndViewsForEver() {
    View view = inLeaver.view(GROUP);
    inLeaver.say(
        head,
        new Report(GROUP, view.id(), 0, only(view.me()), only(9), new BitSet(), 1, Need.NONE));

    mesh.runFor(20 * SECOND);
    root.forgetEvents();
    mesh.runFor(20 * SECOND);

    assertThat(root.all(Event.Rekeying.class)).isEmpty();
    assertThat(Mesh.shareView(GROUP, members)).isTrue();
  }

  /** The root is deaf to the news, as it would be if a usurper had taken its place. */
  @Test
  void whoeverGivesAVerdictSealsNothingWhileNoViewComes() {
    new Implant(root).record(new ArrayList<>(), frame -> !(frame instanceof Alarm));
    long verdicts = head.count(Counter.LINKS_DOWN);
    sibling.freeze(true);
    mesh.await(5 * SECOND, "a verdict", () -> head.count(Counter.LINKS_DOWN) > verdicts);

    head.send(GROUP, "after the verdict");
    mesh.runFor(SECOND);

    assertThat(head.view(GROUP).members()).hasSameSizeAs(members);
    assertThat(head.count(Counter.MESSAGES_SENT)).isZero();
    mesh.await(10 * SECOND, "an outcome", () -> !head.results().isEmpty());
    assertThat(head.results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  /** The last report still covers the accused, and only what is newer than the alarm may count. */
  @Test
  void whoeverIsToldOfAVerdictWaitsForTheAccusedToAcknowledge() {
    sibling.freeze(true);
    inHead.hear(leaver, new Alarm(GROUP, inHead.view(GROUP).id(), only(7)));
    head.send(GROUP, "after the alarm");

    mesh.runFor(400 * MS);
    assertThat(head.count(Counter.MESSAGES_SENT)).isZero();
    sibling.freeze(false);
    mesh.runFor(2 * SECOND);

    assertThat(head.results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(root.all(Event.Rekeying.class)).isEmpty();
  }

  @Test
  void aSecondAlarmIsNotAnsweredByTheProofForTheFirst() {
    Alarm alarm = new Alarm(GROUP, inHead.view(GROUP).id(), only(7));
    inHead.hear(leaver, alarm);
    head.send(GROUP, "held");
    mesh.await(SECOND, "the marker", () -> inLeaver.view(GROUP).delivered() > 0);
    mesh.runFor(30 * MS);
    sibling.freeze(true);
    inHead.hear(leaver, alarm);

    mesh.runFor(450 * MS);

    assertThat(inHead.view(GROUP).log().start()).as("the first marker is stable").isPositive();
    assertThat(head.count(Counter.MESSAGES_SENT)).isZero();
  }

  /** The root numbers a member's next marker while all are there, and hides that from it. */
  @Test
  void aMarkerThatWasAcknowledgedAheadOfTimeLiftsNoHold() {
    Host victim = members.get(1);
    Implant inVictim = new Implant(victim);
    List<Frame> hidden = new ArrayList<>();
    inVictim.record(hidden, frame -> !(frame instanceof StreamFrame.Ordered));
    long view = inVictim.view(GROUP).id();
    new Implant(root).hear(victim, new StreamFrame.Submit(view, List.of(Entry.marker(1, 1))));
    mesh.runFor(SECOND);

    sibling.freeze(true);
    inVictim.hear(root, new Alarm(GROUP, view, none()));
    victim.send(GROUP, "after the alarm");
    mesh.runFor(20 * MS);
    inVictim.record(new ArrayList<>(), _ -> true);
    hidden.stream()
        .filter(StreamFrame.Ordered.class::isInstance)
        .forEach(run -> inVictim.hear(root, run));
    mesh.runFor(400 * MS);

    assertThat(inVictim.view(GROUP).delivered()).isPositive();
    assertThat(victim.count(Counter.MESSAGES_SENT)).isZero();
  }

  @Test
  void anIdleGroupGetsOverAWrongVerdictWithoutANewView() {
    inHead.hear(leaver, new Alarm(GROUP, inHead.view(GROUP).id(), only(7)));

    mesh.runFor(20 * SECOND);
    assertThat(members).allMatch(member -> member.all(Event.class).isEmpty());
    head.send(GROUP, "the first for a long time");
    mesh.runFor(SECOND);

    assertThat(head.results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(members).allMatch(member -> member.all(Event.Rekeying.class).isEmpty());
    assertThat(distant.all(Event.Message.class)).singleElement().matches(first -> first.seq() == 1);
  }

  /** A join starts a rekey, which a crash holds up while a member that has answered leaves. */
  private Host leaveAfterAnswering() {
    Host joiner = mesh.start(mesh.enrol("zed", GROUP), root.contact().site()).join(GROUP);
    // It must not hang from either of the two that are about to go.
    members.subList(4, 8).forEach(member -> mesh.sever(joiner, member));
    mesh.await(20 * SECOND, "a call", () -> toHead.stream().anyMatch(Call.class::isInstance));
    // A leaver waits longer for a rekey than a verdict takes, so the answer goes missing first.
    inHead.tamper((from, frame) -> {
      toHead.add(frame);
      return from.equals(sibling.name()) && frame instanceof Answer ? List.of() : List.of(frame);
    });
    mesh.await(SECOND, "answers", () -> toHead.stream().anyMatch(Answer.class::isInstance));
    leaver.leave(GROUP);
    mesh.await(5 * SECOND, "the leave", () -> toHead.stream().anyMatch(Gone.class::isInstance));
    sibling.freeze(true);
    return joiner;
  }

  private boolean listsLeaver(Event.View view) {
    return view.members().stream().anyMatch(member -> member.startsWith(leaver.name() + "/"));
  }

  private static Report withoutLeavers(Report report) {
    return Fields.with(report, "departed", none());
  }

  private static BitSet only(int place) {
    BitSet set = new BitSet();
    set.set(place);
    return set;
  }

  private static BitSet none() {
    return new BitSet();
  }
}
