package harrow.store;

import harrow.store.kept.Post;

/**
 * The latest of an author's messages that have come one after another, and have had to wait (H6).
 * Each takes over the wait of the first. Otherwise a key that is replaced faster than its author
 * can answer would begin its wait anew for ever.
 */
final class Chain {
  private long previousUs;
  private long firstUs;
  private long lastUs;

  /** Takes one that has to wait, and whether it may follow messages that its author has lost. */
  void add(Post post, boolean mayFollowLost) {
    if (post.timeUs() <= lastUs) {
      return;
    }
    if (mayFollowLost || lastUs == 0 || post.previousUs() != lastUs) {
      firstUs = post.timeUs();
      previousUs = mayFollowLost ? firstUs : post.previousUs();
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

  private boolean includes(Post post) {
    return firstUs <= post.timeUs() && post.timeUs() <= lastUs;
  }
}
