package harrow.lab.planted;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.check.Verdict;
import harrow.lab.hosts.SharedChecking;
import harrow.lab.plan.Plan;
import harrow.lab.record.Recording;
import harrow.lab.report.Measurements;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Kept messages survive a split, a newcomer and lost disks, and the checker sees when they do not.
 */
class PlantedKeepingTest {
  private static final String SCENARIO =
      """
      name = "keeping"
      seed = 1
      duration_s = 40
      site = [{name = "s", count = 3, nodes = 3}]
      link = [{between = ["*", "*"], rtt_ms = 100}]
      group = [{name = "g", size = 6, from = "*"}]
      traffic = [{groups = "g", per_s = %d, bytes = 200, keep_s = 3600}]
      event = [
        {at_s = 3, do = "isolate", sites = "s-0", for_s = 20},
        {at_s = 10, do = "join", groups = "g", members = 3},
        {at_s = 15, do = "crash", sites = "s-1", for_s = 3},
        {at_s = 28, do = "crash", sites = "s-0", for_s = 3},
        {at_s = 34, do = "crash", sites = "s-2", disk = "empty", for_s = 3}]
      """;

  @Test
  void nothingIsLostOrRepeatedWithoutAFault() {
    Report report = run(5);

    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.kept().late()).isGreaterThan(100);
    assertThat(report.passed()).isTrue();
  }

  @Test
  void aRunThatOwesNothingFails() {
    Report report = run(0);

    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.passed()).isFalse();
  }

  @Test
  void aHolderThatSkipsAFeedsFirstMessageIsCaught() {
    Report report =
        run(5, new Edit("store.FeedReply", "lacking.nextPresent(0)", "lacking.nextPresent(0) + 1"));

    assertThat(report.kept().lost())
        .isPositive()
        .isEqualTo(report.violations().get("kept_is_not_lost"));
  }

  @Test
  void aNodeThatForgetsWhatItHasToldIsCaught() {
    Report report =
        run(
            5,
            new Edit(
                "store.Unread",
                "if (gaps == null) {",
                "gaps = load(posts, new ConsumerNotes(posts).placeOf(\"nobody\"), _ -> {});"
                    + " if (gaps == null) {"));

    assertThat(report.kept().repeated())
        .isPositive()
        .isEqualTo(report.violations().get("kept_is_not_lost"));
  }

  @Test
  void historyForANewcomerIsCaught() {
    Report report = run(5, new Edit("store.Entitlement", "listed >= 0 &&", ""));

    assertThat(report.detail().violations())
        .isNotEmpty()
        .allMatch(text -> text.contains("first joined afterwards"));
  }

  /** It is judged in parts, as a run on many machines is. */
  private static Report run(int perS, Edit... edits) {
    Plan plan = Plan.of(ScenarioParser.parse(SCENARIO.formatted(perS)), 1);
    Recording run = Variant.runUntapped(List.of(edits), plan);
    Measurements none = new Measurements("sim", List.of(), List.of(), List.of(), List.of());
    return Verdict.of(run, SharedChecking.judge(run, 3), none).report();
  }
}
