package harrow.protocol.store;

/**
 * How much a node stores (X8).
 *
 * @param groupBytes for all records of one group
 * @param authorBytes for one author's records of one kind in it
 */
public record Limits(long groupBytes, long authorBytes) {
  public static final Limits DEFAULT = new Limits(256 << 20, 64 << 20);
}
