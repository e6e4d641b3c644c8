package harrow.bridge;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Start-time fair queueing (Goyal, Vin and Cheng): flows get equal shares of bytes, and each keeps
 * its order. An item may be in several flows, and then follows its predecessors in all of them.
 */
final class FairQueue<T> {
  private record Tagged<T>(T item, List<?> flows, long start, long arrival, int bytes) {
    long finish() {
      return start + bytes;
    }
  }

  private final Queue<Tagged<T>> queue =
      new PriorityQueue<>(
          Comparator.<Tagged<T>>comparingLong(Tagged::start).thenComparingLong(Tagged::arrival));

  /** The finish tag of each flow's last item, while that is queued. */
  private final Map<Object, Long> finishes = new HashMap<>();

  private long virtualTime;
  private long arrivals;
  private long bytes;

  void add(T item, int itemBytes, List<?> flows) {
    long start = virtualTime;
    for (Object flow : flows) {
      start = Math.max(start, finishes.getOrDefault(flow, start));
    }
    Tagged<T> tagged = new Tagged<>(item, flows, start, arrivals++, itemBytes);
    flows.forEach(flow -> finishes.put(flow, tagged.finish()));
    queue.add(tagged);
    bytes += itemBytes;
  }

  T peek() {
    return queue.element().item();
  }

  T remove() {
    Tagged<T> first = queue.remove();
    first.flows().forEach(flow -> finishes.remove(flow, first.finish()));
    // Time moves with each item, or a stream of flows of one item each would starve a long flow.
    virtualTime = Math.max(virtualTime, first.finish());
    bytes -= first.bytes();
    return first.item();
  }

  /** In no particular order. */
  List<T> copy() {
    return queue.stream().map(Tagged::item).toList();
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  long bytes() {
    return bytes;
  }
}
