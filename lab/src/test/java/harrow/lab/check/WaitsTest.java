package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.record.Outcome;
import harrow.lab.report.Report;
import org.junit.jupiter.api.Test;

class WaitsTest {
  @Test
  void theWaitRunsThroughAResend() {
    Play play = new Play().at(1);
    Play.Sent first = play.send(0);
    Play.Sent again = play.at(2).outcome(first, Outcome.unknown("v1")).sends.getLast();
    Report report =
        play.at(2.5).deliver(again, 0, 1, 2).outcome(again, Outcome.stable("v1", 1)).report();
    assertThat(report.messages()).isEqualTo(new Report.Messages(1, 1, 0, 1, 0, 0));
    assertThat(report.waitMs().max()).isEqualTo(1500);
  }

  @Test
  void aPartialThatBlamesAMemberWhoWasThereConfirmsNothing() {
    Play play = new Play().at(1);
    Play.Sent message = play.send(0);
    Report report =
        play.deliver(message, 0, 1)
            .outcome(message, Outcome.partial("v1", 1, play.members(2)))
            .at(2)
            .report();
    assertThat(report.messages()).isEqualTo(new Report.Messages(1, 0, 0, 1, 1, 0));
    assertThat(report.waitMs().max()).isNull();
  }

  @Test
  void shrinkingTheGroupBuysNothing() {
    Play play = new Play().at(1).view("small", 0, 1);
    Play.Sent message = play.send(0);
    play.deliver(message, 0, 1).outcome(message, Outcome.stable("small", 1));
    assertThat(play.at(4).view("v2", 0, 1, 2).report().waitMs().max()).isEqualTo(3000);
  }

  @Test
  void aMessageOfASenderThatCrashedIsNotMissed() {
    Play play = new Play("at_s = 1, do = 'crash', nodes = 'a.0'");
    play.send(0);
    assertThat(play.at(2).report().messages()).isEqualTo(new Report.Messages(1, 0, 0, 0, 0, 0));
  }

  @Test
  void aMessageIsHitIfItIsOpenBetweenATouchAndItsSendersNextView() {
    Play play = new Play("at_s = 20, do = 'isolate', sites = 'b'");
    confirm(play, 10, 19, "v1", 1, 0, 1, 2);
    confirm(play, 19.5, 20.5, "v1", 2, 0, 1, 2);
    play.at(22).view("left", 0, 1).view("right", 2);
    confirm(play, 23, 23.1, "left", 1, 0, 1);
    Report.Percentiles hit = play.at(40).report().hitWaitMs();
    assertThat(hit.p50()).isEqualTo(1000);
    assertThat(hit.max()).isEqualTo(1000);
  }

  @Test
  void aTouchThatNeedsNoViewHitsNothing() {
    Play play =
        new Play("at_s = 1, do = 'isolate', sites = 'b'", "at_s = 20, do = 'crash', sites = 'b'");
    play.at(2).view("left", 0, 1).view("right", 2);
    confirm(play, 25, 26, "left", 1, 0, 1);
    assertThat(play.at(40).report().hitWaitMs().p50()).isNull();
  }

  @Test
  void aLateViewHitsAllThatWaitedForIt() {
    Play play = new Play("at_s = 20, do = 'isolate', sites = 'b'");
    Play.Sent message = play.at(31).send(0);
    play.at(33).view("left", 0, 1).deliver(message, 0, 1);
    play.outcome(message, Outcome.stable("left", 1));
    assertThat(play.report().hitWaitMs().max()).isEqualTo(2000);
  }

  @Test
  void oneSlowMessageInFiveHundredShowsOnlyInTheFurthestPercentile() {
    Play play = new Play();
    for (int seq = 1; seq < 500; seq++) {
      confirm(play, 1, 1, "v1", seq, 0, 1, 2);
    }
    confirm(play, 1, 3, "v1", 500, 0, 1, 2);
    assertThat(play.report().waitMs()).isEqualTo(new Report.Percentiles(0.0, 0.0, 2000.0, 2000.0));
  }

  @Test
  void calmEndsFiveSecondsBeforeATouch() {
    Play play = new Play("at_s = 20, do = 'isolate', sites = 'b'");
    Play.Sent calm = play.at(14.9).send(0);
    play.at(15).deliver(calm, 0, 1, 2).outcome(calm, Outcome.stable("v1", 1));
    Play.Sent near = play.at(15.1).send(0);
    Report report =
        play.at(16).deliver(near, 0, 1, 2).outcome(near, Outcome.stable("v1", 2)).at(21).report();
    assertThat(report.waitMs().max()).isEqualTo(900);
    assertThat(report.calmWaitMs().max()).isEqualTo(100);
    assertThat(report.calmDeliveryMs().max()).isEqualTo(100);
  }

  private static void confirm(
      Play play, double sentS, double stableS, String view, int seq, int... members) {
    Play.Sent message = play.at(sentS).send(0);
    play.at(stableS).deliver(message, members).outcome(message, Outcome.stable(view, seq));
  }
}
