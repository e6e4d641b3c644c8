package harrow.store;

import harrow.store.kept.Post;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest of an author's messages that have come one after another, and have had to wait (H6).
 * Each takes over the wait of the first. Otherwise a key that is replaced faster than its author
 * can answer would begin its wait anew for ever.
 */
final class Chain {
  /** Overflow forgets the oldest, whose predecessor may then go without a gap. */
  private static final int MAX_STARTS = 64;

  /** A keyed message that names a predecessor in another feed, which its replacement does not. */
  record Start(long feed, Post post) {}

  private final ArrayDeque<Start> starts = new ArrayDeque<>();
  private long previousUs;
  private long firstUs;
  private long lastUs;

  /** Takes one that has to wait. */
  void add(Feed feed, Post post) {
    boolean mayFollowLost = feed.mayFollowLost && post.seq() == 1;
    if (post.timeUs() <= lastUs) {
      return;
    }
    if (mayFollowLost || lastUs == 0 || post.previousUs() != lastUs) {
      firstUs = post.timeUs();
      previousUs = mayFollowLost ? firstUs : post.previousUs();
      if (feed.replaced.canBeAny() && post.lineage() != null && post.lineage().previous() != null) {
        starts.add(new Start(feed.key(), post));
      }
      if (starts.size() > MAX_STARTS) {
        starts.remove();
      }
    }
    lastUs = post.timeUs();
  }

  /** The time from which this node has had all of the author's messages up to that one. */
  long firstUs(Post post) {
    return includes(post) ? firstUs : post.timeUs();
  }

  /** The time of the message before those. */
  long previousUs(Post post) {
    return includes(post) ? previousUs : post.previousUs();
  }

  /** Takes those that began a chain before that message, and so have been told or replaced. */
  List<Start> takeStartsBefore(Post post) {
    List<Start> taken = new ArrayList<>();
    while (!starts.isEmpty() && starts.element().post.timeUs() < post.timeUs()) {
      taken.add(starts.remove());
    }
    return taken;
  }

  private boolean includes(Post post) {
    return firstUs <= post.timeUs() && post.timeUs() <= lastUs;
  }
}
