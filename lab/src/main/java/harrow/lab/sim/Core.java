package harrow.lab.sim;

/** The one processor that a machine's nodes take turns on. */
final class Core {
  private long busyUntilUs;

  long freeUs() {
    return busyUntilUs;
  }

  void spend(long nowUs, long workUs) {
    busyUntilUs = Math.max(busyUntilUs, nowUs) + workUs;
  }
}
