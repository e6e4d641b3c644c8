package harrow.hunt;

import static harrow.hunt.Plan.oneOf;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.hunt.Fact.Change;
import harrow.node.clients.Request;
import harrow.node.store.InlineStore.Fault;
import harrow.protocol.network.Computer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Carries out the steps that are faults, and ends them. */
final class Faults {
  /** What a fault holds until it ends. A later one on the same part takes its place. */
  private record Part(String kind, String device) {}

  private static final Set<String> LASTING = Set.of("disk", "programs");

  private final World world;
  private final Collection<Machine> machines;
  private final Map<Part, Runnable> cures = new LinkedHashMap<>();
  private final Map<Machine, Disk.Image> backups = new HashMap<>();
  private boolean over;

  Faults(World world, Collection<Machine> machines) {
    this.world = world;
    this.machines = machines;
  }

  void take(Plan.Step step, Machine machine, RandomGenerator dice) {
    if (!machine.isUp()) {
      return;
    }
    machine.note(new Fact.Remark(step.act().name()));
    Disk disk = machine.disk;
    switch (step.act()) {
      case DETACH -> {
        machine.programs.detach();
        until(step, "programs", machine.programs::attach);
      }
      case SPLIT -> split(step, machine, dice);
      case THIN_LINK -> {
        machine.computer.uplinkRate = oneOf(dice, 8_000, 32_000, 125_000);
        machine.computer.uplinkQueueUs = 500 * MS;
        until(step, "uplink", () -> machine.computer.uplinkRate = world.plan.strain().uplinkRate());
      }
      case FREEZE -> {
        machine.computer.freeze(true);
        until(step, "processor", () -> machine.computer.freeze(false));
      }
      case STOP -> whileStopped(step, machine, () -> {});
      case KILL -> kill(step, machine);
      case REBOOT -> {
        kill(step, machine);
        machine.forgetUptime();
        machine.note(Change.REBOOTED);
      }
      case SET_CLOCK -> {
        machine.clockErrorUs = Plan.clockErrorUs(dice);
        machine.note(Change.CLOCK_UPSET);
      }
      case REISSUE -> reissue(step, machine);
      case BACK_UP -> whileStopped(step, machine, () -> backups.put(machine, disk.image()));
      case OLD_DISK -> restore(step, machine, backups.getOrDefault(machine, Disk.Image.EMPTY));
      case EMPTY_DISK -> restore(step, machine, Disk.Image.EMPTY);
      case REMOVE_STORE -> machine.betweenJobs(() -> lose(machine, disk::removeStore));
      case DAMAGE_RECORD -> {
        String table = oneOf(dice, "posts", "posts", "records");
        whileStopped(
            step, machine, () -> lose(machine, () -> disk.damage(table, dice.nextInt(1 << 20))));
      }
      case FULL_DISK -> spoil(step, machine, Fault.FULL, Disk.USUAL_DELAY_US);
      case FAILING_SYNC -> spoil(step, machine, Fault.SYNC_FAILS, Disk.USUAL_DELAY_US);
      case SLOW_DISK ->
          spoil(step, machine, Fault.NONE, oneOf(dice, 30 * MS, 300 * MS, 2 * SECOND));
      case HUNG_DISK -> {
        spoil(step, machine, Fault.NONE, Plan.HOUR_US);
        machine.note(Change.DISK_HANGS);
      }
      default -> throw new IllegalArgumentException(step.act() + " is no fault");
    }
  }

  /** Ends every fault, except that failing disks and absent programs stay so for now. */
  void mendNodes() {
    over = true;
    List.copyOf(cures.keySet()).stream()
        .filter(it -> !LASTING.contains(it.kind))
        .forEach(this::cure);
  }

  /** Returns whether there was any. */
  boolean mendTheRest() {
    List<Part> failing = List.copyOf(cures.keySet());
    failing.forEach(this::cure);
    return !failing.isEmpty();
  }

  private void split(Plan.Step step, Machine machine, RandomGenerator dice) {
    Set<Computer> side = new HashSet<>();
    for (Machine each : machines) {
      if (dice.nextInt(3) == 0 || each.equals(machine)) {
        side.add(each.computer);
        each.note(new Fact.Remark("is on the far side"));
      }
    }
    world.network.block((from, to) -> side.contains(from) != side.contains(to));
    until(step.forUs(), new Part("network", ""), () -> world.network.block((_, _) -> false));
  }

  private void kill(Plan.Step step, Machine machine) {
    machine.kill();
    until(step, "node", machine::start);
  }

  private void reissue(Plan.Step step, Machine machine) {
    kill(step, machine);
    backups.remove(machine);
    lose(machine, () -> machine.disk.restore(Disk.Image.EMPTY));
    Request revoke = new Request.Revoke(machine.reissue());
    machines.stream()
        .filter(each -> each.programs.areAttached())
        .findFirst()
        .ifPresent(each -> {
          each.note(Change.ANNOUNCES);
          each.programs.sender.handle(revoke);
        });
  }

  private void whileStopped(Plan.Step step, Machine machine, Runnable work) {
    machine.stop(() -> {
      work.run();
      until(step, "node", machine::start);
    });
  }

  private void restore(Plan.Step step, Machine machine, Disk.Image image) {
    whileStopped(step, machine, () -> lose(machine, () -> machine.disk.restore(image)));
  }

  private void lose(Machine machine, Runnable loss) {
    loss.run();
    machine.note(Change.DATA_LOST);
    // The disk knew how far the group's clock is from this machine's.
    if (machines.stream().anyMatch(each -> each.clockErrorUs != 0)) {
      machine.note(Change.CLOCK_UPSET);
    }
  }

  private void spoil(Plan.Step step, Machine machine, Fault fault, long delayUs) {
    machine.note(Change.DISK_FAILS);
    machine.disk.fault = fault;
    machine.disk.delayUs = delayUs;
    until(
        step,
        "disk",
        () -> {
          machine.note(Change.DISK_WORKS);
          machine.disk.fault = Fault.NONE;
          machine.disk.delayUs = Disk.USUAL_DELAY_US;
        });
  }

  private void until(Plan.Step step, String kind, Runnable cure) {
    until(step.forUs(), new Part(kind, step.device()), cure);
  }

  private void until(long forUs, Part part, Runnable cure) {
    cures.put(part, cure);
    if (over) {
      world.after(0, () -> cure(part));
      return;
    }
    world.after(
        forUs,
        () -> {
          if (!over && cure.equals(cures.get(part))) {
            cure(part);
          }
        });
  }

  private void cure(Part part) {
    world.history.add(world.nowUs(), part.device, 0, new Fact.Remark(part.kind + " is back"));
    cures.remove(part).run();
  }
}
