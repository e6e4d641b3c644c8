package harrow.hunt;

import static harrow.hunt.Fact.Reader.CONSUMER;
import static harrow.hunt.Fact.Reader.FOLLOWER;
import static harrow.hunt.Sender.LONG_S;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.hunt.Fact.Change;
import harrow.hunt.Finding.Rule;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.store.GapReason;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule finds a history that breaks it, and passes the nearest that does not. */
class JudgeTest {
  private static final Result STABLE = new Result.Stable("view", 1);
  private static final int OWNER = 9;

  private final History history = new History();
  private long nowUs;

  @BeforeEach
  void meet() {
    start("ana", "ana", "bo");
    start("bo", "ana", "bo");
    expect();
  }

  @Test
  void aSavedMessageIsOwedToEachReaderAndDisk() {
    keep("m1", LONG_S, "");
    expect(Rule.NO_MESSAGE);
    at("bo", told(CONSUMER, "m1"), listed("m1"));
    expect(Rule.NO_MESSAGE);
    at("bo", told(FOLLOWER, "m1"));
    expect();
    at("bo", listed());
    expect(Rule.VANISHED);
  }

  @Test
  void whatANodeHoldsMayNotStayUntoldWhileNothingMoves() {
    keep("m1", LONG_S, "");
    at("bo", new Fact.Following(), told(CONSUMER, "m1"), listed("m1"));
    nowUs += UntoldJudge.PATIENCE_US / 2;
    at("bo", listed("m1"));
    expect(Rule.NO_MESSAGE);
    nowUs += UntoldJudge.PATIENCE_US / 2;
    at("bo", listed("m1"), told(FOLLOWER, "m1"));
    expect(Rule.UNTOLD);
  }

  @Test
  void butNotIfItsOnlyDiskFailsOrIsLost() {
    keep("m1", LONG_S, "");
    machine("ana", Change.DISK_FAILS);
    expect();
    machine("ana", Change.DISK_WORKS, Change.DETACHED);
    expect(Rule.NO_MESSAGE);
    machine("ana", Change.DATA_LOST);
    expect();
  }

  @Test
  void norToAnotherDeviceOfThatName() {
    keep("m1", LONG_S, "");
    machine("bo", Change.DATA_LOST);
    expect(Rule.NO_MESSAGE);
    machine("bo", Change.REVOKED);
    expect();
  }

  @Test
  void exceptWhatItHasHadFromAnAuthorThatKnewOfIt() {
    machine("bo", Change.DATA_LOST, Change.REVOKED);
    machine("ana", Change.ANNOUNCES);
    at("ana", new Fact.View("alone", Set.of("ana"), false));
    deliver("m1");
    expect();
    at("bo", listed());
    expect(Rule.VANISHED);
  }

  @Test
  void onlyAHungDiskMayHoldUpCaughtUp() {
    machine("cy", Change.STARTED, Change.ATTACHED);
    at("cy", new Fact.View("v", Set.of("bo", "cy"), true), listed());
    machine("ana", Change.DISK_FAILS, Change.DISK_HANGS);
    machine("bo", Change.DISK_FAILS);
    expect(Rule.NO_CAUGHT_UP);
    machine("bo", Change.DISK_HANGS);
    expect(Rule.NO_CAUGHT_UP);
    at("cy", new Fact.WatchFailed("hung"));
    expect();
    machine("bo", Change.DISK_FAILS);
    expect(Rule.NO_CAUGHT_UP);
  }

  @Test
  void aRequestHasOneAnswerAndWhatIsRefusedNeverArrives() {
    at("ana", new Fact.Keep("m1", Priority.NORMAL, LONG_S, "", false));
    expect(Rule.NO_ANSWER);
    at("ana", new Fact.Outcome("m1", new Result.Refused("full")));
    expect();
    at("bo", told(CONSUMER, "m1"));
    expect(Rule.REFUSED_ARRIVED);
    at("ana", new Fact.Outcome("m1", STABLE));
    expect(Rule.REFUSED_ARRIVED, Rule.WRONG_ANSWER);
  }

  @Test
  void nothingArrivesThatNobodySent() {
    at("bo", told(CONSUMER, "m1"));
    expect(Rule.GARBLED);
  }

  @Test
  void aNewcomerGetsNothingEarlier() {
    deliver("m1");
    start("cy", "ana", "bo", "cy");
    expect();
    at("cy", told(CONSUMER, "m1"));
    expect(Rule.LEAKED);
  }

