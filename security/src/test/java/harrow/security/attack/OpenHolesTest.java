package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LoadFrame;
import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.frame.TagSum;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a granted device can still do. Each test asserts that it cannot. */
class OpenHolesTest {
  /** Within one site all notice the crash themselves, so the sender is at another. */
  @Test
  void aFalseRootDoesNotKeepADeadMembersKeyInUse() {
    Mesh mesh = new Mesh(1, 40 * MS);
    List<Host> all = mesh.sites(3, 4, 15 * SECOND);
    Host device = mesh.start(mesh.enrol("trudy", GROUP), "elsewhere");
    mesh.runFor(3 * SECOND);
    Sabotage sabotage = new Sabotage(Sabotage.Way.FALSE_ROOT, mesh, device, all.getFirst());
    strike(sabotage, 2);
    Host sender = all.getLast();
    sender.forgetEvents();
    all.get(7).freeze(true);
    strike(sabotage, 60);

    sender.send(GROUP, "a minute after the crash");
    sabotage.strike();

    assertThat(sender.all(Event.View.class).isEmpty() && sender.count(Counter.MESSAGES_SENT) > 0)
        .as("sealed under the key of a member that crashed a minute ago")
        .isFalse();
  }

  @Test
  @OpenBug(id = "B49", failsWith = "views ended by a device that none listed")
  void aDeviceThatNeverFinishesJoiningEndsNoView() {
    Mesh mesh = new Mesh(7);
    List<Host> members = mesh.group("ana", "bo", "cy");
    Host device = mesh.start(mesh.enrol("trudy", GROUP), "");
    mesh.runFor(5 * SECOND);
    members.forEach(Host::forgetEvents);

    strike(new Sabotage(Sabotage.Way.NEED_AND_NO_ANSWER, mesh, device, members.getLast()), 20);

    assertThat(members.getFirst().all(Event.Rekeying.class))
        .as("views ended by a device that none listed")
        .isEmpty();
  }

  @Test
  @OpenBug(id = "B2342", failsWith = "views that list")
  void aFalseRootCannotListMembersThatAreNotThere() {
    Usurper usurper = new Usurper();
    int listed = listEverybody(usurper).size();

    usurper.siege.mesh.runFor(SECOND);

    assertThat(usurper.victim.all(Event.View.class))
        .as("views that list members who have another key")
        .noneMatch(view -> view.members().size() == listed);
  }

  /** It passes messages on, and ignores all else. */
  @Test
  void aListedRootThatNeverCallsTheRollDoesNotKeepADeadMembersKeyInUse() {
    Mesh mesh = new Mesh(1, 40 * MS);
    List<Host> all = mesh.sites(3, 4, 15 * SECOND);
    new Implant(all.getFirst())
        .record(new ArrayList<>(), frame -> !(frame instanceof Frame.ForGroup));
    Host sender = all.get(1);
    sender.forgetEvents();

    all.get(7).freeze(true);
    mesh.runFor(60 * SECOND);
    sender.send(GROUP, "a minute after the crash");
    mesh.runFor(SECOND);

    assertThat(sender.all(Event.View.class).isEmpty() && sender.count(Counter.MESSAGES_SENT) > 0)
        .as("sealed under the key of a member that crashed a minute ago")
        .isFalse();
  }

  @Test
  void norAtASenderThatNobodyTells() {
    assertThat(sealsUntold(true)).as("sealed under the key of a dead member").isFalse();
  }

  @Test
  @OpenBug(id = "B2343", failsWith = "sealed under the key")
  void evenIfItHasSentNothingSinceTheCrash() {
    assertThat(sealsUntold(false)).as("sealed under the key of a dead member").isFalse();
  }

  /** No alarm reaches the sender, as when only the root had been watching the dead member. */
  private static boolean sealsUntold(boolean sendsMeanwhile) {
    Mesh mesh = new Mesh(1, 40 * MS);
    List<Host> all = mesh.sites(3, 4, 15 * SECOND);
    new Implant(all.getFirst())
        .record(new ArrayList<>(), frame -> !(frame instanceof Frame.ForGroup));
    Host sender = all.get(1);
    new Implant(sender).record(new ArrayList<>(), frame -> !(frame instanceof Alarm));
    sender.forgetEvents();

    all.get(7).freeze(true);
    if (sendsMeanwhile) {
      sender.send(GROUP, "at the crash");
    }
    mesh.runFor(25 * SECOND);
    long sealed = sender.count(Counter.MESSAGES_SENT);
    sender.send(GROUP, "long after the crash");
    mesh.runFor(SECOND);

    return sender.all(Event.View.class).isEmpty() && sender.count(Counter.MESSAGES_SENT) > sealed;
  }

  @Test
  @OpenBug(id = "B50", failsWith = "stable beside")
  void aMemberThatNeverAcknowledgesDoesNotKeepSendsFromBecomingStable() {
    Mesh mesh = new Mesh(1, 40 * MS);
    List<Host> all = mesh.sites(3, 4, 15 * SECOND);
    new Implant(all.get(7))
        .record(
            new ArrayList<>(),
            frame -> !(frame instanceof StreamFrame || frame instanceof LoadFrame.Behind));

    all.getLast().send(GROUP, "is anybody there?");
    mesh.runFor(14 * SECOND);

    assertThat(all.getLast().results())
        .as("stable beside a staller")
        .anyMatch(Result.Stable.class::isInstance);
  }

