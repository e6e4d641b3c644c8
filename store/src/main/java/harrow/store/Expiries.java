package harrow.store;

import harrow.store.kept.Spans;

/** Works out which of a feed's messages a reader goes without because they have expired (H12). */
record Expiries(Posts posts, Feed feed) {
  /** Beyond so many, it is quicker to list all that is held of a feed. */
  private static final int MAX_LOOKUPS = 256;

  /** Whether {@link #besides} has any. It mostly reads only one row. */
  boolean anyBesides(Spans read) {
    Spans open = open(read);
    long seq = open.nextPresent(0);
    for (int left = MAX_LOOKUPS; seq <= open.last() && isToBeTold(seq); left--) {
      if (left == 0) {
        return !besides(read).isEmpty();
      }
      seq = open.contains(seq + 1) ? seq + 1 : open.nextPresent(seq + 1);
    }
    return seq <= open.last();
  }

  /** Those that a reader with these numbers has lost. */
  Spans besides(Spans read) {
    Spans held = posts.rows.numbersIn(feed.key());
    posts.rows.dueBy(
        posts.records.nowUs(),
        row -> {
          if (row.feed() == feed.key()) {
            held.remove(row.seq());
          }
          return true;
        });
    Spans lost = open(read);
    lost.removeAll(held);
    return lost;
  }

  /** Those numbers, and all others for which no reader will ever need a gap. */
  Spans settledWith(Spans read) {
    Spans numbers =
        feed.replaced.canBeAny() ? feed.replaced.besides(read, posts.rows) : new Spans();
    numbers.addAll(read);
    numbers.addAll(feed.repeats);
    return numbers;
  }

  /** Each of these has either expired, or is still to be told. */
  private Spans open(Spans read) {
    long lastSeq = Math.max(feed.expiredSeq, feed.replaced.canBeAny() ? feed.had.last() : 0);
    Spans numbers = new Spans();
    numbers.add(feed.extent.ownFromSeq, lastSeq);
    numbers.removeAll(settledWith(read));
    // Those that are lacking without proof of their expiry have gaps of their own.
    numbers.removeAll(posts.gaps.lacking(feed, 1, lastSeq));
    return numbers;
  }

  private boolean isToBeTold(long seq) {
    return posts.find(feed, seq) instanceof HeldPost held
        && (held.row().dueUs() > posts.records.nowUs()
            || held.row().arrival() == PostStorage.WAITING);
  }
}
