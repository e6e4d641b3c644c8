package harrow.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** Keeps the bytes of one priority's open sends below what a node would refuse. */
final class Room {
  /** A node holds 7/8 MiB for a group, and 7 MiB for a client, but only half as much of bulk. */
  private static final int GROUP_BYTES = 768 << 10;

  private static final int GROUPS = 8;
  private static final int OVERHEAD_BYTES = 128;

  private record Waiter(long ticket, String group, int bytes) {}

  private final int mostBytes;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final Map<String, Long> byGroup = new HashMap<>();
  private long allBytes;
  private long tickets;

  Room(Priority priority) {
    mostBytes = priority == Priority.BULK ? GROUP_BYTES / 2 : GROUP_BYTES;
  }

  /** What is too large to be sent is refused later, and must not wait for ever. */
  static int bytesOf(Send send) {
    return OVERHEAD_BYTES + Math.min(send.payload().bytes().length, Payload.MAX_BYTES);
  }

  /** Waiters are served in order, or small sends would keep a large one out for ever. */
  synchronized void take(String group, int bytes) throws InterruptedException {
    Waiter waiter = new Waiter(tickets++, group, bytes);
    waiters.add(waiter);
    try {
      while (!isNext(waiter) || allBytes + bytes > (long) GROUPS * mostBytes) {
        wait();
      }
    } finally {
      waiters.remove(waiter);
      notifyAll();
    }
    byGroup.merge(group, (long) bytes, Long::sum);
    allBytes += bytes;
  }

  /** A group that is full holds up no other. */
  private boolean isNext(Waiter waiter) {
    Set<String> full = new HashSet<>();
    for (Waiter each : waiters) {
      if (byGroup.getOrDefault(each.group, 0L) + each.bytes > mostBytes) {
        full.add(each.group);
      } else if (!full.contains(each.group)) {
        return each.equals(waiter);
      }
    }
    return false;
  }

  synchronized void release(String group, int bytes) {
    byGroup.computeIfPresent(group, (_, held) -> held == bytes ? null : held - bytes);
    allBytes -= bytes;
    notifyAll();
  }
}
