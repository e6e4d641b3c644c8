package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The groups that are on the disk and not in memory, each with the time at which it has something
 * to do. A node may have used far more groups than its heap would hold.
 */
final class Dormant {
  private final Map<String, Long> dueUs = new LinkedHashMap<>();

  /** None is due before it. */
  private long firstUs = NEVER;

  void add(String group, long atUs) {
    dueUs.put(group, atUs);
    firstUs = Math.min(firstUs, atUs);
  }

  void remove(String group) {
    dueUs.remove(group);
  }

  void wakeAll() {
    dueUs.replaceAll((_, _) -> Long.MIN_VALUE);
    firstUs = dueUs.isEmpty() ? NEVER : Long.MIN_VALUE;
  }

  /** Takes out up to so many of those that are due. */
  List<String> takeDue(long nowUs, int most) {
    List<String> due = new ArrayList<>();
    if (firstUs > nowUs) {
      return due;
    }
    firstUs = NEVER;
    for (Map.Entry<String, Long> group : dueUs.entrySet()) {
      if (group.getValue() <= nowUs && due.size() < most) {
        due.add(group.getKey());
      } else {
        firstUs = Math.min(firstUs, group.getValue());
      }
    }
    due.forEach(dueUs::remove);
    return due;
  }

  long dueUs() {
    return firstUs;
  }
}
