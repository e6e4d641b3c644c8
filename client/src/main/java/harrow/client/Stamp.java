package harrow.client;

/** A value's place among all values of its key. The highest stamp wins at every node. */
public record Stamp(String text) implements Comparable<Stamp> {
  @Override
  public int compareTo(Stamp other) {
    return text.compareTo(other.text);
  }

  /** Returns whether this stamp beats the other. */
  public boolean isAfter(Stamp other) {
    return compareTo(other) > 0;
  }
}
