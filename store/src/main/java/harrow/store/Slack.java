package harrow.store;

import harrow.protocol.wire.Reader;

/** What the asker knows, while it reads a reply, of how old its contents can be at most (X3). */
final class Slack {
  private long askedUs;
  private long steps;
  private long firstPieceUs;
  private long queuedUs;

  /** The reply is written after this, so that bounds its time on the way too. */
  void onAsk(long nowUs) {
    askedUs = nowUs;
    steps = 0;
    firstPieceUs = Long.MAX_VALUE;
  }

  /** A piece of the reply has reached this node. */
  void onPiece(long cameUs) {
    firstPieceUs = Math.min(firstPieceUs, cameUs);
    queuedUs = cameUs - firstPieceUs;
  }

  /** By how much the last piece is surely older than it says: all was written before the first. */
  long queuedUs() {
    return queuedUs;
  }

  /** Takes a {@link Reply#SLACK}. */
  void read(Reader in) {
    steps = in.upTo(Integer.MAX_VALUE);
  }

  /** The {@link Freshness} of what is offered with so long left. */
  long freshUntilUs(long leftUs) {
    return steps == 0
        ? Freshness.UNKNOWN
        : Freshness.until(askedUs, leftUs - steps * Reply.LIFE_STEP_US);
  }
}