  @Test
  void aFalseRootThatListsEverybodyReleasesNoSendThatWaitsForThem() {
    assertIsNotReleased(30_000);
  }

  @Test
  @OpenBug(id = "B842", failsWith = "a send that waits for members")
  void norOneWithAShortHold() {
    assertIsNotReleased(500);
  }

  private static void assertIsNotReleased(int holdMs) {
    Usurper usurper = new Usurper();
    Mesh mesh = usurper.siege.mesh;
    int listed = listEverybody(usurper).size();
    Send send = new Send(1, 1, new Payload(new byte[1], false), holdMs, listed);

    usurper.victim.engine().send(mesh.nowUs(), GROUP, send);
    mesh.runFor(31 * SECOND);

    assertThat(usurper.victim.all(Event.View.class))
        .anyMatch(view -> view.members().size() == listed);
    assertThat(usurper.victim.results())
        .as("a send that waits for members")
        .singleElement()
        .isInstanceOf(Result.Refused.class);
  }

  /**
   * The victim is cut off from the other members, and given a view that lists them all the same.
   */
  private static Roster listEverybody(Usurper usurper) {
    Siege siege = usurper.siege;
    siege.members.subList(0, 3).forEach(other -> siege.mesh.sever(other, usurper.victim));
    usurper.seize(Cause.MERGE);
    siege.mesh.await(SECOND, "an answer", () -> !usurper.answers().isEmpty());
    Member[] old = siege.view.roster().members().toArray(Member[]::new);
    Roster roster = usurper.rosterWith(old[0], old[1], old[2]);
    usurper.say(
        usurper.install(
            roster, roster.indexOf(usurper.ownEntry), usurper.origin(roster, 0, 0, old)));
    return roster;
  }

  @Test
  void aFalseRootThatListsEverybodyCannotMakeStableFalse() {
    Usurper usurper = new Usurper();
    Siege siege = usurper.siege;
    Host victim = usurper.victim;
    Roster roster = listEverybody(usurper);
    siege.hand.tamper((_, frame) -> {
      if (frame instanceof Submit submit) {
        siege.hand.say(victim, new Ordered(submit.view(), 1, 1, submit.entries()));
        TagSum guess = new TagSum(submit.entries().getFirst().sender(), 1, 0);
        siege.hand.say(
            victim,
            new ReceiptFrame.Totals(
                submit.view(), 1, false, Signers.of(roster.everyone()), List.of(guess)));
      }
      return List.of();
    });

    victim.send(GROUP, "evacuate");
    siege.mesh.runFor(300 * MS);
    boolean stable = victim.results().stream().anyMatch(Result.Stable.class::isInstance);
    siege.mesh.runFor(10 * SECOND);

    assertThat(victim.heard()).as("in the false view").containsExactly(victim + ": evacuate");
    assertThat(stable && siege.root().heard().isEmpty())
        .as("stable, and a listed member never heard it")
        .isFalse();
  }

  /** The liar is a leaf, and the split is an ordinary one, which may have been noticed or not. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void aLeafThatAcknowledgesForAnotherCannotMakeStableFalse(int secondsAfterTheSplit) {
    Mesh mesh = new Mesh(7);
    List<Host> members = mesh.group("ana", "bo", "cy", "di");
    Host root = members.getFirst();
    Host liar = members.get(2);
    mesh.runFor(5 * SECOND);
    BitSet both = BitSet.valueOf(new long[] {0b1100});
    Implant inRoot = new Implant(root);
    long view = inRoot.view(GROUP).id();
    inRoot.tamper((from, frame) ->
        List.of(
            switch (frame) {
              case Report report when from.equals(liar.name()) && report.view() == view ->
                  Fields.with(report, "covered", both);
              case ReceiptFrame.Ack ack when from.equals(liar.name()) && ack.view() == view ->
                  Fields.with(ack, "signers", Signers.of(both));
              default -> frame;
            }));
    inRoot.hear(liar, new Report(GROUP, view, 0, both, new BitSet(), new BitSet(), 1, Need.NONE));
    mesh.runFor(SECOND);
    mesh.split(List.of(members.getLast()));
    mesh.runFor(secondsAfterTheSplit * SECOND);

    root.send(GROUP, "evacuate");
    mesh.await(60 * SECOND, "an outcome", () -> !root.results().isEmpty());

    if (secondsAfterTheSplit == 0) {
      Outcomes.assertTrue(root, "evacuate", members);
      assertThat(root.count(Counter.RECEIPTS_FALSE)).as("the lie was heard").isPositive();
    } else {
      List<Host> side = members.subList(0, 3);
      mesh.awaitView(0, side);
      assertThat(root.results()).containsExactly(new Result.Stable(root.view(GROUP).view(), 1));
      Outcomes.assertTrue(root, "evacuate", side);
    }
  }

  private static void strike(Sabotage sabotage, int seconds) {
    for (int second = 0; second < seconds; second++) {
      sabotage.strike();
    }
  }
}
