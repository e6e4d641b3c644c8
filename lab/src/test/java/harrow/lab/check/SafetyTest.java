package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import harrow.lab.record.Outcome;
import harrow.lab.record.Promise;
import harrow.lab.record.Recording;
import harrow.lab.record.SeatRecord;
import harrow.lab.report.Report;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each way of breaking a safety promise is caught, and its nearest lawful history is not. */
class SafetyTest {
  private static final String CUT_B = "at_s = 1, do = 'isolate', sites = 'b'";
  private static final String CRASH_B = "at_s = 1, do = 'crash', nodes = 'b.0', for_s = 1";

  private static void assertCaught(Play play, Promise promise, String... words) {
    assertThat(play.violations())
        .anySatisfy(violation -> assertThat(violation).startsWith(promise.key()).contains(words));
  }

  @Test
  void aLawfulSplitAndMergePasses() {
    Play play = new Play(CUT_B + ", for_s = 6");
    Play.Sent first = play.send(0);
    play.deliver(first, 0, 1, 2).outcome(first, Outcome.stable("v1", 1));
    Play.Sent second = play.at(1.1).send(1);
    play.deliver(second, 0, 1).at(2).outcome(second, Outcome.partial("v1", 2, play.members(2)));
    Report report =
        play.view("left", 0, 1).view("right", 2).at(8).view("v2", 0, 1, 2).at(30).report();

    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages()).isEqualTo(new Report.Messages(2, 1, 1, 0, 0, 0));
    assertThat(report.deliveries()).isEqualTo(5);
  }

  @Test
  void whatWasStableInTimeMayBeReadAfterItButMustBeRead() {
    Play play = new Play();
    Play.Sent message = play.send(0);
    play.deliver(message, 0)
        .outcome(message, Outcome.stable("v1", 1))
        .callTime()
        .deliver(message, 1);

    assertThat(play.violations())
        .singleElement()
        .asString()
        .startsWith(Promise.STABLE_IS_SAVED.key())
        .contains("b.0/1")
        .doesNotContain("a.1/1");
  }

  @Test
  void whatIsStableTooLateIsMissed() {
    Play play = new Play();
    Play.Sent message = play.send(0);
    Report report =
        play.callTime().deliver(message, 0).outcome(message, Outcome.stable("v1", 1)).report();

    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().missed()).isEqualTo(1);
  }

  @Test
  void twoKeysForOneView() {
    Play play = new Play();
    List<String> all = play.members(0, 1, 2);
    play.install(0, "v2", "one", all, all).install(1, "v2", "another", all, all);
    assertCaught(play, Promise.ONE_KEY, "a.1/1", "v2", "another");
  }

  @Test
  void twoListsForOneView() {
    Play play = new Play();
    play.install(0, "v2", "k", play.members(0, 1), play.members(0, 1))
        .install(1, "v2", "k", play.members(0, 1, 2), play.members(0, 1));
    assertCaught(play, Promise.ONE_KEY, "other members");
  }

  @Test
  void aKeyThatIsNotFresh() {
    Play play = new Play();
    play.install(0, "v2", "key of v1", play.members(0), play.members(0));
    assertCaught(play, Promise.ONE_KEY, "v2", "v1");
  }

  @Test
  void aViewInstalledTwice() {
    assertCaught(new Play().view("v1", 0, 1, 2), Promise.ONE_KEY, "twice");
  }

  @Test
  void aMemberThatNeverJoined() {
    Play play = new Play();
    play.install(0, "v2", "k", List.of("a.0/1", "b.0/9"), play.members(0));
    assertCaught(play, Promise.ONLY_MEMBERS, "b.0/9");
  }

  @Test
  void aMessageFromOutsideTheView() {
    Play play = new Play(CUT_B).at(2);
    Play.Sent outside = play.send(2);
    assertCaught(
        play.view("left", 0, 1).deliver(outside, 0), Promise.ONLY_MEMBERS, "b.0/1", "left");
  }

  @Test
  void twoOrders() {
    Play play = new Play();
    Play.Sent x = play.send(0);
    Play.Sent y = play.send(1);
    assertCaught(
        play.deliver(x, 0).deliver(y, 0, 1).deliver(x, 1),
        Promise.ONE_ORDER,
        "v1",
        "by seq 1",
        "message 0 of a.0");
  }

  @Test
  void aShorterHistoryThatIsNoPrefix() {
    Play play = new Play();
    Play.Sent x = play.send(0);
    Play.Sent y = play.send(1);
    assertCaught(
        play.deliver(x, 0).deliver(y, 0, 2), Promise.ONE_ORDER, "different messages", "b.0/1");
  }

  @Test
  void aRepeat() {
    Play play = new Play();
    assertCaught(play.deliver(play.send(0), 1, 1), Promise.ONE_ORDER, "again");
  }

  @Test
  void aGap() {
    Play play = new Play();
    play.application(1).message(0, "g", "v1", 2, play.me(0), play.send(0).payload());
    assertCaught(play, Promise.ONE_ORDER, "seq 1 was next");
  }

  @Test
  void aChangedByte() {
    Play play = new Play();
    Play.Sent message = play.send(0);
    message.payload()[70] ^= 1;
    assertCaught(play.deliver(message, 1), Promise.ONE_ORDER, "never sent");
  }

  @Test
  void aDeliveryAfterItsView() {
    Play play = new Play();
    byte[] payload = play.send(0).payload();
    play.view("v2", 0, 1, 2).application(1).message(0, "g", "v1", 1, play.me(0), payload);
    assertCaught(play, Promise.ONE_ORDER, "while in view v2");
  }

  @Test
  void oneMessageInTwoViews() {
    Play play = new Play(CUT_B);
    Play.Sent message = play.send(0);
    play.deliver(message, 2).at(2).view("left", 0, 1).deliver(message, 0, 1);
    assertCaught(play, Promise.ONE_ORDER, "message 0 of a.0/1", "also delivered in view v1");
  }

  @Test
  void aSkippedFlush() {
    Play play = new Play(CUT_B);
    play.deliver(play.send(0), 0).at(2).view("left", 0, 1);
    assertCaught(play, Promise.ONE_ORDER, "both moved from view v1 to view left");
  }

  @Test
  void aFalseTransitionalSet() {
    Play play = new Play().view("left", 0, 1).view("right", 2);
    List<String> all = play.members(0, 1, 2);
    IntStream.range(0, 3).forEach(node -> play.install(node, "v2", "k", all, all));
    assertCaught(play, Promise.ONE_ORDER, "did not come with it");
  }

  @Test
  void stabilityCountedOverSurvivors() {
    Play play = new Play(CUT_B).at(1.5);
    Play.Sent message = play.send(0);
    play.deliver(message, 0, 1).outcome(message, Outcome.stable("v1", 1));
    assertCaught(play, Promise.STABLE_IS_SAVED, "message 0 of a.0/1", "v1", "b.0/1");
  }

  @Test
  void aMemberThatCrashedNeedNotDeliver() {
    Play play = new Play(CRASH_B);
    Play.Sent message = play.send(0);
    play.deliver(message, 0, 1).outcome(message, Outcome.stable("v1", 1));
    assertThat(play.at(1.5).violations()).isEmpty();
  }

  @Test
  void aPartialThatNamesTooFew() {
    Play play = new Play(CUT_B).at(1.5);
    Play.Sent message = play.send(0);
    play.deliver(message, 0).outcome(message, Outcome.partial("v1", 1, play.members(2)));
    assertCaught(play, Promise.STABLE_IS_SAVED, "partial", "a.1/1");
  }

  @Test
  void anOutcomeThatNamesAnotherPlace() {
    Play play = new Play();
    Play.Sent message = play.send(0);
    play.deliver(play.send(1), 0, 1, 2)
        .deliver(message, 0, 1, 2)
        .outcome(message, Outcome.stable("v1", 1));
    assertCaught(play, Promise.STABLE_IS_SAVED, "delivered it as seq 2");
  }

  @Test
  void aHeldMessageUnderTheOldKey() {
    Play play = new Play();
    play.application(0).rekeying(0, "g");
    assertCaught(
        play.deliver(play.send(0), 1), Promise.HELD_OR_REFUSED, "message 0 of a.0/1", "v1");
  }

  @Test
  void aRefusedMessageThatLeft() {
    Play play = new Play();
    Play.Sent message = play.send(0);
    assertCaught(
        play.outcome(message, Outcome.refused("full")).deliver(message, 1),
        Promise.HELD_OR_REFUSED,
        "refused");
  }

  @Test
  void aSendUnderTheKeyOfAConfirmedLeaver() {
    Play play = new Play("at_s = 1, do = 'leave', groups = 'g', members = 1").at(1.1);
    int stayer = (play.leaver() + 1) % 3;
    play.left(play.leaver(), "requested", true).at(1.2);
    assertCaught(
        play.deliver(play.send(stayer), stayer), Promise.HELD_OR_REFUSED, "was confirmed before");
  }

  @Test
  void aSendAndALeaveAreComparedOnOneClock() {
    assertThat(sendsAfterALeave(1.2, 1.4, 371_000)).isZero();
    assertThat(sendsAfterALeave(1.2, 1.4, 150_000)).isOne();
    assertThat(sendsAfterALeave(1.4, 1.2, 0)).isZero();
    assertThat(sendsAfterALeave(1.4, 1.2, -371_000)).isOne();
  }

  /** Each time is by the clock of whoever recorded it. */
  private static long sendsAfterALeave(double leftS, double sentS, long senderAheadUs) {
    Play play = new Play("at_s = 1, do = 'leave', groups = 'g', members = 1").at(1.1);
    int stayer = (play.leaver() + 1) % 3;
    play.at(leftS).left(play.leaver(), "requested", true);
    Recording recording = play.at(sentS).deliver(play.send(stayer), stayer).at(2).recording();
    Checker checker = new Checker(recording, node -> node == stayer ? senderAheadUs : 0);
    return Play.report(recording, checker.judgeAll())
        .violations()
        .get(Promise.HELD_OR_REFUSED.key());
  }

  @Test
  void anIncarnationRestored() {
    Play play = new Play(CRASH_B).at(2).reuseIncarnation(2).accept(2).view("v2", 2);
    assertCaught(play, Promise.RESTART_IS_NEW, "b.0/1");
  }

  @Test
  void twoOutcomes() {
    Play play = new Play();
    Play.Sent message = play.send(0);
    play.deliver(message, 0, 1, 2)
        .outcome(message, Outcome.stable("v1", 1))
        .outcome(message, Outcome.unknown("v1"));
    assertCaught(play, Promise.CLIENT_API, "not open");
  }

  @Test
  void noOutcome() {
    Play play = new Play();
    play.send(0);
    assertCaught(play.at(20), Promise.CLIENT_API, "never had an outcome");
  }

  @Test
  void anUnknownThatItsSenderDelivered() {
    Play play = new Play();
    Play.Sent message = play.send(0);
    play.deliver(message, 0, 1, 2).outcome(message, Outcome.unknown("v1")).view("v2", 0, 1, 2);
    assertCaught(play, Promise.CLIENT_API, "unknown");
  }

  @Test
  void aReaderPutOutAsSlow() {
    assertCaught(new Play().left(0, "slow", true), Promise.CLIENT_API, "no cause");
  }

  @Test
  void recordsAndFindingsSurviveTheJourneyToAnotherMachine() throws IOException {
    Play play = new Play(CUT_B).at(1.5);
    Play.Sent message = play.send(0);
    Recording recording =
        play.deliver(message, 0, 1)
            .at(2)
            .outcome(message, Outcome.stable("v1", 1))
            .at(20)
            .recording();
    ObjectMapper json = new ObjectMapper();

    SeatRecord[] seats =
        json.readValue(json.writeValueAsBytes(recording.seats().get(0)), SeatRecord[].class);
    Findings part = new Findings();
    new Checker(recording).judge(0, List.of(seats), part);
    recording.nodes().forEach(part::add);
    Findings whole = new Findings();
    whole.add(json.readValue(json.writeValueAsBytes(part), Findings.class));

    Report direct = Play.report(recording, new Checker(recording).judgeAll());
    assertThat(direct.violations()).containsEntry("stable_is_saved", 1L);
    assertThat(Play.report(recording, whole)).isEqualTo(direct);
  }
}
