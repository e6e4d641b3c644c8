package harrow.tak;

/**
 * About how much of the store the map takes. Markers stop short of the store's bounds, which know
 * no kinds, so that a full map still has room for alerts and deletions.
 */
final class MapRoom {
  private static final long DEVICE_BYTES = 63 << 20;
  private static final long GROUP_BYTES = 4 * DEVICE_BYTES;

  /** A record's signature, stamp and usual ancestry. */
  private static final int RECORD_BYTES = 128;

  private long own;
  private long all;

  /** What a value takes whose key and payload have that many bytes. */
  static long of(long bytes) {
    return RECORD_BYTES + bytes;
  }

  /** A negative amount gives back. */
  void add(long bytes, boolean isOwn) {
    all += bytes;
    own += isOwn ? bytes : 0;
  }

  /** Whether this device's markers may grow by so much. */
  boolean fits(long growth) {
    return growth <= 0 || (own + growth <= DEVICE_BYTES && all + growth <= GROUP_BYTES);
  }

  boolean isHalfFull() {
    return own > DEVICE_BYTES / 2 || all > GROUP_BYTES / 2;
  }
}
