package harrow.lab.sim;

import harrow.protocol.api.Processors;
import java.util.SplittableRandom;

/** What one run of a node can read of its machine, with the errors of a real node's readings. */
final class SimGauge {
  /** Linux counts a core's time in these steps. */
  private static final long TICK_US = 10_000;

  /** By how much one timing of a core may be out. */
  private static final double SPEED_ERROR = 0.1;

  private final Machine machine;
  private final boolean first;
  private final SplittableRandom dice;
  private long readUs = Long.MIN_VALUE;
  private long usedTicks;

  SimGauge(Machine machine, boolean first, SplittableRandom dice) {
    this.machine = machine;
    this.first = first;
    this.dice = dice;
  }

  Processors read(long nowUs) {
    long ticks = machine.core.usedUs() / TICK_US;
    double busy =
        readUs == Long.MIN_VALUE
            ? 0
            : (double) (ticks - usedTicks) * TICK_US / (nowUs - readUs + 1);
    readUs = nowUs;
    usedTicks = ticks;
    double speed = dice.nextDouble(1 - SPEED_ERROR, 1 + SPEED_ERROR) / machine.core.slowness;
    // A real id is a hash, which tells nothing by its order.
    return new Processors(
        new SplittableRandom(machine.index).nextInt(), first, 1, speed, Math.min(1, busy));
  }
}
