package harrow.bridge;

/**
 * Room that the outboxes share beyond their own, so that a burst is read as it comes. What is left
 * to wait in a client's own buffer is lost if the client closes. As in {@link Window}, each may
 * take as much as is still free.
 */
final class Spare {
  /** So one client's backlog may be 8 MiB, or some 8,000 readings. */
  static final long MOST_BYTES = 16 << 20;

  private static final int ENTRY_BYTES = 1024;

  private long freeBytes;

  Spare(long bytes) {
    freeBytes = bytes;
  }

  static long bytesOf(Publication publication) {
    return (long) ENTRY_BYTES + publication.packetBytes(1);
  }

  boolean hasRoomBeyond(long heldBytes) {
    return heldBytes < freeBytes;
  }

  void take(long bytes) {
    freeBytes -= bytes;
  }

  void release(long bytes) {
    freeBytes += bytes;
  }
}
