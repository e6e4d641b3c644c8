package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.record.Outcome;
import harrow.lab.record.Promise;
import harrow.lab.report.Report;
import org.junit.jupiter.api.Test;

/** A run that ends behind is blamed on whoever was behind. It never passes, and hides no fault. */
class BacklogTest {
  private static void assertOnly(Play play, Promise promise, String words) {
    Report report = play.report();
    assertThat(report.passed()).isFalse();
    assertThat(report.detail().violations())
        .singleElement()
        .asString()
        .startsWith(promise.key())
        .contains(words);
  }

  @Test
  void anOutcomeAfterTheEndIsLateAndItsMessageMissed() {
    Play play = new Play();
    Play.Sent message = play.send(0);
    play.at(20).callTimeAndSettle().deliver(message, 0, 1, 2);
    Report report = play.outcome(message, Outcome.stable("v1", 1)).report();

    assertThat(report.messages().missed()).isEqualTo(1);
    assertThat(report.detail().violations())
        .singleElement()
        .asString()
        .startsWith(Promise.DEADLINES.key())
        .contains("only at 21.000 s");
  }

  @Test
  void anOutcomeThatNeverComesStillBreaksTheApi() {
    Play play = new Play();
    play.send(0);
    assertOnly(play.at(20).callTimeAndSettle(), Promise.CLIENT_API, "never had an outcome");
  }

  @Test
  void aFaultJustBeforeTheEndDoesNotExcuseThat() {
    Play play = new Play("at_s = 20, do = 'isolate', sites = 'b'");
    play.send(0);
    assertOnly(play.at(22).callTimeAndSettle(), Promise.CLIENT_API, "never had an outcome");
  }

  @Test
  void anOutcomeAfterTheEndMustStillBeTrue() {
    Play play = new Play();
    Play.Sent message = play.send(0);
    play.callTimeAndSettle().deliver(message, 0, 1).outcome(message, Outcome.stable("v1", 1));
    assertOnly(play, Promise.STABLE_IS_SAVED, "b.0/1");
  }

  @Test
  void aSenderThatWasReadToTheEndMustHaveInstalledTheView() {
    assertOnly(deliveredInAViewItsSenderLacks().status(2, 2), Promise.ONE_ORDER, "never installed");
  }

  @Test
  void aSenderThatTheLabLeftUnreadIsNotBlamed() {
    Play play = deliveredInAViewItsSenderLacks().labFellBehind(2).status(2);
    assertOnly(play, Promise.LAB_FELL_BEHIND, "b.0 was not read to the end");
  }

  @Test
  void aNodeCannotEscapeBySayingNothing() {
    assertOnly(deliveredInAViewItsSenderLacks(), Promise.CLIENT_API, "b.0 never gave its status");
  }

  @Test
  void aClientThatTheLabReadSlowlyIsTheLabsFault() {
    Play play = new Play().labFellBehind(0).left(0, "slow", true).view("v2", 0, 1, 2);
    assertThat(play.report().violations())
        .containsEntry(Promise.LAB_FELL_BEHIND.key(), 1L)
        .containsEntry(Promise.CLIENT_API.key(), 0L);
  }

  @Test
  void butNotIfThatWasAnotherClientOrLongAgo() {
    Play play = new Play().labFellBehind(0).at(11).labFellBehind(1).left(0, "slow", true);
    assertThat(play.report().violations())
        .containsEntry(Promise.LAB_FELL_BEHIND.key(), 0L)
        .containsEntry(Promise.CLIENT_API.key(), 1L);
  }

  /** The others are read to the mark. b.0 owes two statuses: that of time 0, and the mark's. */
  private static Play deliveredInAViewItsSenderLacks() {
    Play play = new Play().status(0, 1);
    Play.Sent message = play.send(2);
    for (int node = 0; node < 2; node++) {
      play.install(node, "v2", "key", play.members(0, 1, 2), play.members(0, 1, 2)).status(node);
    }
    return play.deliver(message, 0, 1).callTimeAndSettle().mark().status(0, 1);
  }
}
