package harrow.protocol.store;

/**
 * How much a node stores (X8).
 *
 * @param groupBytes for all records of one group
 * @param authorBytes for one author's records of one kind in it
 * @param keptBytes for all kept messages and files of one group
 * @param authorKeptBytes for one author's of those
 */
public record Limits(long groupBytes, long authorBytes, long keptBytes, long authorKeptBytes) {
  public static final Limits DEFAULT = new Limits(256 << 20, 64 << 20);

  /**
   * Kept messages get four times the room of values, so that an author has enough for two of the
   * largest files.
   */
  public Limits(long groupBytes, long authorBytes) {
    this(groupBytes, authorBytes, 4 * groupBytes, 4 * authorBytes);
  }
}
