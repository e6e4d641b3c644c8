package harrow.protocol.api;

/**
 * A request to send one message.
 *
 * @param token the caller's own number, returned in the outcome
 * @param client sends with the same client number and priority keep their order
 * @param holdMs how long it may be held; 0 refuses instead of holding
 * @param minMembers hold until the view is this large
 * @param view the id of the only view that it may go out in, or empty for any
 */
public record Send(
    long token,
    long client,
    Payload payload,
    long holdMs,
    int minMembers,
    Priority priority,
    String view) {
  /** A send of normal priority, for any view. */
  public Send(long token, long client, Payload payload, long holdMs, int minMembers) {
    this(token, client, payload, holdMs, minMembers, Priority.NORMAL, "");
  }

  public Send withHoldMs(long otherMs) {
    return new Send(token, client, payload, otherMs, minMembers, priority, view);
  }
}
