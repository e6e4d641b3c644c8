package harrow.lab.record;

/** Sums and maxima over members and views. */
public record RekeyCost(
    long views, long dh, long packets, double dhMax, double checksMax, double packetsMax) {
  public static final RekeyCost NONE = new RekeyCost(0, 0, 0, 0, 0, 0);

  /** Counters are a node's, so views that one reading covers share its cost equally. */
  public static RekeyCost of(long views, long dh, long checks, long packets) {
    return new RekeyCost(
        views, dh, packets, (double) dh / views, (double) checks / views, (double) packets / views);
  }

  public RekeyCost plus(RekeyCost other) {
    return new RekeyCost(
        views + other.views,
        dh + other.dh,
        packets + other.packets,
        Math.max(dhMax, other.dhMax),
        Math.max(checksMax, other.checksMax),
        Math.max(packetsMax, other.packetsMax));
  }
}
