package harrow.store;

/**
 * One feed's part in a gap (H12).
 *
 * @param isOfNumbers whether it is for expired messages, which a consumer acknowledges by their
 *     numbers. Any other loss has an arrival to itself.
 */
record Loss(Feed feed, GapReason reason, long arrival, boolean isOfNumbers) {}
