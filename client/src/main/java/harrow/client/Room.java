package harrow.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CountDownLatch;

/**
 * Keeps the bytes of one priority's open sends below what a node would refuse. Waiters are served
 * in order, or small sends would keep a large one out for ever, but a group that is full holds up
 * no other. Only those that get room are woken: there may be thousands, and the thread that reads
 * the node's events releases it.
 */
final class Room {
  /** A node holds 7/8 MiB for a group, and 7 MiB for a client, but only half as much of bulk. */
  private static final int GROUP_BYTES = 768 << 10;

  private static final int GROUPS = 8;
  private static final int OVERHEAD_BYTES = 128;

  private record Waiter(long ticket, String group, int bytes, CountDownLatch admitted) {}

  private static final class Line {
    final SequencedSet<Waiter> waiters = new LinkedHashSet<>();
    long bytes;
  }

  private final int mostBytes;
  private final Map<String, Line> byGroup = new HashMap<>();

  /** The first waiter of each group that has room for it. */
  private final NavigableSet<Waiter> ready =
      new TreeSet<>(Comparator.comparingLong(Waiter::ticket));

  private long allBytes;
  private long tickets;

  Room(Priority priority) {
    mostBytes = priority == Priority.BULK ? GROUP_BYTES / 2 : GROUP_BYTES;
  }

  /** What is too large to be sent is refused later, and must not wait for ever. */
  static int bytesOf(Send send) {
    return OVERHEAD_BYTES + Math.min(send.payload().bytes().length, Payload.MAX_BYTES);
  }

  void take(String group, int bytes) throws InterruptedException {
    if (takeAtOnce(group, bytes)) {
      return;
    }
    Waiter waiter = queue(group, bytes);
    try {
      // An interrupt refuses only a send that has to wait.
      if (waiter.admitted.getCount() > 0) {
        waiter.admitted.await();
      }
    } catch (InterruptedException interrupted) {
      withdraw(waiter);
      throw interrupted;
    }
  }

  private synchronized boolean takeAtOnce(String group, int bytes) {
    Line line = line(group);
    if (!line.waiters.isEmpty() || !ready.isEmpty() || !fitsGroup(line, bytes) || !fitsAll(bytes)) {
      return false;
    }
    count(line, bytes);
    return true;
  }

  private boolean fitsGroup(Line line, int bytes) {
    return line.bytes + bytes <= mostBytes;
  }

  private boolean fitsAll(int bytes) {
    return allBytes + bytes <= (long) GROUPS * mostBytes;
  }

  private void count(Line line, int bytes) {
    line.bytes += bytes;
    allBytes += bytes;
  }

  private synchronized Waiter queue(String group, int bytes) {
    Waiter waiter = new Waiter(tickets++, group, bytes, new CountDownLatch(1));
    line(group).waiters.add(waiter);
    admit(group);
    return waiter;
  }

  private synchronized void withdraw(Waiter waiter) {
    if (line(waiter.group).waiters.remove(waiter)) {
      ready.remove(waiter);
      admit(waiter.group);
    } else {
      release(waiter.group, waiter.bytes);
    }
  }

  synchronized void release(String group, int bytes) {
    count(line(group), -bytes);
    admit(group);
  }

  private void admit(String changed) {
    review(changed);
    while (!ready.isEmpty() && fitsAll(ready.first().bytes)) {
      Waiter next = ready.removeFirst();
      Line line = line(next.group);
      line.waiters.remove(next);
      count(line, next.bytes);
      next.admitted.countDown();
      review(next.group);
    }
  }

  private void review(String group) {
    Line line = line(group);
    if (line.waiters.isEmpty()) {
      if (line.bytes == 0) {
        byGroup.remove(group);
      }
    } else if (fitsGroup(line, line.waiters.getFirst().bytes)) {
      ready.add(line.waiters.getFirst());
    }
  }

  private Line line(String group) {
    return byGroup.computeIfAbsent(group, _ -> new Line());
  }
}
