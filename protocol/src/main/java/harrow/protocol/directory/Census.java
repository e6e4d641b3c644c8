package harrow.protocol.directory;

import harrow.protocol.link.Link;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the network's nodes along the backbone (D5): subtrees are summed on the way up, and the
 * root's sum comes down with its pulse.
 */
final class Census {
  /**
   * A subtree that moves is counted twice for a moment, so a rise is believed over a few pulses.
   */
  private static final double RISE = 1 / 4.0;

  /** A network that has split will be whole again, so a fall is believed only over minutes. */
  private static final double FALL = 1 / 200.0;

  private final Map<Link, Integer> below = new HashMap<>();
  private int reported;
  private int total = 1;
  private double believed;

  void count(Link child, int nodes) {
    below.put(child, nodes);
  }

  void forget(Link child) {
    below.remove(child);
  }

  /** Under a new root, every child will report afresh. */
  void restart() {
    below.clear();
  }

  int subtree() {
    long nodes = 1;
    for (int each : below.values()) {
      nodes += each;
    }
    return (int) Math.min(nodes, Integer.MAX_VALUE);
  }

  /** Whether the subtree is not what it was when last reported. */
  boolean hasNews() {
    return subtree() != reported;
  }

  int report() {
    reported = subtree();
    return reported;
  }

  /** A pulse has brought the root's sum. Returns the size to reckon with. */
  int pulse(int nodes) {
    total = nodes;
    believed += (nodes - believed) * (nodes > believed ? RISE : FALL);
    return (int) believed;
  }

  int total() {
    return total;
  }
}
