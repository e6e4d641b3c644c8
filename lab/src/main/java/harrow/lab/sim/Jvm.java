package harrow.lab.sim;

import harrow.lab.scenario.Warming;

/**
 * The work that a node's process does on itself: starting, and then compiling. It is one thread
 * that takes all that the {@link Core} gives it, so it is counted in processor time, not by the
 * clock.
 */
final class Jvm {
  private final Warming costs;
  private long startingUs;
  private long compilingUs;
  private long surchargeUs;
  private boolean delivered;

  Jvm(Warming costs) {
    this.costs = costs;
  }

  void start() {
    startingUs = costs.startUs();
    compilingUs = costs.compileUs();
    surchargeUs = costs.coldUs();
    delivered = false;
  }

  void kill() {
    startingUs = 0;
    compilingUs = 0;
  }

  /** The path of a message stays cold until there is one, however long the node has idled. */
  void deliver() {
    if (!delivered) {
      delivered = true;
      compilingUs += costs.firstMessageUs();
    }
  }

  /** What it needs before the node can listen. */
  long startingUs() {
    return startingUs;
  }

  long leftUs() {
    return startingUs + compilingUs;
  }

  /** What the node pays now for work that would take a warm one this long. */
  long charge(long warmUs) {
    long extraUs = surchargeOn(warmUs);
    surchargeUs -= extraUs;
    return warmUs + extraUs;
  }

  long surchargeOn(long warmUs) {
    return Math.min(surchargeUs, Math.round(warmUs * (costs.coldFactor() - 1)));
  }

  /** Returns how much of the time it used. */
  long run(long us) {
    long usedUs = Math.min(us, leftUs());
    long onStartUs = Math.min(usedUs, startingUs);
    startingUs -= onStartUs;
    compilingUs -= usedUs - onStartUs;
    return usedUs;
  }
}
