package harrow.node.clients;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Counts the pages that the store's thread has read, and the driving thread has yet to tell. */
final class PageMeter {
  private final AtomicLong readBytes = new AtomicLong();
  private long toldBytes;

  /** Says, on the store's thread, whether all that is untold at present still fits that room. */
  BooleanSupplier fits(long roomBytes) {
    long limitBytes = toldBytes + roomBytes;
    return () -> readBytes.get() <= limitBytes;
  }

  /** It is called on the store's thread. */
  void onRead(long bytes) {
    readBytes.addAndGet(bytes);
  }

  void onTold(long bytes) {
    toldBytes += bytes;
  }
}
