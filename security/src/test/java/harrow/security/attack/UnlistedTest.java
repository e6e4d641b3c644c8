package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.ordering.View;
import harrow.security.attack.Sabotage.Way;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** V13: a granted device can trouble a group without being listed, but not without being named. */
class UnlistedTest {
  private Mesh mesh = new Mesh(7);
  private List<Host> members = mesh.group("ana", "bo", "cy");

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"FALSE_ROOT", "MUTE_CHILD", "ENDLESS_INVITATIONS"})
  void itIsNamedAndRevokingItEndsTheTrouble(Way way) {
    Sabotage sabotage = sabotage(way, members.getLast());
    assertThat(secondsOfTrouble(sabotage, 25)).isGreaterThan(2);

    revokeTheOneNamed(sabotage);

    assertThat(secondsOfTrouble(sabotage, 25)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"MUTE_CHILD", "ENDLESS_INVITATIONS"})
  void soItIsIfItOnlyHoldsUpOthersRollCalls(Way way) {
    mesh = new Mesh(7, 150 * MS);
    members = mesh.group("ana", "bo", "cy", "di", "eve");
    Sabotage sabotage = sabotage(way, members.get(1));
    strike(sabotage, 25);
    assertThat(secondsToSeeOffTheLast(sabotage)).isGreaterThan(4);

    revokeTheOneNamed(sabotage);

    assertThat(secondsToSeeOffTheLast(sabotage)).isLessThan(3);
  }

  @Test
  void soIsAFalseRoot() {
    mesh = new Mesh(7, 150 * MS);
    members = mesh.group("ana", "bo", "cy", "di", "eve");
    Sabotage sabotage = sabotage(Way.FALSE_ROOT, members.getFirst());
    strike(sabotage, 25);

    revokeTheOneNamed(sabotage);
    assertThat(secondsToSeeOffTheLast(sabotage)).isLessThan(3);
  }

  @Test
  @OpenBug(id = "B49", failsWith = "seconds to see a leaver off")
  void aFalseRootDoesNotPutOffALeave() {
    mesh = new Mesh(7, 150 * MS);
    members = mesh.group("ana", "bo", "cy", "di", "eve");
    Sabotage sabotage = sabotage(Way.FALSE_ROOT, members.getFirst());
    strike(sabotage, 3);

    assertThat(secondsToSeeOffTheLast(sabotage)).as("seconds to see a leaver off").isLessThan(5);
  }

  /** V19: whatever it does, it gets ever fewer chances. */
  @ParameterizedTest
  @EnumSource
  void unrevokedItDoesNotHoldTheGroupUpForLong(Way way) {
    Sabotage sabotage = sabotage(way, members.getLast());
    strike(sabotage, 300);

    int stopped = 0;
    for (int second = 0; second < 300; second++) {
      members.forEach(Host::forgetEvents);
      members.forEach(member -> member.send(GROUP, "well?"));
      sabotage.strike();
      stopped += members.stream().allMatch(UnlistedTest::hasStable) ? 0 : 1;
    }

    assertThat(stopped).as("seconds of 300 without a stable send").isLessThan(75);
  }

  @ParameterizedTest
  @EnumSource
  void oneBlowIsEnoughToBeRecorded(Way way) {
    sabotage(way, members.getLast()).strike();
    mesh.runFor(11 * SECOND);

    assertThat(members).flatMap(Host::unfinishedJoins).containsOnly("trudy");
  }

  /** The third comes too soon after the second to be marked, and too late for the first record. */
  @Test
  void soIsABlowJustAfterARecord() {
    Sabotage sabotage = sabotage(Way.NEED_AND_DETACH, members.getLast());
    for (long pauseUs : new long[] {7 * SECOND, 2 * SECOND, 20 * SECOND}) {
      sabotage.strike();
      mesh.runFor(pauseUs);
    }
    assertThat(members).flatMap(Host::unfinishedJoins).containsExactly("trudy", "trudy");
  }

  @Test
  void soIsABlowThatDrivesItsVictimToLeave() {
    sabotage(Way.SILENT_PARENT, members.getLast()).strike();
    members.getLast().leave(GROUP);
    mesh.runFor(8 * SECOND);

    assertThat(members.getLast().unfinishedJoins()).containsExactly("trudy");
  }

  /** The root would hang from it nearly all the time, and never be free to call the roll. */
  @Test
  void soIsAMissingBetterThatLetsGoJustBeforeItsTrialEnds() {
    // Only the run that was lost is tried unasked, so it drops out behind a cut.
    Host better = members.getFirst();
    mesh.split(List.of(better));
    mesh.awaitView(5 * SECOND, members.subList(1, 3));
    better.leave(GROUP);
    mesh.runFor(10 * SECOND);
    mesh.heal();
    Host root = members.get(1);
    List<Frame> heard = new ArrayList<>();
    Implant hand = new Implant(better);
    hand.record(heard, frame -> !(frame instanceof Frame.ForGroup));
    for (int trial = 0; trial < 12; trial++) {
      mesh.await(10 * SECOND, "a trial", () -> heard.stream().anyMatch(Attach.class::isInstance));
      mesh.runFor(SECOND);
      heard.clear();
      hand.say(root, new Gone(GROUP, 1, 0));
    }
    assertThat(root.unfinishedJoins()).contains(better.name());
  }

  @Test
  void aSlowAttackIsNamedAtTheFifthBlowAndShownForTenMinutes() {
    Sabotage sabotage = sabotage(Way.NEED_AND_DETACH, members.getLast());
    for (int blow = 1; blow <= 5; blow++) {
      assertThat(named()).isEmpty();
      mesh.runFor(700 * SECOND);
      sabotage.strike();
    }
    mesh.runFor(590 * SECOND);
    assertThat(named()).containsExactly("trudy");
    mesh.runFor(10 * SECOND);
    assertThat(named()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource
  void itNeedNotBeANeighbourAtAnyPoll(List<Frame> packet) {
    Stowaway device = new Stowaway(mesh, "trudy");
    for (int blow = 0; blow < 5; blow++) {
      packet.forEach(frame -> device.hand.say(members.getLast(), frame));
      mesh.runFor(6 * SECOND);
    }
    assertThat(named()).containsExactly("trudy");
  }

  static List<List<Frame>> itNeedNotBeANeighbourAtAnyPoll() {
    return List.of(
        List.of(new Attach(GROUP), new Detach(GROUP)),
        List.of(new Call(GROUP, 1, Cause.MERGE, 1, List.of()), new Absent(GROUP)));
  }

  /** The last view lists it for as long as it can keep the next from being installed. */
  @Test
  void aLeaverThatStaysIsNamed() {
    Host leaver = members.getLast();
    members = members.subList(0, 2);
    Implant hand = new Implant(leaver);
    View view = hand.view(GROUP);
    Sabotage sabotage = new Sabotage(Way.SPOILT_ANSWER, mesh, leaver, members.getFirst());
    hand.say(
        members.getFirst(), new Gone(GROUP, view.roster().get(view.me()).incarnation(), view.id()));
    strike(sabotage, 25);

    assertThat(members.getFirst().view(GROUP)).isNull();
    assertThat(named()).containsExactly(leaver.name());
  }

  @Test
  void aJoinerIsNotNamedHoweverOftenItComes() {
    Host joiner = mesh.start(mesh.enrol("di", GROUP), "");
    for (int visit = 0; visit < 10; visit++) {
      mesh.awaitView(10 * SECOND, with(joiner.join(GROUP)));
      joiner.leave(GROUP);
      mesh.runFor(6 * SECOND);
    }
    assertThat(with(joiner)).allMatch(host -> host.announced().isEmpty());
    assertThat(with(joiner)).allMatch(host -> host.unfinishedJoins().isEmpty());
  }

  @Test
  void norIsOneWhoseFirstTwoAnswersAreLost() {
    List<Answer> lost = new ArrayList<>();
    Host joiner = mesh.start(mesh.enrol("di", GROUP), "");
    Implant.Tamperer loss =
        (from, frame) ->
            frame instanceof Answer answer && lost.size() < 2 && lost.add(answer)
                ? List.of()
                : List.of(frame);
    new Implant(joiner).tamper(loss);
    for (Host member : members) {
      new Implant(member)
          .tamper((from, frame) -> from.equals("di") ? loss.replace(from, frame) : List.of(frame));
    }
    mesh.awaitView(30 * SECOND, with(joiner.join(GROUP)));

    assertThat(lost).hasSize(2);
    assertThat(with(joiner)).allMatch(host -> host.announced().isEmpty());
  }

  /** In each new view the root hangs itself from its missing better, and is turned away (T8). */
  @Test
  void norIsAMemberThatRestartsAndStaysOut() {
    members.getFirst().restart(members.getFirst().disk());
    members = members.subList(1, 3);
    Host visitor = members.getLast();
    mesh.awaitView(10 * SECOND, members);
    for (int visit = 0; visit < 6; visit++) {
      visitor.leave(GROUP);
      mesh.runFor(6 * SECOND);
      visitor.join(GROUP);
      mesh.runFor(6 * SECOND);
    }
    assertThat(members).allMatch(host -> host.announced().isEmpty());
  }

  @Test
  void aDeviceThatSpoilsEveryAttemptDoesNotKeepAJoinerOut() {
    Sabotage sabotage = sabotage(Way.SPOILT_ANSWER, members.getLast());
    strike(sabotage, 2);
    Host joiner = mesh.start(mesh.enrol("di", GROUP), "").join(GROUP);

    strike(sabotage, 10);
    assertThat(joiner.all(Event.View.class)).anyMatch(view -> view.members().size() == 4);
    strike(sabotage, 20);
    assertThat(named()).containsExactly("trudy");

    members.getFirst().revoke(mesh.ca.revoke("trudy").encode());
    strike(sabotage, 10);
    mesh.awaitView(0, with(joiner));
    assertThat(named()).isEmpty();
  }

  private Sabotage sabotage(Way way, Host victim) {
    Host device = mesh.start(mesh.enrol("trudy", GROUP), "");
    mesh.runFor(3 * SECOND);
    return new Sabotage(way, mesh, device, way == Way.FALSE_ROOT ? members.getFirst() : victim);
  }

  private void revokeTheOneNamed(Sabotage sabotage) {
    assertThat(named()).containsExactly("trudy");
    assertThat(members).flatMap(Host::announced).containsExactly("trudy");
    assertThat(members)
        .flatMap(member -> member.status().groups().getFirst().members())
        .noneMatch(member -> member.startsWith("trudy"));

    members.getFirst().revoke(mesh.ca.revoke(named().getFirst()).encode());
    strike(sabotage, 10);
    mesh.awaitView(0, members);
    assertThat(named()).isEmpty();
  }

  /** Those in which a view ended, or a send did not become stable. */
  private int secondsOfTrouble(Sabotage sabotage, int seconds) {
    int troubled = 0;
    for (int second = 0; second < seconds; second++) {
      members.forEach(Host::forgetEvents);
      members.forEach(member -> member.send(GROUP, "well?"));
      sabotage.strike();
      troubled += members.stream().allMatch(UnlistedTest::isWell) ? 0 : 1;
    }
    return troubled;
  }

  private static boolean isWell(Host member) {
    return member.all(Event.Rekeying.class).isEmpty() && hasStable(member);
  }

  private static boolean hasStable(Host member) {
    return member.results().stream().anyMatch(Result.Stable.class::isInstance);
  }

  private int secondsToSeeOffTheLast(Sabotage sabotage) {
    members.getLast().leave(GROUP);
    members = members.subList(0, members.size() - 1);
    int seconds = 0;
    for (; seconds < 10 && !Mesh.shareView(GROUP, members); seconds++) {
      sabotage.strike();
    }
    return seconds;
  }

  private static void strike(Sabotage sabotage, int seconds) {
    for (int second = 0; second < seconds; second++) {
      sabotage.strike();
    }
  }

  private List<String> named() {
    return members.stream()
        .flatMap(member -> member.status().groups().getFirst().unlisted().stream())
        .toList();
  }

  private List<Host> with(Host joiner) {
    List<Host> all = new ArrayList<>(members);
    all.add(joiner);
    return all;
  }
}
