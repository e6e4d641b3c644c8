package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.FeedHeader;
import harrow.store.kept.Spans;

/**
 * Which messages of a keyed feed were replaced. Those are no loss to a node that lacks them, and
 * any other may be (H9).
 */
final class Replaced {
  private final Feed feed;

  /** Those that have expired here. All else that this node had and does not hold was replaced. */
  private final Spans expired = new Spans();

  /** Those that were replaced by its neighbours' word, which alone removes no message. */
  private Spans excused = new Spans();

  Replaced(Feed feed) {
    this.feed = feed;
  }

  boolean canBeAny() {
    return feed.header.kind() == FeedHeader.Kind.KEYED;
  }

  /**
   * Overflow counts the lowest that were replaced as expired. That, and overflow in {@link #add},
   * can only cause a needless gap.
   */
  void onExpired(long seq) {
    if (canBeAny()) {
      expired.add(seq);
      if (expired.ranges() > Spans.MAX_SPANS) {
        expired.add(1, expired.highest(Spans.MAX_SPANS / 2).nextPresent(0));
      }
    }
  }

  /** Its feed had been forgotten, and with it which of its lowest numbers had expired. */
  void onRecalled() {
    expired.addAll(feed.gone);
    expired.add(1, feed.gone.isEmpty() ? 0 : feed.gone.nextPresent(0));
  }

  /** Those that were replaced and are not held, apart from some. */
  Spans besides(Spans unwanted, PostStorage rows) {
    if (!canBeAny()) {
      return new Spans();
    }
    Spans found = excused.copy();
    found.removeAll(feed.had);
    found.addAll(unexpired());
    found.removeAll(unwanted);
    if (!found.isEmpty()) {
      found.removeAll(rows.numbersIn(feed.key()));
    }
    return found;
  }

  /** Those that this node has had, and that were replaced unless they are held. */
  Spans unexpired() {
    Spans found = feed.had.copy();
    found.removeAll(expired);
    return found;
  }

  boolean isExcused(long seq) {
    return excused.contains(seq);
  }

  long lastExcused() {
    return excused.last();
  }

  /** Takes a neighbour's word, and returns whether it was news. */
  boolean add(Spans numbers) {
    long before = excused.size();
    excused.addAll(numbers);
    boolean isNews = excused.size() > before;
    excused = excused.highest(feed.maxRanges());
    return isNews;
  }

  /** An earlier build did not save it, and took all that is lacking for replaced. */
  private Spans presumed() {
    Spans lacking = new Spans();
    lacking.add(1, Math.max(feed.had.last(), Math.max(feed.extent.lastSeq, feed.expiredSeq)));
    lacking.removeAll(feed.had);
    return lacking;
  }

  void removeFrom(Spans lacking) {
    lacking.removeAll(excused);
  }

  /** The lowest number from that one on that this node has not had, and that may be a loss. */
  long firstLacking(long fromSeq) {
    long seq = feed.had.firstAbsent(fromSeq);
    while (excused.contains(seq)) {
      seq = feed.had.firstAbsent(excused.firstAbsent(seq));
    }
    return seq;
  }

  /** Whether a neighbour that holds the same messages may yet have something to tell. */
  boolean areInDoubt() {
    return canBeAny() && firstLacking(feed.firstUnmourned()) < feed.had.last();
  }

  void write(Writer out) {
    if (canBeAny()) {
      expired.write(out);
      excused.write(out);
    }
  }

  /** A note of an earlier build ends before it. */
  void read(Reader in) {
    if (canBeAny() && in.remaining() > 0) {
      expired.addAll(Spans.readAll(in));
      excused = Spans.readAll(in);
    } else if (canBeAny()) {
      expired.add(1, feed.expiredSeq);
      excused = presumed();
    }
  }
}
