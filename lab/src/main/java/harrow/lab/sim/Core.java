package harrow.lab.sim;

import java.util.ArrayList;
import java.util.List;

/**
 * The one processor that a machine's nodes take turns on. As under Linux, each cold {@link Jvm}
 * gets as much of a full core as each node does, and they divide whatever the nodes leave idle.
 */
final class Core {
  private final List<Jvm> jvms = new ArrayList<>();
  private long busyUntilUs;

  void host(Jvm jvm) {
    jvms.add(jvm);
  }

  long freeUs() {
    return busyUntilUs;
  }

  /** Accounts for the time until now. It must come before a JVM is read or changed. */
  void reach(long nowUs) {
    long idleUs = nowUs - busyUntilUs;
    for (int cold = cold(); cold > 0 && idleUs >= cold; cold = cold()) {
      idleUs -= giveEach(idleUs / cold);
    }
    busyUntilUs = Math.max(busyUntilUs, nowUs);
  }

  void spend(long workUs) {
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
    long usedUs = 0;
    for (Jvm jvm : jvms) {
      usedUs += jvm.run(us);
    }
    return usedUs;
  }
}
