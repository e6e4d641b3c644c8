package harrow.bridge;

import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * One {@link Lane}'s publications that are on the node's disk, and have not been delivered back.
 * None of them is sent again. If its view has ended, its late copy would reach this bridge's
 * subscribers out of turn, so the lane gives it to them itself.
 */
final class OwnKept {
  private record Saved(String id, Outgoing outgoing) {}

  private final BiConsumer<String, Dated> subscribers;
  private final NavigableMap<Long, Saved> byNumber = new TreeMap<>();
  private final Set<String> ids = new HashSet<>();

  OwnKept(BiConsumer<String, Dated> subscribers) {
    this.subscribers = subscribers;
  }

  void onSaved(long number, String id, Outgoing outgoing) {
    byNumber.put(number, new Saved(id, outgoing));
    ids.add(id);
  }

  boolean has(String id) {
    return ids.contains(id);
  }

  void onDelivered(long number) {
    if (byNumber.remove(number) instanceof Saved saved) {
      ids.remove(saved.id);
    }
  }

  /** No publication before that number will be delivered any more. */
  void passOnBefore(long number) {
    while (!byNumber.isEmpty() && byNumber.firstKey() < number) {
      Saved first = byNumber.pollFirstEntry().getValue();
      ids.remove(first.id);
      subscribers.accept(first.id, first.outgoing.dated());
    }
  }
}
