package harrow.store;

import harrow.store.kept.Spans;
import org.jspecify.annotations.Nullable;

/**
 * What a reply says of a feed's messages that have ended (H9). It names all that the asker lacks,
 * up to the number at which they no longer fit. The reply then goes no further in that feed.
 */
record EndedWord(Spans replaced, Spans expired, long lastSeq) {

  /** An asker that has no cause to doubt its own count is told only so many ranges that it had. */
  private static final int LATEST_RANGES = 32;

  static EndedWord of(Feed feed, PostStorage rows, @Nullable Holding theirs) {
    boolean wantsAll = theirs == null || theirs.dormant();
    Spans unwanted = theirs == null ? new Spans() : theirs.unwanted().copy();
    Spans replaced = feed.replaced.besides(unwanted, rows);
    unwanted.add(1, theirs == null || wantsAll ? 0 : theirs.expiredSeq());
    Spans expired = forgottenBesides(feed, rows, unwanted);
    expired.addAll(feed.gone);
    expired.removeAll(unwanted);
    long lastSeq = Math.min(lastToFit(replaced), lastToFit(expired));
    replaced.remove(lastSeq + 1, Spans.MAX_SEQ);
    expired.remove(lastSeq + 1, Spans.MAX_SEQ);

    // A holder that was switched off may still have some of those that it has not asked for.
    if (theirs != null && wantsAll) {
      replaced.addAll(feed.replaced.besides(new Spans(), rows).highest(roomBeside(replaced)));
    }
    int room = roomBeside(expired);
    expired.addAll(feed.gone.highest(wantsAll ? room : Math.min(room, LATEST_RANGES)));
    return new EndedWord(replaced, expired, lastSeq);
  }

  /** For one that is no recipient, and so is told nothing of single messages. */
  static EndedWord ofWhole(Feed feed) {
    Spans replaced = new Spans();
    replaced.add(1, feed.isAllReplaced() ? feed.extent.lastSeq : 0);
    return new EndedWord(replaced, new Spans(), Spans.MAX_SEQ);
  }

  private static long lastToFit(Spans numbers) {
    return roomBeside(numbers) < 0 ? numbers.upFrom(1, Spans.MAX_SPANS).last() : Spans.MAX_SEQ;
  }

  private static int roomBeside(Spans numbers) {
    return Spans.MAX_SPANS - numbers.ranges();
  }

  /** A message that has been here and is not held has expired, unless it was replaced. */
  private static Spans forgottenBesides(Feed feed, PostStorage rows, Spans unwanted) {
    if (feed.gone.ranges() < LATEST_RANGES) {
      return new Spans();
    }
    Spans numbers = feed.had.copy();
    if (feed.replaced.canBeAny()) {
      numbers.removeAll(feed.replaced.unexpired());
      numbers.removeAll(feed.gone);
    } else {
      numbers.remove(feed.gone.nextPresent(0), Spans.MAX_SEQ);
    }
    numbers.removeAll(unwanted);
    if (!numbers.isEmpty()) {
      numbers.removeAll(rows.numbersIn(feed.key()));
    }
    return numbers;
  }
}
