package harrow.protocol.link;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Hierarchical round robin. Each item has a path of keys, and at each step of it the branches take
 * turns, so a branch gains nothing by having many items, or by dividing itself further.
 */
final class FairQueue<T> {
  private final LinkedHashMap<Object, FairQueue<T>> branches = new LinkedHashMap<>(2);
  private @Nullable T item;
  private int size;

  /** Returns the item that had that path, whose turn this one takes. No path may begin another. */
  @Nullable T put(List<?> path, T next) {
    T former;
    if (path.isEmpty()) {
      former = item;
      item = next;
    } else {
      former =
          branches
              .computeIfAbsent(path.getFirst(), _ -> new FairQueue<>())
              .put(path.subList(1, path.size()), next);
    }
    size += former == null ? 1 : 0;
    return former;
  }

  /** The item whose turn it is. There must be one. */
  T take() {
    size--;
    if (item != null) {
      return item;
    }
    Map.Entry<Object, FairQueue<T>> first = branches.pollFirstEntry();
    T taken = first.getValue().take();
    if (first.getValue().size > 0) {
      branches.put(first.getKey(), first.getValue());
    }
    return taken;
  }

  /** Takes an item out of the fullest branch at each step, and of equal ones the last in turn. */
  T shed() {
    size--;
    if (item != null) {
      return item;
    }
    Map.Entry<Object, FairQueue<T>> fullest =
        Collections.max(
            branches.reversed().entrySet(), Comparator.comparingInt(each -> each.getValue().size));
    T shed = fullest.getValue().shed();
    if (fullest.getValue().size == 0) {
      branches.remove(fullest.getKey());
    }
    return shed;
  }

  int size() {
    return size;
  }
}
