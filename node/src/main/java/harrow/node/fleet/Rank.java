package harrow.node.fleet;

import harrow.store.Stamp;

/** The order of the instructions on one group of one device. */
public record Rank(long timeUs, String stamp) implements Comparable<Rank> {
  /** An instruction that has no time of its own has that of its stamp. */
  static Rank of(long timeUs, String stamp) {
    try {
      return new Rank(timeUs == 0 ? Stamp.parse(stamp).timeUs() : timeUs, stamp);
    } catch (IllegalArgumentException damaged) {
      return new Rank(0, stamp);
    }
  }

  @Override
  public int compareTo(Rank other) {
    return timeUs == other.timeUs
        ? stamp.compareTo(other.stamp)
        : Long.compare(timeUs, other.timeUs);
  }

  public boolean isAfter(Rank other) {
    return compareTo(other) > 0;
  }
}
