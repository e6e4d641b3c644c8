package harrow.store;

import harrow.store.kept.Spans;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses which of a feed's expired numbers a reply names (H9). */
record ExpiryWord(Feed feed, PostStorage rows) {
  /** An asker that has no cause to doubt its own count is told only so many ranges that it had. */
  private static final int LATEST_RANGES = 32;

  /**
   * Each fits one part of the reply.
   *
   * @param coming the numbers of which the reply gives those that are held, from the lowest on
   */
  List<Spans> partsFor(@Nullable Holding theirs, Spans coming) {
    boolean wantsAll = theirs == null || theirs.dormant();
    Spans unwanted = theirs == null ? new Spans() : theirs.unwanted().copy();
    unwanted.add(1, theirs == null || wantsAll ? 0 : theirs.expiredSeq());
    Spans lacking = forgottenBesides(unwanted);
    lacking.addAll(feed.gone);
    lacking.removeAll(unwanted);
    Spans held = coming.copy();
    held.removeAll(lacking);
    if (lacking.ranges() > Spans.MAX_SPANS && !held.isEmpty()) {
      // No reply has room for more signed messages than these two have ranges.
      Spans first = lacking.upFrom(held.nextPresent(0) - 1, Spans.MAX_SPANS);
      return List.of(first, lacking.upFrom(first.last() + 1, Spans.MAX_SPANS));
    }
    Spans told = lacking.highest(Spans.MAX_SPANS);
    int room = Spans.MAX_SPANS - told.ranges();
    told.addAll(feed.gone.highest(wantsAll ? room : Math.min(room, LATEST_RANGES)));
    return List.of(told);
  }

  /** A message without a key that has been here and is not held has expired. */
  private Spans forgottenBesides(Spans unwanted) {
    if (feed.replaced.canBeAny() || feed.gone.ranges() < LATEST_RANGES) {
      return new Spans();
    }
    Spans numbers = feed.had.copy();
    numbers.remove(feed.gone.nextPresent(0), Spans.MAX_SEQ);
    numbers.removeAll(unwanted);
    if (!numbers.isEmpty()) {
      numbers.removeAll(rows.numbersIn(feed.key()));
    }
    return numbers;
  }
}
