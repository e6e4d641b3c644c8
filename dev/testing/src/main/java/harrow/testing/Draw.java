package harrow.testing;

/**
 * One sample of a simulated test's luck. A test fixes its scenario and its seed, and each draw
 * gives the nodes and the network other random numbers for it. Draw 0 is the seed as written.
 */
public final class Draw {
  private static final ThreadLocal<Draw> CURRENT = ThreadLocal.withInitial(() -> new Draw(0));

  /** Any large odd number would do: it keeps the draws of neighbouring seeds apart. */
  private static final long STRIDE = 0xd1342543de82ef95L;

  final int number;
  private long work;

  private Draw(int number) {
    this.number = number;
  }

  static Draw begin(int number) {
    CURRENT.set(new Draw(number));
    return current();
  }

  public static Draw current() {
    return CURRENT.get();
  }

  /** The seed to use in this draw for the one that the test gives. */
  public static long seed(long written) {
    Draw draw = current();
    draw.spend(1);
    return written + draw.number * STRIDE;
  }

  /**
   * Counts simulated work, in datagrams. It stands in for time when {@link Draws} decides how many
   * draws a test can afford, so that every machine runs the same ones.
   */
  public void spend(long datagrams) {
    work += datagrams;
  }

  /** Zero if the test has used no draw. */
  long work() {
    return work;
  }
}
