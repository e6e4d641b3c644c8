package harrow.node.clients;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps this node's keyed messages from overtaking those that they replace (H3). A view keeps only
 * the order of one client's sends of one priority.
 */
final class KeyOrder {
  /** A saved message. Its key may be empty, and its time rises with each that this node saves. */
  record Copy(String key, StoreQueue.Lane lane, long timeUs) {
    boolean replacesLessUrgent(Copy other) {
      return key.equals(other.key)
          && timeUs > other.timeUs
          && lane.priority().compareTo(other.lane.priority()) < 0;
    }
  }

  private record Deferred(Copy copy, Runnable action) {}

  /** By key, the times of the live copies that may yet be given a place in a view. */
  private final Map<String, Map<StoreQueue.Lane, NavigableSet<Long>>> open = new HashMap<>();

  private final List<Deferred> deferred = new ArrayList<>();

  void onSaved(Copy copy) {
    if (!copy.key.isEmpty()) {
      open.computeIfAbsent(copy.key, _ -> new HashMap<>())
          .computeIfAbsent(copy.lane, _ -> new TreeSet<>())
          .add(copy.timeUs);
    }
  }

  boolean mayGoOut(Copy copy) {
    return lanesAhead(copy).allMatch(copy.lane::equals);
  }

  /** Runs the action once no message that this one replaces can come live any more. */
  void afterEarlier(Copy copy, Runnable action) {
    if (lanesAhead(copy).findAny().isEmpty()) {
      action.run();
    } else {
      deferred.add(new Deferred(copy, action));
    }
  }

  /** It has been delivered here, or never will be. Returns whether that was news. */
  boolean onSettled(Copy copy) {
    if (!(open.get(copy.key) instanceof Map<StoreQueue.Lane, NavigableSet<Long>> lanes)
        || !(lanes.get(copy.lane) instanceof NavigableSet<Long> times)
        || !times.remove(copy.timeUs)) {
      return false;
    }
    lanes.remove(copy.lane, Set.of());
    open.remove(copy.key, Map.of());
    List<Deferred> waiting = List.copyOf(deferred);
    deferred.clear();
    waiting.forEach(each -> afterEarlier(each.copy, each.action));
    return true;
  }

  private Stream<StoreQueue.Lane> lanesAhead(Copy copy) {
    return open.getOrDefault(copy.key, Map.of()).entrySet().stream()
        .filter(each -> each.getValue().first() < copy.timeUs)
        .map(Map.Entry::getKey);
  }
}
