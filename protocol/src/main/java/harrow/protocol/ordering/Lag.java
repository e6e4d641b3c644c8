package harrow.protocol.ordering;

import harrow.protocol.link.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Where a view's messages are waiting, as one member sees it (O18).
 *
 * @param undelivered the entries that it holds and has not delivered
 * @param slowest the child that has acknowledged least, if there is any child
 * @param below the entries that it holds and that child has not acknowledged
 * @param unnumbered whether messages wait here for a number
 */
public record Lag(
    long undelivered,
    @Nullable Channel slowest,
    long below,
    boolean unnumbered,
    boolean uplinkFull) {
  static Lag of(
      long held, long delivered, Followers followers, boolean unnumbered, boolean uplinkFull) {
    Channel slowest = null;
    long below = 0;
    for (Follower follower : followers.all()) {
      if (held - follower.acknowledged() >= below) {
        slowest = follower.link;
        below = held - follower.acknowledged();
      }
    }
    return new Lag(held - delivered, slowest, below, unnumbered, uplinkFull);
  }

  /** The entries that it holds and somebody in its subtree lacks. */
  public long entries() {
    return Math.max(undelivered, below);
  }
}
