package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.report.Report;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeadlinesTest {
  private static final String CUT_B = "at_s = 20, do = 'isolate', sites = 'b'";

  @Test
  void eachSideOfASplitIsTimedUntilItsLastMemberInstalls() {
    Report report =
        new Play(CUT_B).at(21).view("right", 2).at(23).view("left", 0, 1).at(40).report();
    assertThat(report.passed()).isTrue();
    assertThat(report.splitMs().judged()).isEqualTo(2);
    assertThat(report.splitMs().max()).isEqualTo(3000);
  }

  @Test
  void aLateSplitIsOneViolation() {
    Play play = new Play(CUT_B).at(21).view("right", 2).at(25.5).view("left", 0, 1).at(40);
    assertThat(play.violations())
        .singleElement()
        .asString()
        .contains("5 s after \"isolate b\"", "[a.0, a.1] in view v1", "25.500 s");
  }

  @Test
  void aLateHeal() {
    Play play =
        new Play(CUT_B + ", for_s = 6")
            .at(21)
            .view("right", 2)
            .view("left", 0, 1)
            .at(36.5)
            .view("v2", 0, 1, 2)
            .at(50);
    assertThat(play.violations())
        .singleElement()
        .asString()
        .contains("10 s after \"undo isolate b\"");
  }

  @Test
  void anEventUndoneWithinItsDeadlineIsNotJudgedAndNeedsNoView() {
    Report report = new Play(CUT_B + ", for_s = 4").at(40).report();
    assertThat(report.passed()).isTrue();
    assertThat(report.splitMs().judged()).isZero();
    assertThat(report.splitMs().unjudged()).isEqualTo(2);
    assertThat(report.healMs().unjudged()).isZero();
    assertThat(report.healMs().max()).isZero();
  }

  @Test
  void aSplitIsAHealForTheSideThatHasStillToMerge() {
    Play play = new Play(CUT_B + ", for_s = 6", "at_s = 26.5, do = 'isolate', nodes = 'a.0'");
    Report report =
        play.at(21)
            .view("right", 2)
            .view("left", 0, 1)
            .at(31)
            .view("x", 0)
            .at(34)
            .view("y", 1, 2)
            .at(50)
            .report();
    assertThat(report.passed()).isTrue();
    assertThat(report.healMs().judged()).isEqualTo(1);
    assertThat(report.splitMs().judged()).isEqualTo(3);
  }

  @Test
  void aRestartIsTimedFromWhenTheNodeAcceptsAClient() {
    Play play =
        new Play("at_s = 20, do = 'crash', nodes = 'b.0', for_s = 6").at(21).view("v2", 0, 1);
    Report report = play.at(29).accept(2).at(38).view("v3", 0, 1, 2).at(50).report();
    assertThat(report.passed()).isTrue();
    assertThat(report.healMs().max()).isEqualTo(9000);
    assertThat(report.needlessViews()).isZero();
  }

  @Test
  void aBriefCutMustBeRiddenOut() {
    Report report =
        new Play(CUT_B + ", for_s = 0.5")
            .at(20.4)
            .view("left", 0, 1)
            .at(21)
            .view("v2", 0, 1, 2)
            .at(40)
            .report();
    assertThat(report.needlessViews()).isEqualTo(2);
    assertThat(report.detail().violations())
        .singleElement()
        .asString()
        .contains("untouched", "view left of 2");
  }

  @Test
  void whatWasNeverJudgedMustStillComeToRest() {
    Play play = new Play(CUT_B, "at_s = 20, do = 'isolate', nodes = 'a.0'").at(40);
    assertThat(play.violations()).hasSize(3).allMatch(violation -> violation.contains("untouched"));
  }

  @Test
  void aOneWayCutSplits() {
    Play oneWay = new Play("at_s = 20, do = 'cut', from = 'a', to = 'b', one_way = true").at(40);
    assertThat(oneWay.violations()).hasSize(2);
  }

  @Test
  void aRoughLinkExcusesThoseBehindItOnlyWhileItLasts() {
    String rough = "at_s = 20, do = 'degrade', between = ['a', 'b'], loss_percent = 20, for_s = 20";
    assertThat(
            new Play(rough)
                .at(35)
                .view("left", 0, 1)
                .at(49)
                .view("v2", 0, 1, 2)
                .at(60)
                .violations())
        .isEmpty();
    assertThat(new Play(rough).at(35).view("left", 0, 1).at(60).violations()).hasSize(1);
  }

  @Test
  void aHealThatAnotherTouchFollowsIsCountedAsUnjudged() {
    Play play = new Play(CUT_B + ", for_s = 1, every_s = 5, until_s = 26");
    Report.Judged heals = play.at(40).report().healMs();
    assertThat(heals.judged()).isEqualTo(1);
    assertThat(heals.unjudged()).isEqualTo(1);
  }

  @Test
  void theSameMembersMayRenewTheirKeyAfterHalfAnHour() {
    Play play = new Play().at(1800).view("v2", 0, 1, 2).at(3599).view("v3", 0, 1, 2);
    assertThat(play.report().needlessViews()).isEqualTo(1);
    assertThat(new Play().at(1800).view("fewer", 0, 1).report().needlessViews()).isEqualTo(1);
  }

  @Test
  void aLoneLeaveMustBeConfirmed() {
    Play play = new Play("at_s = 20, do = 'leave', groups = 'g', members = 1").at(21);
    int leaver = play.leaver();
    play.left(leaver, "requested", false)
        .view("v2", IntStream.range(0, 3).filter(node -> node != leaver).toArray());
    assertThat(play.at(40).violations()).singleElement().asString().contains("not confirmed");
  }
}
