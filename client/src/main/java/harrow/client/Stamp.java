package harrow.client;

import java.time.Instant;
import java.util.HexFormat;

/** A value's place among all values of its key. The highest stamp wins at every node. */
public record Stamp(String text) implements Comparable<Stamp> {
  /**
   * It is below every stamp that is made after that time, by the clock of the node that makes it.
   */
  public static Stamp at(Instant time) {
    return new Stamp(HexFormat.of().toHexDigits(1000 * Math.max(0, time.toEpochMilli())));
  }

  @Override
  public int compareTo(Stamp other) {
    return text.compareTo(other.text);
  }

  /** Returns whether this stamp beats the other. */
  public boolean isAfter(Stamp other) {
    return compareTo(other) > 0;
  }
}
