package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

/**
 * How long a reply may stand still before its ask is made again (X6). Like TCP's retransmission
 * timeout it follows what has been measured, and doubles at each failure. Asking too soon throws
 * away the part that was on its way, so on a full link a long one would never arrive.
 */
final class Patience {
  /** Bulk can wait for seconds on a thin link. */
  private static final long LEAST_US = 10 * SECOND;

  /** All who wait for this neighbour wait so long again if an ask is lost. */
  private static final long LONGEST_US = 40 * SECOND;

  /** Files get little of a busy link, and hold nobody up. */
  private static final long LONGEST_FOR_FILES_US = 160 * SECOND;

  private static final int FOR_SILENCE = 4;

  /** A silence is forgotten over about so many pieces. */
  private static final int MEMORY_PIECES = 16;

  /** The longest recent wait for a piece that came. */
  private long silenceUs;

  private long heardUs;
  private int failures;
  private boolean isForFiles;

  /** Returns when the ask has failed, unless a piece comes. */
  long onAsk(long nowUs, boolean forFiles) {
    isForFiles = forFiles;
    heardUs = nowUs;
    return dueUs();
  }

  /** The same. */
  long onPiece(long nowUs) {
    silenceUs = Math.max(nowUs - heardUs, silenceUs - silenceUs / MEMORY_PIECES);
    heardUs = nowUs;
    return dueUs();
  }

  private long dueUs() {
    long usualUs = Math.max(LEAST_US, FOR_SILENCE * silenceUs);
    return heardUs + Math.min(usualUs << failures, isForFiles ? LONGEST_FOR_FILES_US : LONGEST_US);
  }

  void onFailure() {
    failures += (LEAST_US << failures) < LONGEST_FOR_FILES_US ? 1 : 0;
  }

  void onSuccess() {
    failures = 0;
  }

  boolean hasFailed() {
    return failures > 0;
  }
}
