package harrow.bridge;

/**
 * Names a retained value, and orders it among its author's.
 *
 * @param author the bridge that published it, or else the view that delivered it
 * @param count that bridge's clock in microseconds, or else the number in that view
 */
record Stamp(String author, long count) {
  /** Throws an {@link IllegalArgumentException} unless it is {@code AUTHOR/COUNT}. */
  static Stamp parse(String text) {
    int slash = text.lastIndexOf('/');
    if (slash < 1) {
      throw new IllegalArgumentException("not a stamp: " + text);
    }
    return new Stamp(text.substring(0, slash), Long.parseLong(text.substring(slash + 1)));
  }

  /** Whether this is the other, or a later one of the same author. */
  boolean covers(Stamp other) {
    return author.equals(other.author) && count >= other.count;
  }

  /** When its bridge made it, on that bridge's clock. */
  long madeMs() {
    return count / 1000;
  }

  @Override
  public String toString() {
    return author + "/" + count;
  }
}
