package harrow.lab.scenario;

/**
 * What a new JVM costs its machine's core: the {@code jvm_} keys of {@code [machines]}.
 *
 * @param startUs processor time until the node listens
 * @param compileUs what its compiler then takes, beside the node
 * @param firstMessageUs what the compiler takes again when the first message comes
 * @param coldFactor how many times dearer the node's first packets are
 * @param coldUs what they cost in all, beyond what they would cost a warm node
 */
public record Warming(
    long startUs, long compileUs, long firstMessageUs, double coldFactor, long coldUs) {
  public static final Warming NONE = new Warming(0, 0, 0, 1, 0);

  /** The same on a machine that takes so many times as long. */
  public Warming times(double slowness) {
    return new Warming(
        Math.round(startUs * slowness),
        Math.round(compileUs * slowness),
        Math.round(firstMessageUs * slowness),
        coldFactor,
        Math.round(coldUs * slowness));
  }
}
