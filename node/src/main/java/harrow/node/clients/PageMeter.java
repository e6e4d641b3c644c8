package harrow.node.clients;

import java.util.function.BooleanSupplier;

/** Counts the pages that the store's thread has read, and the driving thread has yet to tell. */
final class PageMeter {
  /** Only the store's thread uses this one, and only the driving thread the other. */
  private long readBytes;

  private long toldBytes;

  /** Says, on the store's thread, whether all that is untold at present still fits that room. */
  BooleanSupplier fits(long roomBytes) {
    long limitBytes = toldBytes + roomBytes;
    return () -> readBytes <= limitBytes;
  }

  /** It is called on the store's thread. */
  void onRead(long bytes) {
    readBytes += bytes;
  }

  void onTold(long bytes) {
    toldBytes += bytes;
  }
}
