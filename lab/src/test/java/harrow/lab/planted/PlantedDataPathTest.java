package harrow.lab.planted;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.check.Checker;
import harrow.lab.check.Verdict;
import harrow.lab.plan.Plan;
import harrow.lab.record.Promise;
import harrow.lab.record.Recording;
import harrow.lab.report.Measurements;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checker sees mistakes in a link's recovery from loss, and in the receipts. */
class PlantedDataPathTest {
  private static final String CALM =
      """
      name = "lossy"
      seed = 1
      duration_s = 12
      site = [{name = "s", count = 3, nodes = 3}]
      link = [{between = ["*", "*"], rtt_ms = 100, loss_percent = 1}]
      group = [{name = "g", size = 9, from = "*"}]
      traffic = [{groups = "g", per_s = 200, bytes = 200}]
      """;
  private static final String SPLIT =
      CALM + "event = [{at_s = 6, do = \"isolate\", sites = \"s-1\", for_s = 3}]";

  @Test
  void nothingIsFoundWithoutAFault() {
    Report report = run(SPLIT);

    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.passed()).isTrue();
  }

  /**
   * A change of view sends again all that was lost, so a split would hide this fault. So can the
   * end of the stalled view, under two seeds in five, and then only that needless view shows it. So
   * seeds are played until one has missed a message, as one of sixteen all but surely does.
   */
  @Test
  void aLinkThatRepairsNoMessagesIsCaught() {
    long missed = 0;
    for (int seed = 1; seed <= 3 || (missed == 0 && seed <= 16); seed++) {
      String scenario = CALM.replace("seed = 1", "seed = " + seed);
      assertThat(run(scenario).passed()).as("seed %d without the fault", seed).isTrue();

      Report report = run(scenario, Fault.LOST_MESSAGES_COUNT_AS_ARRIVED);

      assertThat(report.messages().missed() + report.needlessViews()).isPositive();
      assertThat(report.passed()).isFalse();
      assertThat(report.violations().get(Promise.NODE_FAILURE.key())).isZero();
      missed += report.messages().missed();
    }
    assertThat(missed).as("missed messages").isPositive();
  }

  @Test
  void anOutcomeWithoutItsProofIsCaught() {
    Report report = run(SPLIT, Fault.ORDERED_COUNTS_AS_PROVED);

    assertThat(report.violations().get(Promise.STABLE_IS_SAVED.key())).isPositive();
  }

  @Test
  void aFalseSumOfTagsIsCaught() {
    Report report = run(SPLIT, Fault.SUMS_LEAVE_OUT_THE_CHILDREN);

    assertThat(report.messages().missed()).isPositive();
    assertThat(report.violations().get(Promise.STABLE_IS_SAVED.key())).isZero();
    assertThat(report.violations().get(Promise.NODE_FAILURE.key())).isZero();
  }

  private static Report run(String scenario, Edit... edits) {
    Recording run = Variant.runUntapped(List.of(edits), Plan.of(ScenarioParser.parse(scenario), 1));
    Measurements none = new Measurements("sim", List.of(), List.of(), List.of(), List.of());
    return Verdict.of(run, new Checker(run).judgeAll(), none).report();
  }
}
