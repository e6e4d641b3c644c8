package harrow.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.record.Recording;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import harrow.lab.scenario.Warming;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The costs of a new JVM, as journal/cold-jvms.md measured them, in simulated time. */
class ColdJvmTest {
  private static final String COLD =
      "jvm_start_ms = 1100, jvm_compile_ms = 1200, jvm_first_message_ms = 80,"
          + " jvm_cold_factor = 3, jvm_cold_ms = 300,";

  private static final Warming MEASURED = new Warming(1_100_000, 1_200_000, 80_000, 3, 300_000);

  @Test
  void jvmsThatShareACoreWaitForEachOther() {
    assertThat(run(1, "").zeroUs()).isLessThan(MEASURED.startUs());
    assertThat(run(1, COLD).zeroUs()).isBetween(MEASURED.startUs(), 4 * MEASURED.startUs());
    assertThat(run(4, COLD).zeroUs()).isGreaterThan(4 * MEASURED.startUs());
  }

  @Test
  void aRestartedMachineIsColdAgainAndStillHealsInTime() {
    Recording run = run(4, COLD + "lead_s = 15,");
    long restartUs = run.chronicle().steps().getLast().atUs();

    assertThat(run.seats().get(0))
        .filteredOn(seat -> seat.memberships().size() == 2)
        .hasSize(4)
        .allMatch(
            seat -> seat.memberships().getLast().joinedUs() >= restartUs + 4 * MEASURED.startUs());
  }

  @Test
  void aCompilerGetsItsShareOfAFullCoreAndAllOfAnIdleOne() {
    Core core = new Core();
    Jvm cold = new Jvm(MEASURED);
    core.host(cold);
    core.host(new Jvm(MEASURED));
    cold.start();
    long allUs = cold.leftUs();

    core.spend(200_000);
    assertThat(core.freeUs()).isEqualTo(300_000);
    core.reach(1_300_000);
    assertThat(cold.leftUs()).isEqualTo(allUs - 1_100_000);
  }

  @Test
  void onlyTheFirstPacketsAndTheFirstMessageCostMore() {
    Jvm jvm = new Jvm(MEASURED);
    jvm.start();
    jvm.run(Long.MAX_VALUE);
    jvm.deliver();
    jvm.deliver();

    assertThat(jvm.leftUs()).isEqualTo(MEASURED.firstMessageUs());
    assertThat(Stream.of(1, 2, 3).map(_ -> jvm.charge(100_000)))
        .containsExactly(300_000L, 200_000L, 100_000L);
  }

  @Test
  void aMachineChargesItsCoreForColdPackets() {
    Machine machine =
        new Machine(plan(1, "jvm_cold_factor = 3, jvm_cold_ms = 300,"), 0, new Core());
    machine.started(0);

    machine.handled(0, 1000);
    assertThat(machine.freeUs(0)).isEqualTo(200_000 + 300_000);
    machine.handled(1_000_000, 1000);
    assertThat(machine.freeUs(0)).isEqualTo(1_000_000 + 200_000);
  }

  @Test
  void aMachinesFirstDeliverySetsItsCompilerGoing() {
    Core core = new Core();
    Machine machine = new Machine(plan(1, "jvm_first_message_ms = 80,"), 0, core);
    machine.started(0);
    assertThat(core.cold()).isZero();

    machine.delivered(1_000_000);
    core.reach(1_079_000);
    assertThat(core.cold()).isOne();
    core.reach(1_080_000);
    assertThat(core.cold()).isZero();
  }

  /** Also demands that every promise was kept. */
  private static Recording run(int nodesEach, String keys) {
    Simulation.Run run = Simulation.run(plan(nodesEach, keys), Rig.ENGINE);
    Report report = run.judge().report();
    assertThat(report.detail().violations()).isEmpty();
    assertThat(report.messages().missed()).isZero();
    assertThat(report.healMs().judged()).isPositive();
    return run.recording();
  }

  private static Plan plan(int nodesEach, String keys) {
    String scenario =
        """
        name = "cold"
        seed = 1
        duration_s = 22
        site = [{name = "hq", nodes = 4}, {name = "valley", nodes = 4}]
        link = [{between = ["*", "*"], rtt_ms = 60}]
        machines = {nodes = %d, %s packet_ms = 0.2}
        group = [{name = "ops", count = 15, size = 8, from = "*"}]
        traffic = [{groups = "*", per_s = 100, bytes = 64}]
        event = [{at_s = 1, do = "crash", nodes = "valley.*", for_s = 6}]
        """;
    return Plan.of(ScenarioParser.parse(scenario.formatted(nodesEach, keys)), 1);
  }
}
