package harrow.client;

import java.util.HashMap;
import java.util.Map;

/** Keeps the bytes of one priority's open sends below what a node would refuse. */
final class Room {
  /** A node holds 7/8 MiB for a group, and 7 MiB for a client, but only half as much of bulk. */
  private static final int GROUP_BYTES = 768 << 10;

  private static final int GROUPS = 8;
  private static final int OVERHEAD_BYTES = 128;

  private final int mostBytes;
  private final Map<String, Long> byGroup = new HashMap<>();
  private long allBytes;

  Room(Priority priority) {
    mostBytes = priority == Priority.BULK ? GROUP_BYTES / 2 : GROUP_BYTES;
  }

  /** What is too large to be sent is refused later, and must not wait for ever. */
  static int bytesOf(Send send) {
    return OVERHEAD_BYTES + Math.min(send.payload().bytes().length, Payload.MAX_BYTES);
  }

  synchronized void take(String group, int bytes) throws InterruptedException {
    while (byGroup.getOrDefault(group, 0L) + bytes > mostBytes
        || allBytes + bytes > (long) GROUPS * mostBytes) {
      wait();
    }
    byGroup.merge(group, (long) bytes, Long::sum);
    allBytes += bytes;
  }

  synchronized void release(String group, int bytes) {
    byGroup.computeIfPresent(group, (_, held) -> held == bytes ? null : held - bytes);
    allBytes -= bytes;
    notifyAll();
  }
}
