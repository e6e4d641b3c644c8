package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import harrow.lab.record.Outcome;
import harrow.lab.report.Tail;
import org.junit.jupiter.api.Test;

class TailTest {
  private static void confirm(Play play, double dueS, double doneS, int seq) {
    Play.Sent message = play.at(dueS).send(0);
    play.at(doneS).deliver(message, 0, 1, 2).outcome(message, Outcome.stable("v1", seq));
  }

  @Test
  void aLongWaitGoesToTheEventThatCameWhileItWaitedOrToCalm() {
    Play play = new Play("at_s = 20, do = 'isolate', sites = 'b'");
    confirm(play, 1, 2, 1);
    confirm(play, 3, 5, 2);
    confirm(play, 6, 9, 3);
    confirm(play, 19, 22, 4);
    Tail tail = play.at(23).report().detail().tail();
    assertThat(tail.longWaitsPercent()).isEqualTo(50);
    assertThat(tail.byEvent())
        .containsExactly(
            new Tail.Share("20.00 s: isolate b", 1, 25, 19, 19),
            new Tail.Share("calm", 1, 25, 6, 6));
    assertThat(tail.byGroup())
        .extracting(Tail.Share::waits, Tail.Share::fromS, Tail.Share::untilS)
        .containsExactly(tuple(2L, 6.0, 19.0));
  }

  @Test
  void eachBrokenDeadlineIsListed() {
    Play play = new Play("at_s = 20, do = 'isolate', sites = 'b'");
    play.at(22).view("right", 2).at(26).view("left", 0, 1);
    assertThat(play.at(40).report().detail().tail().deadlines())
        .extracting(Tail.Lapse::atS)
        .containsExactly(25.0);
  }

  @Test
  void aNeedlessViewSaysWhomItLost() {
    Play play = new Play().at(15).view("small", 0, 1).at(16).view("v2", 0, 1, 2);
    assertThat(play.at(30).report().detail().tail().needlessViews())
        .hasSize(2)
        .first()
        .matches(lapse -> lapse.atS() == 15)
        .extracting(Tail.Lapse::what)
        .asString()
        .contains("view small of 2", "lost [" + play.members(2).getFirst() + "] and gained []");
  }
}
