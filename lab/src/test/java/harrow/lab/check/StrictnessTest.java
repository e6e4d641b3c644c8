package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.report.Report;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Histories that break promise 6, and that the judge once passed. */
class StrictnessTest {
  private static final String BRIEF_CUT = "at_s = 20, do = 'isolate', sites = 'b', for_s = 2";
  private static final String CRASH = "at_s = 20, do = 'crash', nodes = 'a.1'";

  /** A member that has heard {@code rekeying} has no key to send under, whatever its view lists. */
  @Test
  void aRekeyThatNeverEndsBreaksTheDeadline() {
    assertThat(new Play(BRIEF_CUT).at(21).rekeying(0, 1, 2).at(60).violations()).isNotEmpty();
  }

  @Test
  void soDoesOneThatBeginsAtRestAtOneMember() {
    assertThat(new Play().at(30).rekeying(1).at(60).violations())
        .singleElement()
        .asString()
        .contains("40.000 s", "[a.1] in view v1 of 3, rekeying");
  }

  @Test
  void andOneBesideAMemberThatIsExcused() {
    Play play = new Play("at_s = 1, do = 'stall', nodes = 'b.0'").at(10.9).rekeying(0, 1);
    assertThat(play.at(12).view("v2", 0, 1).at(30).rekeying(0).at(60).violations())
        .singleElement()
        .asString()
        .contains("40.000 s");
  }

  @Test
  void aHealLastsUntilTheNewViewIfTheOldOneHasEnded() {
    Play play = new Play(BRIEF_CUT).at(21).rekeying(0, 1, 2).at(31).view("v2", 0, 1, 2);
    assertThat(play.at(60).report().healMs().max()).isEqualTo(9000);
  }

  @Test
  void aViewThatEndsBeforeTheDeadlineDoesNotMeetIt() {
    Play play = new Play(CRASH).at(22).view("v2", 0, 2).at(23).rekeying(0, 2);
    Report report = play.at(27).view("v3", 0, 2).at(60).report();
    assertThat(report.passed()).isFalse();
    assertThat(report.splitMs().max()).isEqualTo(7000);
  }

  @Test
  void butItsSuccessorMay() {
    Play play = new Play(CRASH).at(22).view("v2", 0, 2).at(23).rekeying(0, 2);
    Report report = play.at(24).view("v3", 0, 2).at(60).report();
    assertThat(report.passed()).isTrue();
    assertThat(report.splitMs().max()).isEqualTo(2000);
  }

  /** The heal is unfinished when the sites part again, but neither has anything to merge. */
  @Test
  void anUnfinishedHealExcusesNoSideThatIsOfOnePiece() {
    Play play =
        new Play(
            "at_s = 10, do = 'isolate', sites = 'b', for_s = 20",
            "at_s = 30.1, do = 'isolate', sites = 'b'");
    play.at(11).view("left", 0, 1).view("right", 2).at(30.05).rekeying(0, 1);

    assertThat(play.at(37).view("again", 0, 1).at(60).violations())
        .singleElement()
        .asString()
        .contains("5 s after");
  }

  /** The heal comes after 5 s, within the allowance for a message. */
  @Test
  void aLateSplitIsJudgedThoughATouchFollowsAtOnce() {
    List<String> keys =
        List.of(
            "link = [{uplink = 'b', kbit_s = 100}]",
            "traffic = [{groups = 'g', per_s = 1e-9, bytes = 1000}]");
    Play play = new Play(keys, "at_s = 30, do = 'isolate', sites = 'b', for_s = 5");
    Report report = play.at(31).view("left", 0, 1).at(36).view("v2", 0, 1, 2).at(60).report();

    assertThat(report.splitMs().judged()).isEqualTo(2);
    assertThat(report.detail().violations())
        .singleElement()
        .asString()
        .contains("5 s after", "a side of 1");
  }

  /** b.0 merges with a.1 while a.0 is cut off. a.0 has nothing to merge, and takes 8 s. */
  @Test
  void aHealOnAnotherSideExcusesNoLateSplit() {
    Play play =
        new Play(
            "at_s = 10, do = 'isolate', sites = 'b', for_s = 20",
            "at_s = 30.1, do = 'isolate', nodes = 'a.0'");
    play.at(11).view("left", 0, 1).view("right", 2);

    play.at(31).view("merged", 1, 2).at(38.1).view("alone", 0);

    assertThat(play.at(60).violations()).isNotEmpty();
  }

  /** Site b sends a third of 128 kbit/s, and takes in the rest at 4 Mbit/s. */
  @Test
  void trafficThatComesInIsNotHeldAgainstTheWayOut() {
    List<String> keys =
        List.of(
            "link = [{uplink = 'b', kbit_s = 4000, out_kbit_s = 200}]",
            "traffic = [{groups = 'g', per_s = 40, bytes = 400}]");
    Play play = new Play(keys, "at_s = 30, do = 'crash', nodes = 'a.1'");

    assertThat(play.at(38).view("v2", 0, 2).at(60).violations()).isNotEmpty();
  }
}
