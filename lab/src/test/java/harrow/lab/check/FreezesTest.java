package harrow.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.hosts.SharedChecking;
import harrow.lab.plan.Plan;
import harrow.lab.record.Recording;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import harrow.lab.schedule.Freeze;
import harrow.lab.sim.Rig;
import harrow.lab.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A machine that freezes has paused its nodes, and no others. */
class FreezesTest {
  private static final List<Freeze> OF_B = List.of(new Freeze(2, 1, 20_000_000, 22_000_000));

  @Test
  void itsNodesMayBeLeftOutMeanwhile() {
    Recording run =
        new Play().at(21).view("v2", 0, 1).at(23).view("v3", 0, 1, 2).at(40).recording();
    assertThat(report(run).passed()).isFalse();

    Report report = report(run.withFreezes(OF_B));
    assertThat(report.passed()).isTrue();
    assertThat(report.evictions()).isZero();
    assertThat(report.healMs().max()).isEqualTo(1000);
    assertThat(report.freezes()).containsExactly(new Report.Freeze("b.0", 1, 20, 2));
    assertThat(Play.report(run.withFreezes(OF_B), SharedChecking.judge(run, 3, OF_B)))
        .as("checked on many machines")
        .isEqualTo(report);
  }

  @Test
  void theyMustBeBackInTime() {
    Recording run =
        new Play().at(21).view("v2", 0, 1).at(33).view("v3", 0, 1, 2).at(40).recording();
    assertThat(report(run.withFreezes(OF_B)).detail().violations())
        .singleElement()
        .asString()
        .contains("10 s after \"undo freeze the machine of b.0\"");
  }

  @Test
  void whatIsScheduledDuringItOutlastsIt() {
    Play play = new Play("at_s = 21, do = 'crash', nodes = 'a.1'").at(23).view("v2", 0, 2).at(40);
    assertThat(report(play.recording().withFreezes(OF_B)).passed()).isTrue();
  }

  @Test
  void aSimulatedProcessorsLongStallsAreFreezes() {
    String scenario =
        """
        name = "stalls"
        seed = 1
        duration_s = 60
        site = [{name = "a", nodes = 4}]
        group = [{name = "g", size = 4, from = "*"}]
        machines = {nodes = 2, stall_every_s = 10, stall_ms = 1000}
        """;
    Plan plan = Plan.of(ScenarioParser.parse(scenario), 1);
    assertThat(Simulation.run(plan, Rig.ENGINE).judge().report().freezes())
        .isNotEmpty()
        .allMatch(freeze -> freeze.nodes() == 2 && freeze.forS() > 0.5);
  }

  private static Report report(Recording run) {
    return Play.report(run, new Checker(run).judgeAll());
  }
}
