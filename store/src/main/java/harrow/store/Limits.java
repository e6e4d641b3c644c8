package harrow.store;

/**
 * How much a node stores (X8).
 *
 * @param groupBytes for all records of one group
 * @param authorBytes for one author's records of one kind in it
 * @param keptBytes for all kept messages and files of one group
 * @param authorKeptBytes for one author's of those
 * @param feedsInMemory for all groups, besides the feeds of the group in use
 */
public record Limits(
    long groupBytes, long authorBytes, long keptBytes, long authorKeptBytes, int feedsInMemory) {
  /** A feed takes some 1,300 bytes, so these take a sixth of the node's heap. */
  private static final int FEEDS_IN_MEMORY = 16 << 10;

  public static final Limits DEFAULT = new Limits(256 << 20, 64 << 20);

  /**
   * Kept messages get four times the room of values, so that an author has enough for two of the
   * largest files.
   */
  public Limits(long groupBytes, long authorBytes) {
    this(groupBytes, authorBytes, 4 * groupBytes, 4 * authorBytes);
  }

  public Limits(long groupBytes, long authorBytes, long keptBytes, long authorKeptBytes) {
    this(groupBytes, authorBytes, keptBytes, authorKeptBytes, FEEDS_IN_MEMORY);
  }
}
