package harrow.node;

/** Time since the node started. Setting the wall clock does not move it. */
final class Clock {
  private final long originNs = System.nanoTime();

  long nowUs() {
    return (System.nanoTime() - originNs) / 1000;
  }
}
