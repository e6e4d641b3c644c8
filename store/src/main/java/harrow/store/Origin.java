package harrow.store;

/**
 * When a change was made, as far as its node knows, on any one clock (X2). One without a date was
 * made by the time that it was read.
 *
 * @param backlogMs since when its client's requests may have lain unread
 */
public record Origin(long client, long backlogMs, long earliestMs, long latestMs) {
  static final Origin UNKNOWN = new Origin(0, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  /** Where the times cannot tell, a client's changes were made in the order of their writing. */
  boolean follows(Origin other) {
    boolean cameTogether = client == other.client && backlogMs == other.backlogMs;
    return latestMs >= (cameTogether ? other.earliestMs : other.latestMs);
  }
}
