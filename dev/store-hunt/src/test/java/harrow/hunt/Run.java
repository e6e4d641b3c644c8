package harrow.hunt;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.network.Safety;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Plays a plan: it hurts, heals the nodes and the network, and demands progress. Then it heals the
 * disks and brings all programs back, and demands the rest.
 */
final class Run {
  /** What a run has shown. */
  record Verdict(History history, List<Finding> findings) {
    List<Finding.Rule> rules() {
      return findings.stream().map(Finding::rule).distinct().sorted().toList();
    }
  }

  /**
   * The waits between audits. They add up to the five minutes in which a node tries its disk again,
   * and two more.
   */
  private static final List<Integer> WAITS_S = List.of(45, 75, 300);

  /** Under a strain audits are this far apart, and go on for as long as debts are being paid. */
  private static final long AUDIT_GAP_US = UntoldJudge.PATIENCE_US / 4;

  /** The simulated disks sync often, which costs nothing in memory. */
  private static final Path MEMORY = Path.of("/dev/shm");

  private final World world;
  private final Map<String, Machine> machines = new LinkedHashMap<>();

  private Run(World world) {
    this.world = world;
    world.plan.roles().forEach(role -> machines.put(role.name(), new Machine(world, role)));
  }

  static Verdict of(Plan plan) {
    try {
      Path parent =
          Files.isWritable(MEMORY) ? MEMORY : Path.of(System.getProperty("java.io.tmpdir"));
      World world = new World(plan, Files.createTempDirectory(parent, "store-hunt"));
      List<Finding> findings = new Run(world).playAndClear();
      Files.delete(world.directory);
      return new Verdict(world.history, findings);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Finding> playAndClear() {
    try {
      return play();
    } catch (RuntimeException | Safety.Violation e) {
      StringWriter trace = new StringWriter();
      e.printStackTrace(new PrintWriter(trace));
      return List.of(Finding.Rule.CRASHED.of("at %d µs: %s", world.nowUs(), trace));
    } finally {
      for (Machine machine : machines.values()) {
        machine.kill();
        machine.disk.removeStore();
      }
    }
  }

  private List<Finding> play() {
    Workload workload = new Workload(world, machines);
    Faults faults = new Faults(world, machines.values());
    world.plan.strain().begin(world, machines);
    long endUs = Plan.START_US;
    for (Machine machine : machines.values()) {
      world.network.at(machine.role.arrivesUs(), () -> arrive(machine));
      endUs = Math.max(endUs, machine.role.arrivesUs());
    }
    for (Plan.Step step : world.plan.steps()) {
      Machine machine = machines.get(step.device());
      var dice = new SplittableRandom(step.dice());
      world.network.at(
          step.atUs(),
          step.act().isFault()
              ? () -> faults.take(step, machine, dice)
              : () -> workload.take(step.act(), machine, dice));
      endUs = Math.max(endUs, step.atUs());
    }
    world.network.run(endUs + 5 * SECOND);
    faults.mendNodes();
    List<Finding> findings = settle();
    return findings.isEmpty() && faults.mendTheRest() ? settle() : findings;
  }

  private void arrive(Machine machine) {
    if (world.nowUs() >= Plan.START_US
        && machines.values().stream().anyMatch(each -> each.clockErrorUs != 0)) {
      machine.note(Fact.Change.CLOCK_UPSET);
    }
    if (machine.role.visits()) {
      machine.note(Fact.Change.VISITS);
    }
    machine.start();
  }

  private List<Finding> settle() {
    return world.plan.strain().equals(Strain.NONE) ? settleAtRest() : settleUnderStrain();
  }

  private List<Finding> settleAtRest() {
    List<Finding> findings = List.of();
    for (int waitS : WAITS_S) {
      findings = auditAfter(waitS * SECOND);
      if (debts(findings) == 0) {
        break;
      }
    }
    return findings;
  }

  private List<Finding> settleUnderStrain() {
    long patienceUs = WAITS_S.stream().mapToLong(waitS -> waitS * SECOND).sum();
    long endUs = world.nowUs() + patienceUs;
    List<Finding> findings = auditAfter(AUDIT_GAP_US);
    for (long least = debts(findings); debts(findings) > 0 && world.nowUs() < endUs; ) {
      findings = auditAfter(AUDIT_GAP_US);
      if (debts(findings) < least) {
        least = debts(findings);
        endUs = world.nowUs() + patienceUs;
      }
    }
    return findings;
  }

  private List<Finding> auditAfter(long waitUs) {
    world.network.run(waitUs);
    machines.values().forEach(Auditor::visit);
    world.network.run(SECOND);
    return Judge.of(world.history);
  }

  private static long debts(List<Finding> findings) {
    return findings.stream().filter(finding -> finding.rule().isDebt()).count();
  }
}
