package harrow.crypto;

/**
 * Counts the costly operations of the code that it runs, so that a simulation can charge for them,
 * and answers them from a cache where it can. A real node never has one. It serves one thread at a
 * time.
 */
public final class CryptoMeter {
  /** What is counted. */
  public enum Operation {
    /** One X25519 multiplication, for a public key or for an agreement. */
    EXCHANGE,
    SIGNATURE,
    VERIFICATION,
    /** One SipHash tag, made or checked. */
    TAG
  }

  static final ScopedValue<CryptoMeter> CURRENT = ScopedValue.newInstance();

  /** Spares a real node the search for a binding, which would come with every hash and tag. */
  private static volatile boolean anyMade;

  private final CurveCache cache;
  private final long[] counts = new long[Operation.values().length];

  public CryptoMeter(CurveCache cache) {
    this.cache = cache;
    noteMade();
  }

  private static void noteMade() {
    anyMade = true;
  }

  static boolean isRunning() {
    return anyMade && CURRENT.isBound();
  }

  public void run(Runnable code) {
    ScopedValue.where(CURRENT, this).run(code);
  }

  /** How many have been asked for so far, whether or not the cache had the answer. */
  public long count(Operation operation) {
    return counts[index(operation)];
  }

  static void noteIfRunning(Operation operation) {
    if (isRunning()) {
      CURRENT.get().note(operation);
    }
  }

  /** Counts one operation, and returns the cache to ask for its result. */
  CurveCache note(Operation operation) {
    counts[index(operation)]++;
    return cache;
  }

  @SuppressWarnings("EnumOrdinal")
  private static int index(Operation operation) {
    return operation.ordinal();
  }
}
