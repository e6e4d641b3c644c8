package harrow.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.ToLongBiFunction;

/**
 * Bounds the asks that are open with each device, over all groups. A group that finds no room waits
 * in line, and costs nothing until its turn comes.
 */
final class AskTurns {
  /** Each open ask may hold a reply's pieces in memory. */
  static final int MAX_OPEN = 16;

  private final class Device {
    final String name;

    /** The groups that may have an ask open, so that no count visits them all. */
    final Set<String> asking = new LinkedHashSet<>();

    Device(String name) {
      this.name = name;
    }

    long room() {
      asking.removeIf(group -> open.applyAsLong(group, name) == 0);
      return MAX_OPEN - asking.stream().mapToLong(group -> open.applyAsLong(group, name)).sum();
    }
  }

  private final ToLongBiFunction<String, String> open;
  private final Map<String, Device> devices = new LinkedHashMap<>();
  private final Map<Device, SequencedSet<String>> lines = new LinkedHashMap<>();

  /** Takes what counts the asks that a group has open with a device. */
  AskTurns(ToLongBiFunction<String, String> open) {
    this.open = open;
  }

  /** A group that may not is put in line. */
  boolean mayAsk(String group, String name) {
    Device device = devices.computeIfAbsent(name, Device::new);
    if (device.room() <= 0) {
      lines.computeIfAbsent(device, _ -> new LinkedHashSet<>()).add(group);
      return false;
    }
    device.asking.add(group);
    return true;
  }

  boolean isAnyDue() {
    return lines.keySet().stream().anyMatch(device -> device.room() > 0);
  }

  /** Takes those for which there is room out of their lines. */
  List<String> takeDue() {
    List<String> due = new ArrayList<>();
    lines.forEach((device, line) -> {
      for (long room = device.room(); room > 0 && !line.isEmpty(); room--) {
        due.add(line.removeFirst());
      }
    });
    lines.values().removeIf(Set::isEmpty);
    return due;
  }

  void forget(String group) {
    lines.values().forEach(line -> line.remove(group));
    lines.values().removeIf(Set::isEmpty);
    devices.values().forEach(device -> device.asking.remove(group));
    devices.values().removeIf(device -> device.asking.isEmpty() && !lines.containsKey(device));
  }
}
