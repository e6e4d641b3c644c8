package harrow.bridge;

import harrow.client.Client;
import harrow.client.Outcome;
import harrow.client.Send;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Shares the client's window for one priority among the groups. A group may have as many sends open
 * as are still free (Choudhury and Hahne's dynamic threshold), so one that is behind leaves room.
 * The same goes for their bytes.
 */
final class Lanes {
  /** For each group. Overflow refuses the newest. */
  private static final long MOST_BYTES = 32 << 20;

  /** A node refuses a send once it holds 7/8 MiB for the group. This leaves room for one more. */
  private static final long MOST_OPEN_BYTES = 768 << 10;

  /** And once 7 MiB of one client's are open, whatever their groups. */
  private static final long SHARED_OPEN_BYTES = 13 << 19;

  private static final int ENTRY_BYTES = 512;

  private record Entry(Send send, int bytes, CompletableFuture<Outcome> outcome) {}

  private static final class Lane {
    final Queue<Entry> waiting = new ArrayDeque<>();
    long bytes;
    int open;
    long openBytes;
  }

  private final Function<Send, CompletableFuture<Outcome>> client;
  private final Map<String, Lane> byGroup = new LinkedHashMap<>();
  private int free = Client.WINDOW;
  private long freeBytes = SHARED_OPEN_BYTES;

  /** The client's futures must complete later, on the event loop. */
  Lanes(Function<Send, CompletableFuture<Outcome>> client) {
    this.client = client;
  }

  CompletableFuture<Outcome> send(Send send) {
    Entry entry =
        new Entry(send, ENTRY_BYTES + send.payload().bytes().length, new CompletableFuture<>());
    Lane lane = byGroup.computeIfAbsent(send.group(), _ -> new Lane());
    if (lane.bytes + entry.bytes() > MOST_BYTES) {
      return CompletableFuture.completedFuture(
          new Outcome.Refused("too many publications are waiting for " + send.group()));
    }
    lane.waiting.add(entry);
    lane.bytes += entry.bytes();
    advance(lane);
    return entry.outcome();
  }

  private void advance(Lane lane) {
    while (!lane.waiting.isEmpty()
        && lane.open < free
        && lane.openBytes < Math.min(freeBytes, MOST_OPEN_BYTES)) {
      Entry entry = lane.waiting.remove();
      lane.bytes -= entry.bytes();
      lane.open++;
      free--;
      lane.openBytes += entry.bytes();
      freeBytes -= entry.bytes();
      var _ = client.apply(entry.send()).thenAccept(outcome -> end(lane, entry, outcome));
    }
  }

  private void end(Lane lane, Entry entry, Outcome outcome) {
    lane.open--;
    free++;
    lane.openBytes -= entry.bytes();
    freeBytes += entry.bytes();
    if (lane.open == 0 && lane.waiting.isEmpty()) {
      byGroup.remove(entry.send().group());
    }
    byGroup.values().forEach(this::advance);
    entry.outcome().complete(outcome);
  }
}
