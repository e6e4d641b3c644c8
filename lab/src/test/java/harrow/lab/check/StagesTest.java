package harrow.lab.check;

import static harrow.lab.report.Anatomy.Stage.CHANGING;
import static harrow.lab.report.Anatomy.Stage.MERGING;
import static harrow.lab.report.Anatomy.Stage.NOTICING;
import static harrow.lab.report.Anatomy.Stage.ORDERING;
import static harrow.lab.report.Anatomy.Stage.RECEIPTS;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.record.Outcome;
import harrow.lab.report.Anatomy;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StagesTest {
  @Test
  void aSplitDividesAWaitIntoFourStages() {
    Play play = new Play("at_s = 20, do = 'isolate', sites = 'b'");
    Play.Sent first = play.at(19.9).send(0);
    play.at(21).rekeying(0, 1, 2).at(21.3).outcome(first, Outcome.unknown("v1"));
    Play.Sent again = play.view("left", 0, 1).view("right", 2).sends.getLast();
    play.at(21.35).deliver(again, 0, 1).at(21.42).outcome(again, Outcome.stable("left", 1));
    assertThat(play.at(40).report().detail().waits().slowestMs())
        .isEqualTo(
            Map.of(
                ORDERING, 150.0, RECEIPTS, 70.0, NOTICING, 1000.0, CHANGING, 300.0, MERGING, 0.0));
  }

  @Test
  void aWaitForAMemberThatWasLeftOutIsMerging() {
    Play play = new Play().at(1).view("small", 0, 1);
    Play.Sent message = play.send(0);
    play.deliver(message, 0, 1).outcome(message, Outcome.stable("small", 1));
    Anatomy waits = play.at(4).view("v2", 0, 1, 2).report().detail().waits();
    assertThat(waits.slowestMs()).containsEntry(MERGING, 3000.0).containsEntry(ORDERING, 0.0);
  }

  @Test
  void theSlowestHundredthIsToldFromTheTypical() {
    Play play = new Play();
    for (int seq = 1; seq <= 200; seq++) {
      Play.Sent message = play.at(seq).send(0);
      play.deliver(message, 0, 1, 2).at(seq + (seq % 100 == 50 ? 0.5 : 0.125));
      play.outcome(message, Outcome.stable("v1", seq));
    }
    Anatomy waits = play.report().detail().waits();
    assertThat(waits.typicalMs()).containsEntry(RECEIPTS, 125.0);
    assertThat(waits.slowestMs()).containsEntry(RECEIPTS, 500.0);
    assertThat(waits.slowestGroups())
        .singleElement()
        .extracting(Anatomy.Group::share, Anatomy.Group::longestAtS)
        .containsExactly(100.0, 50.0);
  }
}
