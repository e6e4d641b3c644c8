package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bars of docs/performance.md on simulated time, where they do not depend on the machine. */
class BarsTest {
  private static final int THREADS = 8;

  @Test
  void relief() throws IOException {
    Report report = run("relief-300", 0.1);

    assertThat(report.waitMs().p99()).isLessThanOrEqualTo(1800);
    assertThat(report.calmWaitMs().p50()).isLessThanOrEqualTo(350);
    assertThat(report.calmWaitMs().p99()).isLessThanOrEqualTo(800);
    assertThat(report.splitMs().p99()).isLessThanOrEqualTo(2500);
    assertThat(report.healMs().p99()).isLessThanOrEqualTo(3000);
  }

  @Test
  void cascade() throws IOException {
    assertThat(run("cascade", 0.25).waitMs().p99()).isLessThanOrEqualTo(5000);
  }

  @Test
  void mergeStorm() throws IOException {
    Report report = run("merge-storm", 1);

    assertThat(report.splitMs().max()).isLessThanOrEqualTo(4000);
    assertThat(report.healMs().max()).isLessThanOrEqualTo(5000);
    assertThat(report.uplink().droppedPercent()).isLessThanOrEqualTo(2);
  }

  @Test
  void aRekeyOf300() throws IOException {
    Report report = run("rekey-300", 0.2);

    assertThat(report.splitMs().max()).isLessThanOrEqualTo(500);
    assertThat(report.rekey().dhMax()).isLessThanOrEqualTo(32);
    assertThat(report.rekey().signatureChecksMax()).isLessThanOrEqualTo(16);
  }

  @Test
  void sixteenTimesTheMembersAtMostDoubleTheCostOfARekey() throws IOException {
    Report.Rekey few = run("rekey-75", 0.2).rekey();
    Report.Rekey many = run("rekey-1200", 0.2).rekey();

    assertThat(many.dhMean()).isLessThanOrEqualTo(2 * few.dhMean());
    assertThat(many.dhMax()).isLessThanOrEqualTo(2 * few.dhMax());
    assertThat(many.packetsMean()).isLessThanOrEqualTo(2 * few.packetsMean());
  }

  @Test
  void quietRadio() throws IOException {
    assertThat(run("quiet-radio", 1).uplink().kbitSMean()).isLessThanOrEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"first-split", "satellite", "rough-links", "starved-relief", "thin-uplinks"})
  void keepsEveryPromise(String scenario) throws IOException {
    run(scenario, 1);
  }

  /** Also demands what every scenario must show. */
  private static Report run(String scenario, double load) throws IOException {
    Plan plan = Plan.of(ScenarioParser.read(Path.of("../scenarios", scenario + ".toml")), load);
    Report report = Simulation.run(plan, Rig.ENGINE, THREADS, (_, _) -> {}).judge().report();
    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().missed()).isZero();
    assertThat(report.needlessViews()).isZero();
    assertThat(report.notApplied()).isEmpty();
    return report;
  }
}
