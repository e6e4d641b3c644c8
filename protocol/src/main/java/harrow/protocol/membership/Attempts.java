package harrow.protocol.membership;

import java.util.ArrayDeque;

/**
 * The roll calls that a member has taken. One can come again by a slower branch, and a second
 * answer would put a second leaf in.
 */
final class Attempts {
  private final int most;
  private final ArrayDeque<Long> taken = new ArrayDeque<>(0);

  /** Beyond that many, the oldest is forgotten. */
  Attempts(int most) {
    this.most = most;
  }

  void add(long attempt) {
    taken.add(attempt);
    if (taken.size() > most) {
      taken.remove();
    }
  }

  boolean contains(long attempt) {
    return taken.contains(attempt);
  }

  void clear() {
    taken.clear();
  }
}
