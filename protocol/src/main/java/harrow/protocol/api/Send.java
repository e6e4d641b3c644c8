package harrow.protocol.api;

/**
 * A request to send one message.
 *
 * @param token the caller's own number, returned in the outcome
 * @param client sends with the same client number keep their order
 * @param holdMs how long it may be held; 0 refuses instead of holding
 * @param minMembers hold until the view is this large
 */
public record Send(long token, long client, Payload payload, long holdMs, int minMembers) {}
