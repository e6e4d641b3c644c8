package harrow.lab.sim;

import static harrow.lab.draws.Bar.Figure.CALM_WAIT_P50;
import static harrow.lab.draws.Bar.Figure.CALM_WAIT_P99;
import static harrow.lab.draws.Bar.Figure.DH_MAX;
import static harrow.lab.draws.Bar.Figure.DROPPED_PERCENT;
import static harrow.lab.draws.Bar.Figure.EVICTIONS;
import static harrow.lab.draws.Bar.Figure.HEAL_MAX;
import static harrow.lab.draws.Bar.Figure.HEAL_P99;
import static harrow.lab.draws.Bar.Figure.SIGNATURE_CHECKS_MAX;
import static harrow.lab.draws.Bar.Figure.SPLIT_MAX;
import static harrow.lab.draws.Bar.Figure.SPLIT_P99;
import static harrow.lab.draws.Bar.Figure.UPLINK_KBIT_S;
import static harrow.lab.draws.Bar.Figure.WAIT_P99;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.draws.Bar;
import harrow.lab.draws.OpenBugs;
import harrow.lab.report.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bars of docs/performance.md on simulated time, where they do not depend on the machine. */
class BarsTest {
  private static final int THREADS = 8;

  @Test
  void relief() throws Throwable {
    run(
        "relief-300",
        0.1,
        WAIT_P99.atMost(1800),
        CALM_WAIT_P50.atMost(350),
        CALM_WAIT_P99.atMost(800),
        SPLIT_P99.atMost(2500),
        HEAL_P99.atMost(3000));
  }

  @Test
  void cascade() throws Throwable {
    run("cascade", 0.25, WAIT_P99.atMost(5000));
  }

  @Test
  void mergeStorm() throws Throwable {
    run("merge-storm", 1, SPLIT_MAX.atMost(4000), HEAL_MAX.atMost(5000), DROPPED_PERCENT.atMost(2));
  }

  @Test
  void rootRestarts() throws Throwable {
    run("root-restarts", 1, EVICTIONS.atMost(0));
  }

  @Test
  void aRekeyOf300() throws Throwable {
    run(
        "rekey-300",
        0.2,
        SPLIT_MAX.atMost(500),
        DH_MAX.atMost(32),
        SIGNATURE_CHECKS_MAX.atMost(16));
  }

  @Test
  void sixteenTimesTheMembersAtMostDoubleTheCostOfARekey() throws Throwable {
    Report.Rekey few = run("rekey-75", 0.2).rekey();
    Report.Rekey many = run("rekey-1200", 0.2).rekey();

    assertThat(many.dhMean()).isLessThanOrEqualTo(2 * few.dhMean());
    assertThat(many.dhMax()).isLessThanOrEqualTo(2 * few.dhMax());
    assertThat(many.packetsMean()).isLessThanOrEqualTo(2 * few.packetsMean());
  }

  @Test
  void quietRadio() throws Throwable {
    run("quiet-radio", 1, UPLINK_KBIT_S.atMost(50));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "first-split",
        "satellite",
        "rough-links",
        "starved-relief",
        "thin-uplinks",
        "narrow-radio"
      })
  void keepsEveryPromise(String scenario) throws Throwable {
    run(scenario, 1);
  }

  /** Also demands what every scenario must show. */
  private static Report run(String scenario, double load, Bar... bars) throws Throwable {
    return OpenBugs.check(scenario, load, THREADS, bars);
  }
}
