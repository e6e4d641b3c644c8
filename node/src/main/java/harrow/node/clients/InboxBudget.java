package harrow.node.clients;

/** Counts the feeds of which all of a node's {@link Inbox}es remember something. */
final class InboxBudget {
  /** They take some 140 bytes each. It is enough for sixteen clients of the largest group. */
  private static final long MAX_FEEDS = 128 << 10;

  private long feeds;

  /** An inbox that remembered so many now has another number. Returns whether all still fit. */
  boolean exchange(int before, int now) {
    feeds += now - before;
    return feeds <= MAX_FEEDS;
  }
}
