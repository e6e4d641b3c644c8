package harrow.lab.sim;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.CoreCosts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * The one processor that a machine's nodes take turns on. As under Linux, each cold {@link Jvm}
 * gets as much of a full core as each node does, and they divide whatever the nodes leave idle.
 */
final class Core {
  /** How many times as long as a middling machine this one takes for any work. */
  final double slowness;

  private final List<Jvm> jvms = new ArrayList<>();
  private final Spells background;
  private long busyUntilUs;
  private long zeroUs;
  private long usedUs;
  private long usedAtZeroUs;

  /** One of middling speed, with no other programs. */
  Core() {
    this(1, new Spells(new SplittableRandom(0), 0, 0));
  }

  private Core(double slowness, Spells background) {
    this.slowness = slowness;
    this.background = background;
  }

  static Core of(Plan plan, int machine, boolean slowest) {
    Optional<CoreCosts> costs = plan.scenario().hazards().core();
    SplittableRandom dice = plan.dice().stream("core", machine);
    double place = dice.nextDouble();
    double slowness =
        StrictMath.pow(costs.map(CoreCosts::speedSpread).orElse(1.0), (slowest ? 1 : place) - 0.5);
    long turnUs = costs.map(CoreCosts::backgroundUs).orElse(0L);
    double percent = costs.map(CoreCosts::backgroundPercent).orElse(0.0);
    long gapUs = percent == 0 ? 0 : Math.round(turnUs * (100 - percent) / percent);
    return new Core(slowness, new Spells(dice, gapUs, 2 * turnUs));
  }

  void begin(long nowUs) {
    zeroUs = nowUs;
    usedAtZeroUs = usedUs;
  }

  /** Since time 0. */
  double busyPercent(long nowUs) {
    return Math.min(100, 100.0 * (usedUs - usedAtZeroUs) / Math.max(1, nowUs - zeroUs));
  }

  /** By anybody, since the simulation began. */
  long usedUs() {
    return usedUs;
  }

  void host(Jvm jvm) {
    jvms.add(jvm);
  }

  long freeUs() {
    return busyUntilUs;
  }

  /** Accounts for the time until now. It must come before a JVM is read or changed. */
  void reach(long nowUs) {
    runBackground(nowUs);
    idleUntil(nowUs);
  }

  /** Other programs queue for the core as nodes do. */
  void runBackground(long nowUs) {
    while (background.startsBy(nowUs)) {
      idleUntil(background.startUs());
      long turnUs = background.take();
      busyUntilUs += turnUs;
      usedUs += turnUs;
    }
  }

  private void idleUntil(long nowUs) {
    long idleUs = nowUs - busyUntilUs;
    for (int cold = cold(); cold > 0 && idleUs >= cold; cold = cold()) {
      idleUs -= giveEach(idleUs / cold);
    }
    busyUntilUs = Math.max(busyUntilUs, nowUs);
  }

  void spend(long workUs) {
    usedUs += workUs;
    busyUntilUs += workUs + giveEach(workUs / jvms.size());
  }

  /** How many JVMs want the core. */
  int cold() {
    int cold = 0;
    for (Jvm jvm : jvms) {
      cold += jvm.leftUs() > 0 ? 1 : 0;
    }
    return cold;
  }

  private long giveEach(long us) {
    long givenUs = 0;
    for (Jvm jvm : jvms) {
      givenUs += jvm.run(us);
    }
    usedUs += givenUs;
    return givenUs;
  }
}
