package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Attacks from outside the view. Each forgery is also made once by a member, and then works: so it
 * is who sent it that stops it, and not a flaw in the forgery.
 */
class IntrusionTest {
  @ParameterizedTest
  @EnumSource
  void replayedReflectedAndReaddressedDatagramsDoNothing(Intruder kind) {
    Siege siege = new Siege(kind);
    for (Mesh.Datagram sent : List.copyOf(siege.datagrams)) {
      siege.mesh.inject(sent);
      siege.mesh.inject(new Mesh.Datagram(sent.to(), sent.from(), sent.bytes()));
      siege.mesh.inject(new Mesh.Datagram(siege.intruder.address(), sent.to(), sent.bytes()));
      siege.mesh.inject(new Mesh.Datagram(sent.from(), siege.root().address(), sent.bytes()));
    }
    siege.assertUndisturbed();
    assertThat(siege.root().count(Counter.PACKETS_REPLAYED)).isPositive();
  }

  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "FORMER")
  void everyFrameEverSentDoesNothingWhenRepeated(Intruder kind) {
    Siege siege = new Siege(kind);
    assertThat(siege.frames).hasAtLeastOneElementOfType(Install.class);
    siege.sayToAll(siege.frames);
    siege.assertUndisturbed();
  }

  /** It may ask for a roll call, as any joiner does. Without answering it, it gets nothing. */
  @Test
  void aFormerMemberThatRepeatsEveryFrameGainsNothing() {
    Siege siege = new Siege(Intruder.FORMER);
    siege.sayToAll(siege.frames);
    siege.mesh.runFor(20 * SECOND);
    siege.intruder.freeze(true);
    siege.mesh.runFor(5 * SECOND);
    siege.assertNothingGained();
  }

  @Test
  void aFormerMemberThatJoinsIsListedAndReadsOnlyWhatFollows() {
    Siege siege = new Siege(Intruder.FORMER);
    siege.root().send(GROUP, "while away");
    siege.members.add(siege.intruder.join(GROUP));
    siege.mesh.awaitView(10 * SECOND, siege.members);
    siege.root().send(GROUP, "welcome");
    siege.mesh.runFor(SECOND);
    assertThat(siege.root().view(GROUP).members())
        .anyMatch(m -> m.startsWith(siege.intruder + "/"));
    assertThat(siege.intruder.heard()).containsExactly(siege.root() + ": welcome");
    List<Entry> later =
        siege.frames.stream()
            .flatMap(f ->
                f instanceof Ordered o && o.view() == siege.view.id() ? o.entries().stream() : null)
            .toList();
    assertThat(later).isNotEmpty();
    for (Entry entry : later) {
      assertThat(Implant.open(siege.oldView, entry)).isEmpty();
      assertThat(Implant.open(siege.hand.view(GROUP), entry)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {GROUP, Siege.OTHER_GROUP})
  void aFlawlessAnswerGetsTheKeyOnlyWithTheGrant(String grant) {
    Siege siege = new Siege(Intruder.UNGRANTED);
    Stowaway stowaway = new Stowaway(siege.mesh, "kid", grant);
    stowaway.board(siege.root(), Usurper.entryOf(stowaway.host));
    siege.awaitVetting();
    siege.members.removeLast().leave(GROUP);
    siege.mesh.runFor(SECOND);

    assertThat(stowaway.received.stream().anyMatch(Install.class::isInstance))
        .isEqualTo(grant.equals(GROUP));
  }

  @ParameterizedTest
  @EnumSource
  void forgedCallsLeavesAndAlarmsChangeNoView(Intruder kind) {
    Siege siege = new Siege(kind);
    siege.frames.clear();
    siege.sayToAll(ultimatums(siege));
    siege.assertUndisturbed();

    assertThat(siege.frames)
        .as("no member passes an alarm on as its own")
        .filteredOn(Alarm.class::isInstance)
        .hasSizeLessThanOrEqualTo(siege.members.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void butFromTheRightMemberEachEndsTheView(int which) {
    Siege siege = new Siege(Intruder.UNGRANTED);
    Frame frame = ultimatums(siege).get(which);
    Host child = siege.members.getLast();
    Host from = frame instanceof Call ? siege.root() : child;
    Host to = from == child ? siege.root() : child;
    siege.implants.get(from).say(to, frame);
    if (frame instanceof Alarm) {
      siege.implants.get(from).say(to, new Detach(GROUP));
    }
    siege.mesh.await(500 * MS, "the view to end", () -> !to.all(Event.Rekeying.class).isEmpty());
  }

  private static List<Frame> ultimatums(Siege siege) {
    View view = siege.view;
    BitSet all = view.roster().everyone();
    return List.of(
        new Call(GROUP, 99, Cause.LOSS, 1, List.of()),
        new Gone(GROUP, view.roster().members().getLast().incarnation(), view.id()),
        new Alarm(GROUP, view.id(), all),
        new Report(GROUP, view.id(), 0, all, all, new BitSet(), 1, Need.NONE),
        new Absent(GROUP),
        new Detach(GROUP));
  }

  @ParameterizedTest
  @EnumSource
  void aForgedAcknowledgementMakesNothingStable(Intruder kind) {
    Siege siege = new Siege(kind);
    assertThat(outcomesAfterAcknowledgingForAll(siege, 10, siege.hand))
        .singleElement()
        .isInstanceOf(Result.Partial.class);
  }

  @Test
  void norIsAMemberBelievedAboutItsSubtree() {
    Siege siege = new Siege(Intruder.UNGRANTED);
    assertThat(
            outcomesAfterAcknowledgingForAll(siege, 20, siege.implants.get(siege.members.get(1))))
        .singleElement()
        .isInstanceOfSatisfying(
            Result.Partial.class,
            partial ->
                assertThat(partial.missing())
                    .anyMatch(label -> label.startsWith(siege.members.getLast() + "/")));
  }

  /** One member never gets the message, and is lost, while the liar vouches for everyone. */
  private static List<Result> outcomesAfterAcknowledgingForAll(
      Siege siege, int seconds, Implant liar) {
    Host deaf = siege.members.getLast();
    long id = siege.view.id();
    BitSet all = siege.view.roster().everyone();
    siege.implants.get(deaf).say(siege.root(), new Detach(GROUP));
    siege.mesh.runFor(50 * MS);
    deaf.freeze(true);
    siege.root().send(GROUP, "unheard");
    siege.mesh.runFor(100 * MS);
    liar.say(siege.root(), new Attach(GROUP));
    liar.say(siege.root(), new Report(GROUP, id, 1, all, new BitSet(), new BitSet(), 1, Need.NONE));
    liar.say(siege.root(), new Ack(id, 1, Signers.of(all), 0, 0, new long[1]));
    liar.say(siege.root(), new Ordered(id, 2, 1, List.of()));
    siege.mesh.runFor(seconds * SECOND);
    return siege.root().results();
  }

  /** O7. It has even been told the present key, which no real intruder has. */
  @ParameterizedTest
  @EnumSource
  void nobodyOutsideTheViewSendsUnderAMembersName(Intruder kind) {
    Siege siege = new Siege(kind);
    for (Entry forged : List.of(siege.underOldKey, Siege.forgeryUnder(siege.view))) {
      for (long id : List.of(siege.oldView.id(), siege.view.id())) {
        siege.sayToAll(
            List.of(new Submit(id, List.of(forged)), new Ordered(id, 1, 1, List.of(forged))));
      }
    }
    siege.assertUndisturbed();
  }

  @ParameterizedTest
  @EnumSource
  void aLeaveCannotBeConfirmedFromOutside(Intruder kind) {
    Siege siege = new Siege(kind);
    Host leaver = siege.members.removeLast();
    siege.members.forEach(member -> member.freeze(true));
    leaver.leave(GROUP);
    siege.mesh.runFor(100 * MS);
    siege.hand.say(leaver, new Released(GROUP, siege.view.id(), true, List.of()));
    siege.mesh.runFor(6 * SECOND);
    assertThat(leaver.all(Event.Left.class)).map(Event.Left::confirmed).containsExactly(false);
  }
}