  @Test
  void onlyALostDiskRepeatsAMessageToAFollower() {
    deliver("m1");
    machine("bo", Change.DATA_LOST);
    at("bo", told(FOLLOWER, "m1"));
    expect();
    machine("bo", Change.KILLED, Change.STARTED);
    history.add(nowUs, "bo", OWNER, told(FOLLOWER, "m1"));
    expect(Rule.TOLD_TWICE);
  }

  @Test
  void onlyAKillRepeatsWhatAConsumerHasAcknowledged() {
    deliver("m1");
    at("bo", new Fact.Acknowledged("m1"));
    machine("bo", Change.KILLED, Change.STARTED);
    history.add(nowUs, "bo", OWNER, told(CONSUMER, "m1"));
    history.add(nowUs, "bo", OWNER, new Fact.Acknowledged("m1"));
    expect();
    machine("bo", Change.STOPPED, Change.STARTED);
    at("bo", told(CONSUMER, "m1"));
    expect(Rule.TOLD_TWICE);
  }

  @Test
  void aFollowerKeepsTheOrderWhileAHolderIsWithinReach() {
    overtake();
    expect(Rule.OUT_OF_ORDER);
  }

  @Test
  void evenAmongThoseThatItHadGivenUp() {
    at("bo", new Fact.View("alone", Set.of("bo"), false));
    keep("m1", LONG_S, "");
    keep("m2", LONG_S, "");
    at("bo", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.OUT_OF_REACH));
    deliver("m3");
    at("bo", new Fact.View("healed", Set.of("ana", "bo"), false));
    at("bo", told(CONSUMER, "m2"), told(FOLLOWER, "m2"), told(CONSUMER, "m1"));
    at("bo", told(FOLLOWER, "m1"), listed("m1", "m2", "m3"));
    at("ana", listed("m1", "m2", "m3"));
    expect(Rule.OUT_OF_ORDER);
  }

  @Test
  void andOnlyThen() {
    at("bo", new Fact.View("alone", Set.of("bo"), false));
    keep("m1", LONG_S, "");
    at("bo", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.OUT_OF_REACH));
    deliver("m2");
    at("bo", told(CONSUMER, "m1"), told(FOLLOWER, "m1"), listed("m1", "m2"));
    at("ana", listed("m1", "m2"));
    expect();
  }

  @Test
  void butNeverWithoutAGap() {
    at("bo", new Fact.View("alone", Set.of("bo"), false));
    overtake();
    expect(Rule.SILENT_SKIP);
  }

  @ParameterizedTest
  @EnumSource
  void noReasonHoldsOfAFreshMessageWhoseAuthorIsAtHand(GapReason reason) {
    keep("m1", LONG_S, "");
    at("bo", new Fact.Gap(FOLLOWER, List.of("ana"), reason));
    at("bo", told(CONSUMER, "m1"), told(FOLLOWER, "m1"), listed("m1"));
    expect(Rule.FALSE_GAP);
  }

  @Test
  void whatExpiresUnreadLeavesAGap() {
    keep("m1", 5, "");
    pass(6);
    at("bo", listed());
    expect(Rule.NO_GAP);
    at(
        "bo",
        new Fact.Gap(CONSUMER, List.of("ana"), GapReason.EXPIRED),
        new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.EXPIRED));
    expect();
    at("ana", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.EXPIRED));
    expect(Rule.FALSE_GAP);
  }

  @Test
  void aMessageThatLeavesADeviceOutExplainsOneGap() {
    start("cy", "cy");
    deliver("m1");
    at("cy", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.MAY_HAVE_BELONGED));
    expect();
    at("cy", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.MAY_HAVE_BELONGED));
    expect(Rule.FALSE_GAP);
  }

  @Test
  void butNoneWhileItsAuthorAndAWitnessAreAtHand() {
    leaveOutCy();
    gapAtCyAmong("ana", "bo", "cy");
    expect(Rule.FALSE_GAP);
  }

  @Test
  void itTakesTheWitness() {
    leaveOutCy();
    gapAtCyAmong("ana", "cy", "di");
    expect();
  }

  @Test
  void andAnAuthorThatCanDateItsMessage() {
    leaveOutCy();
    machine("ana", Change.REBOOTED, Change.STARTED);
    gapAtCyAmong("ana", "bo", "cy");
    expect();
  }

  @Test
  void aBystandersAbsenceExcusesNoGapBeforeAnAddendum() {
    leaveOutCy();
    gapAtCyAmong("ana", "bo", "cy");
    at("cy", told(CONSUMER, "m1"), told(FOLLOWER, "m1"), listed("m1"));
    expect(Rule.FALSE_GAP);
  }

  @Test
  void noMessageExplainsAGapAtAVisitor() {
    machine("cy", Change.VISITS);
    start("cy", "cy");
    deliver("m1");
    at("cy", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.MAY_HAVE_BELONGED));
    expect(Rule.FALSE_GAP);
  }

  @Test
  void norAtANewcomer() {
    deliver("m1");
    machine("bo", Change.REBOOTED, Change.STARTED);
    start("cy", "cy");
    at("cy", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.MAY_HAVE_BELONGED));
    expect(Rule.FALSE_GAP);
  }

  @Test
  void evenIfEveryHolderWasOffWhenItCame() {
    deliver("m1");
    machine("bo", Change.REBOOTED);
    machine("ana", Change.REBOOTED);
    start("cy", "ana", "bo", "cy");
    machine("bo", Change.STARTED);
    machine("ana", Change.STARTED);
    at("cy", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.MAY_HAVE_BELONGED));
    expect(Rule.UNDATED_GAP);
  }

  @Test
  void andOneThatWasOffDoesNotHideItsAge() {
    deliver("m1");
    machine("bo", Change.REBOOTED);
    start("cy", "ana", "bo", "cy");
    machine("bo", Change.STARTED);
    at("cy", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.MAY_HAVE_BELONGED));
    expect(Rule.FALSE_GAP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConflictTakesALostDiskBetweenTheTwo(boolean isLost) {
    keep("m1", LONG_S, "key");
    machine("ana", isLost ? Change.DATA_LOST : Change.CLOCK_UPSET, Change.STARTED);
    keep("m2", LONG_S, "key");
    machine("ana", Change.KILLED, Change.STARTED);
    at("bo", told(CONSUMER, "m2"), told(FOLLOWER, "m2"));
    at("bo", new Fact.Listed(nowUs, Set.of("m1", "m2"), Set.of("m1", "m2")));
    expect(isLost ? new Rule[0] : new Rule[] {Rule.NOT_REPLACED});
  }

  @Test
  void andARestartAfterThem() {
    keep("m1", LONG_S, "key");
    machine("ana", Change.DATA_LOST, Change.STARTED);
    keep("m2", LONG_S, "key");
    at("bo", told(CONSUMER, "m2"), told(FOLLOWER, "m2"));
    at("bo", new Fact.Listed(nowUs, Set.of("m1", "m2"), Set.of("m1", "m2")));
    expect(Rule.NOT_REPLACED);
  }

  @Test
  void itIsToldAlthoughTheLaterHasExpired() {
    keep("m1", LONG_S, "key");
    machine("ana", Change.DATA_LOST, Change.STARTED);
    keep("m2", 5, "key");
    machine("ana", Change.KILLED, Change.STARTED);
    pass(6);
    at("bo", new Fact.Gap(CONSUMER, List.of("ana"), GapReason.EXPIRED));
    at("bo", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.EXPIRED), listed("m1"));
    expect(Rule.NOT_REPLACED);
    at("bo", new Fact.Listed(nowUs, Set.of("m1"), Set.of("m1")));
    expect();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatItsAuthorHadLostComesLateOnlyWithAMark(boolean isMarked) {
    keep("m1", LONG_S, "");
    machine("ana", Change.DATA_LOST, Change.STARTED);
    deliver("m2");
    at("bo", told(CONSUMER, "m1"), new Fact.Told(FOLLOWER, "m1", "m1", false, isMarked));
    at("bo", listed("m1", "m2"));
    at("ana", listed("m1", "m2"));
    expect(isMarked ? new Rule[0] : new Rule[] {Rule.SILENT_SKIP});
  }

  @Test
  void aGapFromBeforeAMessageExcusesNoSkipOfIt() {
    at("bo", new Fact.View("alone", Set.of("bo"), false));
    keep("m0", LONG_S, "");
    at("bo", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.OUT_OF_REACH));
    at("bo", told(CONSUMER, "m0"), told(FOLLOWER, "m0"));
    overtake();
    at("bo", listed("m0", "m1", "m2"));
    at("ana", listed("m0", "m1", "m2"));
    expect(Rule.SILENT_SKIP);
  }

  @Test
  void aListedDeviceIsNotToldThatItMayHaveBelonged() {
    deliver("m0");
    keep("m1", 5, "");
    pass(6);
    at("bo", new Fact.Gap(CONSUMER, List.of("ana"), GapReason.EXPIRED));
    at("bo", new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.MAY_HAVE_BELONGED));
    at("ana", listed("m0"));
    at("bo", listed("m0"));
    expect(Rule.FALSE_GAP);
  }

  @Test
  void aKeyedMessageReplacesTheLast() {
    keep("m1", LONG_S, "key");
    keep("m2", LONG_S, "key");
    at("bo", told(CONSUMER, "m2"), told(FOLLOWER, "m2"), listed("m2"));
    expect();
    at("bo", listed("m1", "m2"));
    expect(Rule.NOT_REPLACED);
    machine("ana", Change.DATA_LOST, Change.CLOCK_UPSET, Change.DISK_FAILS);
    expect(Rule.NOT_REPLACED);
  }

  @Test
  void aReceiptComesForWhatIsHeld() {
    deliver("m1");
    at("ana", new Fact.Receipts("m1", List.of("ana"), List.of("bo")));
    expect(Rule.NO_RECEIPT);
    at("ana", new Fact.Receipts("m1", List.of("ana", "bo"), List.of()));
    expect();
  }

  @Test
  void andNotBeforeAllOfItsFile() {
    at("ana", new Fact.Keep("f1", Priority.NORMAL, LONG_S, "", true));
    at("ana", new Fact.Saved("f1", "f1"), new Fact.Outcome("f1", STABLE));
    for (String device : List.of("ana", "bo")) {
      at(device, told(CONSUMER, "f1"), told(FOLLOWER, "f1"), listed("f1"));
    }
    at("ana", new Fact.Downloaded(nowUs, "f1", true));
    expect(Rule.NO_FILE);
    at("ana", new Fact.Receipts("f1", List.of("ana", "bo"), List.of()));
    at("bo", new Fact.Downloaded(nowUs, "f1", false), new Fact.Downloaded(nowUs, "f1", true));
    expect(Rule.FALSE_RECEIPT);
  }

  @Test
  void everyWatcherComesToHaveTheHighestStamp() {
    put("ana", "p1", "1");
    expect(Rule.NO_VALUE);
    put("bo", "p2", "2");
    at("ana", value("p2", "2"));
    expect();
  }

  @Test
  void aValueBeatsWhatItsNodeHadSeenWhateverTheClocksSay() {
    machine("bo", Change.CLOCK_UPSET);
    put("ana", "p1", "5");
    pass(9);
    put("bo", "p2", "2");
    at("bo", value("p1", "5"));
    expect();
    put("bo", "p3", "3");
    expect(Rule.OLDER_VALUE_WINS);
  }

  @Test
  void andAnyEarlierOneIfTheyAgree() {
    put("ana", "p1", "5");
    pass(9);
    put("bo", "p2", "2");
    at("bo", value("p1", "5"));
    expect(Rule.OLDER_VALUE_WINS);
  }

  @Test
  void caughtUpCoversWhatTheFirstViewHeld() {
    put("ana", "p1", "1");
    at("bo", value("p1", "1"));
    start("cy", "cy");
    at("cy", value("p1", "1"));
    expect();
    start("di", "ana", "di");
    at("di", value("p1", "1"));
    expect(Rule.FALSE_CAUGHT_UP);
  }

  @Test
  void aLateClientsCoversWhatItsOwnNodeHeldToo() {
    start("cy", "ana", "cy");
    put("ana", "p1", "1");
    at("bo", value("p1", "1"));
    watchLateAtCy(OWNER);
    expect();
    watchLateAtCy(OWNER + 1);
    expect(Rule.FALSE_CAUGHT_UP);
  }

  @Test
  void aWillIsOwedOnceItsClientIsGone() {
    claim();
    expect();
    history.add(nowUs, "ana", OWNER, Change.CLOSED);
    expect(Rule.NO_WILL);
    fire();
    expect();
  }

  @Test
  void andNotBefore() {
    claim();
    fire();
    expect(Rule.FALSE_WILL);
  }

  @Test
  void norAfterItsRelease() {
    claim();
    at("ana", new Fact.Release("r1", "w1", false), new Fact.Stored("r1", "2"));
    history.add(nowUs, "ana", OWNER, Change.CLOSED);
    expect();
    fire();
    expect(Rule.FALSE_WILL);
  }

  @Test
  void aVisitorIsOwedWhatIsStableInItsView() {
    machine("cy", Change.VISITS);
    start("cy", "cy");
    at("cy", new Fact.View("view", Set.of("ana", "bo", "cy"), false));
    deliver("m1");
    expect(Rule.NO_MESSAGE);
    at("cy", told(CONSUMER, "m1"));
    expect();
  }

  @Test
  void onlyAGapExcusesAnExpiredMessageThatComesLate() {
    keep("m1", 5, "");
    pass(6);
    deliver("m2");
    at("bo", told(CONSUMER, "m1"), told(FOLLOWER, "m1"));
    expect(Rule.OUT_OF_ORDER);
  }

  @Test
  void aWatchOfReceiptsEndsOnlyForACause() {
    deliver("m1");
    machine("bo", Change.DISK_FAILS);
    at("bo", new Fact.NoReceipts("m1"));
    expect();
    at("ana", new Fact.NoReceipts("m1"));
    expect(Rule.WRONG_ANSWER);
  }

  private void expect(Rule... rules) {
    List<Finding> findings = Judge.of(history);
    assertThat(findings.stream().map(Finding::rule).distinct())
        .as("%s", findings)
        .containsExactlyInAnyOrder(rules);
  }

  private void start(String device, String... view) {
    machine(device, Change.STARTED, Change.ATTACHED);
    at(
        device,
        new Fact.View(device, Set.of(view), true),
        new Fact.Following(),
        new Fact.CaughtUp(),
        listed());
  }

  private void keep(String label, int keepS, String key) {
    at("ana", new Fact.Keep(label, Priority.NORMAL, keepS, key, false));
    at("ana", new Fact.Saved(label, label), new Fact.Outcome(label, STABLE));
    at("ana", told(CONSUMER, label), told(FOLLOWER, label), listed(label));
  }

  private void deliver(String label) {
    keep(label, LONG_S, "");
    at("bo", told(CONSUMER, label), told(FOLLOWER, label), listed(label));
  }

  /** Bo has met cy, and ana has not. Di has met nobody. */
  private void leaveOutCy() {
    start("di", "di");
    start("cy", "bo", "cy");
    at("bo", new Fact.View("cy", Set.of("bo", "cy"), false));
    deliver("m1");
  }

  private void gapAtCyAmong(String... view) {
    at(
        "cy",
        new Fact.View("healed", Set.of(view), false),
        new Fact.Gap(FOLLOWER, List.of("ana"), GapReason.MAY_HAVE_BELONGED));
  }

  private void watchLateAtCy(int client) {
    var view = new Fact.View("cy", Set.of("ana", "cy"), true);
    for (Fact fact : List.of(view, new Fact.CaughtUp(), value("p1", "1"))) {
      history.add(nowUs++, "cy", client, fact);
    }
  }

  private void overtake() {
    keep("m1", LONG_S, "");
    deliver("m2");
    at("bo", told(CONSUMER, "m1"), told(FOLLOWER, "m1"), listed("m1", "m2"));
    at("ana", listed("m1", "m2"));
  }

  private void put(String device, String label, String stamp) {
    at(device, new Fact.Put(label, "truck"), new Fact.Stored(label, stamp));
    at(device, new Fact.Outcome(label, STABLE), value(label, stamp));
  }

  private void claim() {
    history.add(nowUs, "ana", OWNER, new Fact.Claim("w1", "truck"));
    at("ana", new Fact.Stored("w1", "1"));
  }

  private void fire() {
    at("ana", value("w1", "2"));
    at("bo", value("w1", "2"));
  }

  private void pass(int seconds) {
    nowUs += seconds * SECOND;
    at("ana", new Fact.Remark("later"));
  }

  private static Fact told(Fact.Reader reader, String label) {
    return new Fact.Told(reader, label, label, false, false);
  }

  private static Fact value(String label, String stamp) {
    return new Fact.Value("truck", stamp, label, false);
  }

  private Fact listed(String... labels) {
    return new Fact.Listed(nowUs, Set.of(labels), Set.of());
  }

  /** All of a device's facts are on one connection. */
  private void at(String device, Fact... facts) {
    for (Fact fact : facts) {
      history.add(nowUs++, device, device.charAt(0), fact);
    }
  }

  private void machine(String device, Change... changes) {
    for (Change change : changes) {
      history.add(nowUs++, device, 0, change);
    }
  }
}
