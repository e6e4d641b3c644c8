package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Digest;
import harrow.store.kept.Spans;

/**
 * What an asker says of one feed (H4).
 *
 * @param unwanted the numbers that it has had, and any that it leaves to its other asks
 * @param lastSeq the last number that it has heard of
 * @param dormant whether it wants to hear of the feed even if it lacks nothing
 * @param fingerprint that of the whole feed, if more windows may follow
 */
record Holding(
    Digest feed, Spans unwanted, long lastSeq, long expiredSeq, boolean dormant, long fingerprint) {
  /** Two more ranges leave out what lies before and after a window. */
  private static final int WINDOW_RANGES = Spans.MAX_SPANS - 2;

  /** Whether it takes more than one ask to say what this node has had of the feed. */
  static boolean needsWindows(Feed feed) {
    return feed.had.ranges() > WINDOW_RANGES;
  }

  /** Asks for as many of the numbers from that one on as one ask can describe. */
  static Holding of(Feed feed, long fromSeq, long nowUs) {
    Spans unwanted = feed.had.upFrom(fromSeq, WINDOW_RANGES);
    if (!unwanted.isEmpty() && unwanted.last() < feed.had.last()) {
      unwanted.add(unwanted.last(), Spans.MAX_SEQ);
    }
    unwanted.add(1, fromSeq - 1);
    return new Holding(
        feed.id,
        unwanted,
        feed.extent.lastSeq,
        feed.expiredSeq,
        feed.isDormant(nowUs) || feed.mayBeStale || feed.awaitsWord(),
        needsWindows(feed) ? feed.fingerprint(true) : 0);
  }

  /** Where the next window begins, or 0 if this is the last. */
  long nextSeq() {
    return unwanted.ranges() >= WINDOW_RANGES && unwanted.last() == Spans.MAX_SEQ
        ? unwanted.highest(1).nextPresent(0)
        : 0;
  }

  /** Whether a neighbour that holds those feeds would have nothing for any later window. */
  boolean needsNoMoreOf(Feeds feeds) {
    return !(feeds.find(feed) instanceof Feed held)
        || (!dormant && !held.replaced.areInDoubt() && held.fingerprint(true) == fingerprint);
  }

  void write(Writer out) {
    feed.write(out);
    unwanted.write(out);
    out.number(lastSeq).number(expiredSeq).flag(dormant).flag(fingerprint != 0);
    if (fingerprint != 0) {
      out.id(fingerprint);
    }
  }

  static Holding read(Reader in) {
    return new Holding(
        Digest.read(in),
        Spans.read(in),
        in.upTo(Spans.MAX_SEQ),
        in.upTo(Spans.MAX_SEQ),
        in.flag(),
        in.flag() ? in.id() : 0);
  }
}
