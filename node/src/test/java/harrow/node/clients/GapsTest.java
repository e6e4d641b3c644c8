package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.clients.Notice.Gap;
import harrow.node.clients.Pair.Client;
import harrow.protocol.api.Event;
import harrow.protocol.api.Status;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GapsTest {
  private final Pair pair = new Pair();
  private final Client ana = pair.join(pair.ana);

  @Test
  void aJoinAndALeaveAreNoGap() {
    ana.awaitMembers(1);
    Client bo = both();
    bo.leave();
    ana.awaitMembers(1);
    bo.join();
    ana.awaitMembers(2);
    assertThat(gaps(ana)).isEmpty();
    assertThat(gaps(bo)).isEmpty();
  }

  /** The joiner's registration can come before the view that lists it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeviceThatIsJoiningALoneNodeIsAwayOnlyIfItNeverArrives(boolean arrives) {
    Client client = pair.new Client(pair.bo);
    Audience audience = new Audience(GROUP);
    audience.attach(client.session);
    List<String> alone = List.of("bo/1");
    List<String> none = List.of();
    audience.install(
        new Event.View(GROUP, "v", "bo/1", alone, alone, alone, none, "k", null, ""), List.of());
    audience.brief(0);
    Status.Absence heardOf = new Status.Absence(List.of("cy"), false, none);

    audience.correct(new Event.Missing(GROUP, "v", heardOf));
    audience.brief(60_000_000);
    assertThat(gaps(client)).isEmpty();

    if (arrives) {
      List<String> both = List.of("bo/1", "cy/1");
      audience.install(
          new Event.View(GROUP, "w", "bo/1", both, alone, List.of("cy/1"), none, "l", null, ""),
          List.of());
    }
    audience.brief(70_000_000);
    assertThat(gaps(client)).isEqualTo(arrives ? none : List.of("SPLIT [cy]"));
  }

  /** It resigns and joins again while a new node is still learning who is away. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatTheClientHasSeenGo(boolean arrives) {
    Client client = pair.new Client(pair.bo);
    Audience audience = new Audience(GROUP);
    audience.attach(client.session);
    List<String> none = List.of();
    List<String> two = List.of("ana/1", "bo/1");
    List<String> all = List.of("ana/1", "bo/1", "cy/1");
    List<String> cy = List.of("cy/1");
    audience.install(
        new Event.View(GROUP, "u", "bo/1", all, all, none, none, "k", null, ""), List.of());
    audience.brief(0);
    audience.install(
        new Event.View(GROUP, "v", "bo/1", two, two, none, cy, "l", null, ""), List.of());
    audience.brief(500_000);
    audience.correct(new Event.Missing(GROUP, "v", new Status.Absence(List.of("cy"), false, none)));
    long dueUs = audience.brief(800_000);
    assertThat(gaps(client)).isEmpty();

    if (arrives) {
      audience.install(
          new Event.View(GROUP, "w", "bo/1", all, two, cy, none, "m", null, ""), List.of());
    }
    audience.brief(dueUs);
    assertThat(gaps(client)).isEqualTo(arrives ? none : List.of("SPLIT [cy]"));
  }

  @Test
  void aDeviceThatTheNodeLearnsOfLaterIsNamedToo() {
    Client client = pair.new Client(pair.bo);
    Audience audience = new Audience(GROUP);
    audience.attach(client.session);
    List<String> alone = List.of("bo/1");
    List<String> none = List.of();
    audience.install(
        new Event.View(GROUP, "v", "bo/1", alone, alone, alone, none, "k", null, "")
            .withAbsence(new Status.Absence(List.of("cy"), false, none)),
        List.of());
    audience.brief(0);
    audience.correct(
        new Event.Missing(GROUP, "v", new Status.Absence(List.of("cy", "di"), true, none)));
    audience.brief(audience.brief(1_000_000));

    assertThat(gaps(client)).containsExactly("SPLIT [cy]", "SPLIT [di]");
  }

  @Test
  void whoIsMissingComesWithEachViewAndIsCorrected() {
    Client bo = both();
    pair.runFor(1_000_000);
    bo.leave();
    Event.View alone = ana.awaitMembers(1);
    assertThat(alone.absence()).isEqualTo(new Status.Absence(List.of("bo"), true, List.of()));

    bo.ask(new Request.Resign(GROUP, null));
    pair.runFor(2_000_000);
    Status.Absence nobody = new Status.Absence(List.of(), true, List.of());
    assertThat(ana.heard)
        .endsWith(new Notice.Missing(new Event.Missing(GROUP, alone.view(), nobody)));
    assertThat(pair.join(pair.ana).awaitMembers(1).absence()).isEqualTo(nobody);
  }

  @Test
  void aDeviceIsSaidToBelongUntilItResigns() {
    Client bo = both();
    bo.leave();
    bo.ask(new Request.AskBelongs(GROUP, "r")).await(Notice.Belongs.class);
    bo.ask(new Request.Resign(GROUP, null)).ask(new Request.AskBelongs(GROUP, "s"));

    assertThat(bo.await(Notice.Rejected.class).reason())
        .contains("does not belong")
        .startsWith("this device has left");
  }

  @Test
  void aVisitorThatAlreadyBelongsIsToldSo() {
    both().leave();
    ana.awaitMembers(1);
    Client bo = pair.new Client(pair.bo).ask(new Request.Join(GROUP, Optional.empty(), true));
    bo.awaitMembers(2);
    pair.runFor(3_000_000);
    bo.ask(new Request.Belong(GROUP, "r"));
    pair.runFor(3_000_000);

    assertThat(bo.heard).contains(new Notice.Belongs(GROUP, "r"));
  }

  @Test
  void aVisitorWhoseDeviceResignsMeanwhileIsNotToldThatItBelongs() {
    ana.awaitMembers(1);
    Client bo = pair.new Client(pair.bo).ask(new Request.Join(GROUP, Optional.empty(), true));
    bo.awaitMembers(2);
    bo.ask(new Request.Belong(GROUP, "r")).ask(new Request.Resign(GROUP, null));
    pair.runFor(6_000_000);

    assertThat(bo.heard)
        .noneMatch(Notice.Belongs.class::isInstance)
        .anyMatch(each -> each instanceof Notice.Rejected no && "r".equals(no.ref()));
  }

  @Test
  void aVisitorCanComeToBelong() {
    ana.awaitMembers(1);
    Client bo = pair.new Client(pair.bo).ask(new Request.Join(GROUP, Optional.empty(), true));
    ana.awaitMembers(2);
    bo.ask(new Request.Belong(GROUP, "r")).await(Notice.Belongs.class);
    pair.runFor(10_000);
    cutUntilAlone(ana, bo);

    assertThat(ana.awaitMembers(1).absence().missing()).containsExactly("bo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientThatGivesNoPositionIsWarnedIfOneLikeItWasCutOff(boolean wasCutOff) {
    ana.awaitMembers(1);
    Client first = resume(Position.UNSAID);
    assertThat(gaps(first)).isEmpty();
    if (!wasCutOff) {
      first.leave();
    }
    pair.ana.disconnect(pair.nowUs, first.session);

    assertThat(gaps(resume(Position.UNSAID)))
        .isEqualTo(wasCutOff ? List.of("REJOIN []") : List.of());
    assertThat(gaps(pair.join(pair.ana))).as("of one that says that it is new").isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, true",
    "false, true, false",
    "true, false, true",
    "true, true, true",
  })
  void untilARestartAVisitorIsNotTakenForAMemberThatWasCutOff(
      boolean passed, boolean passes, boolean gap) {
    for (boolean restarts : List.of(false, true)) {
      String name = "cy-" + restarts;
      Client first = joinUnsaid(pair.add(name), passed);
      if (!restarts) {
        first.node.disconnect(pair.nowUs, first.session);
      }
      Switchboard node = restarts ? pair.restartLast(name, true) : first.node;

      assertThat(gaps(joinUnsaid(node, passes)).contains("REJOIN []"))
          .as("a rejoin gap, if the node restarts: " + restarts)
          .isEqualTo(gap || restarts);
    }
  }

  /** The disk may be old, so only a client's own word spares it the gap (B1491). */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVisitThatEndedBeforeARestartGivesNoGapToAClientThatIsNew(boolean passes) {
    joinUnsaid(pair.add("cy"), true).leave().await(Notice.Left.class);
    pair.runFor(10_000);
    Switchboard node = pair.restartLast("cy", true);
    node.onEarlierJoin();

    Client fresh = pair.new Client(node).ask(new Request.Join(GROUP, Optional.empty(), passes));
    fresh.await(Notice.View.class);
    assertThat(gaps(fresh)).isEmpty();
    assertThat(gaps(joinUnsaid(node, passes))).containsExactly("REJOIN []");
  }

  /** An old disk and a full one both leave the memory from before the client came. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientThatTheDiskHasLostIsToldIfTheDeviceHasJoinedBefore(boolean passes) {
    Client before = joinUnsaid(pair.add("cy"), passes);
    assertThat(gaps(before)).as("at the device's very first join").isEmpty();
    Position heard = new Position(before.all(Notice.View.class).getLast().view().view(), 0);
    Switchboard node = pair.restartLast("cy", false);
    node.onEarlierJoin();

    assertThat(gaps(joinUnsaid(node, passes))).containsExactly("REJOIN []");
    Client placed = pair.new Client(node).ask(new Request.Join(GROUP, Optional.of(heard), passes));
    assertThat(gaps(placed)).containsExactly("REJOIN []");
    assertThat(gaps(pair.join(node))).as("of one that says that it is new").isEmpty();
  }

  /** Its machine has been set up afresh, and signs the very join that it signed before. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orIfOnlyTheOtherMembersKnowThatItHas(boolean hasBelonged) {
    ana.awaitMembers(1);
    Switchboard lost = pair.add("cy");
    if (hasBelonged) {
      joinUnsaid(lost, false).awaitMembers(2);
    }
    pair.runFor(3_000_000);

    Client back = joinUnsaid(pair.restartLast("cy", false), false);
    back.awaitMembers(2);
    pair.runFor(3_000_000);

    assertThat(gaps(back)).isEqualTo(hasBelonged ? List.of("REJOIN []") : List.of());
  }

  @Test
  void soIsOneWhoseJoinOvertakesTheEndOfItsOldConnection() {
    ana.awaitMembers(1);
    Client old = resume(Position.UNSAID);
    assertThat(gaps(resume(Position.UNSAID))).as("of a second program").isEmpty();
    old.hasHungUp = true;
    Client again = resume(Position.UNSAID);
    pair.ana.disconnect(pair.nowUs, old.session);
    pair.runFor(1_000_000);

    assertThat(gaps(again)).as("gaps of the new connection").contains("REJOIN []");
  }

  @Test
  void aSplitIsToldAtItsStartAndAtItsEnd() {
    Client bo = both();
    cutUntilAlone(ana, bo);
    assertThat(gaps(ana)).containsExactly("SPLIT [bo]");
    Event.View healed = ana.awaitMembers(2);
    assertThat(ana.heard)
        .endsWith(
            new Notice.View(healed, 1),
            new Gap(GROUP, healed.view(), Gap.Reason.MERGE, List.of("bo")));
  }

  @Test
  void aClientThatComesDuringASplitIsToldOfIt() {
    Client bo = both();
    pair.runFor(1_000_000);
    cutUntilAlone(ana, bo);
    Client late = pair.join(pair.ana);
    late.await(Gap.class);
    assertThat(gaps(late)).containsExactly("SPLIT [bo]");
  }

  @Test
  void aFirstViewAloneEndsInAGap() {
    cutUntilAlone(ana, pair.join(pair.bo));
    ana.awaitMembers(2);
    assertThat(gaps(ana)).containsExactly("MERGE [bo]");
  }

  /** As after a pause: this member never noticed that the others had gone on without it. */
  @Test
  void theSameMembersFromAnotherViewAreAGap() {
    List<String> all = List.of("ana/1", "bo/1", "cy/1");
    Event.View old =
        new Event.View(GROUP, "v", "ana/1", all, all, List.of(), List.of(), "k", null, "");
    Event.View next =
        new Event.View(
            GROUP, "w", "ana/1", all, all.subList(0, 2), List.of(), List.of(), "l", null, "");
    assertThat(Gaps.between(old, next))
        .containsExactly(new Gap(GROUP, "w", Gap.Reason.MERGE, List.of("cy")));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 20, 50, 100, 150, 200, 300, 400, 600, 1000})
  void soIsAMemberThatWentOnDuringAPauseAndLeavesBeforeTheMerge(int afterMs) {
    Client bo = both().send("1");
    pair.anaPaused = true;
    cutUntilAlone(bo, bo);
    bo.send("unheard");
    pair.anaPaused = false;
    pair.runFor(afterMs * 1000L);
    bo.leave();
    ana.awaitMembers(1);
    assertThat(ana.all(Gap.class)).flatMap(Gap::devices).contains("bo");
  }

  @Test
  void aClientThatComesBackIsToldOnlyIfTheGroupHasMovedOn() {
    Client bo = both().send("1");
    Position heard = new Position(ana.await(Notice.Message.class).message().view(), 1);
    assertThat(gaps(resume(heard))).isEmpty();
    bo.send("2");
    pair.runUntil(() -> ana.all(Notice.Message.class).size() == 2);
    assertThat(gaps(resume(heard))).containsExactly("REJOIN []");
  }

  @Test
  void soIsOneWhoseNodeBeginsANewMembership() {
    Position heard = new Position(ana.awaitMembers(1).view(), 0);
    ana.leave().await(Notice.Left.class);
    Client back = resume(heard);
    back.awaitMembers(1);
    assertThat(gaps(back)).containsExactly("REJOIN []");
  }

  @Test
  void aLastViewOfTheOldMembershipDoesNotUseUpThatGap() {
    Event.View old = ana.awaitMembers(1);
    pair.join(pair.bo);
    ana.await(Notice.Rekeying.class);
    ana.leave().ask(new Request.Join(GROUP, Optional.of(new Position(old.view(), 0)), false));
    ana.await(Notice.Left.class);
    assertThat(ana.all(Notice.View.class)).hasSize(2);
    assertThat(gaps(ana)).doesNotContain("REJOIN []");
    pair.runUntil(() -> ana.all(Notice.View.class).size() == 3);
    assertThat(gaps(ana)).containsOnlyOnce("REJOIN []");
  }

  @Test
  void aSlowClientIsToldWhenItJoinsAgain() {
    both();
    ana.backlogBytes = Pace.LIMIT_BYTES;
    assertThat(ana.await(Notice.Left.class).reason()).isEqualTo("slow");
    ana.backlogBytes = 0;
    ana.join().await(Gap.class);
    assertThat(gaps(ana)).containsExactly("REJOIN []");
  }

  private Client both() {
    Client bo = pair.join(pair.bo);
    bo.awaitMembers(2);
    ana.awaitMembers(2);
    return bo;
  }

  private Client joinUnsaid(Switchboard node, boolean passing) {
    Client client = pair.new Client(node);
    client
        .ask(new Request.Join(GROUP, Optional.of(Position.UNSAID), passing))
        .await(Notice.View.class);
    pair.runFor(1_000_000);
    return client;
  }

  private Client resume(Position heard) {
    return pair.new Client(pair.ana).ask(new Request.Join(GROUP, Optional.of(heard), false));
  }

  private void cutUntilAlone(Client one, Client other) {
    pair.runUntil(() -> {
      pair.detain();
      return isAlone(one) && isAlone(other);
    });
  }

  private static boolean isAlone(Client client) {
    List<Notice.View> views = client.all(Notice.View.class);
    return !views.isEmpty() && views.getLast().view().members().size() == 1;
  }

  private static List<String> gaps(Client client) {
    return client.all(Gap.class).stream().map(gap -> gap.reason() + " " + gap.devices()).toList();
  }
}
