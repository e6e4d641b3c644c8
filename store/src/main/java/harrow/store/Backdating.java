package harrow.store;

import org.jspecify.annotations.Nullable;

/**
 * When a change was made that has had to wait, so that it loses to those made meanwhile (X2).
 *
 * @param ageUs how long before the request
 * @param after a value that its maker had seen, which it beats whatever the clocks say
 */
public record Backdating(long ageUs, @Nullable Stamp after) {
  /**
   * The time of its stamp.
   *
   * @param askedUs the group's clock at the request
   * @param ownUs the earliest that beats the changes which were made at this node before it
   * @param latestUs the time of a put without a date. No client may choose a later one, which could
   *     freeze the key.
   */
  long timeUs(long askedUs, long ownUs, long latestUs) {
    long seenUs = after == null ? 0 : Math.min(after.timeUs(), latestUs - 1) + 1;
    long earliestUs = Math.max(seenUs, Math.min(ownUs, latestUs));
    return Math.clamp(askedUs - ageUs, earliestUs, latestUs);
  }
}
