package harrow.protocol.register;

import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Neighbours that went before they had named all who belong to one group, each with how many it had
 * said there were (G13). Only enrolled devices can be neighbours, which bounds them.
 */
final class Unfinished {
  private final Register register;
  private final Map<String, Integer> counts = new TreeMap<>();
  private List<byte[]> records = List.of();

  Unfinished(Register register) {
    this.register = register;
    register.onTurnover(this::shift);
  }

  void restore(byte[] record) {
    counts.clear();
    for (Reader in = new Reader(record); in.remaining() > 0; ) {
      counts.put(in.text(), in.upTo(Integer.MAX_VALUE));
    }
    records = List.of(record);
  }

  void add(String neighbour, int count) {
    counts.merge(neighbour, count, Math::max);
    onChanged();
  }

  /** It must come before the register has taken note of that view. */
  void onView(Roster view) {
    if (counts.isEmpty()) {
      return;
    }
    // One that is in the view tells the rest by way of its new neighbours.
    counts.keySet().removeIf(name -> view.indexOf(name) >= 0);
    // Those who are new here may not be among those whom it counted.
    long added =
        view.members().stream()
            .filter(each -> each.belongs() && !register.belongs(each.name()))
            .count();
    shift(added);
    onChanged();
  }

  /** Later joins and leaves change how many belong, but not how many were never named. */
  private void shift(long change) {
    if (!counts.isEmpty()) {
      counts.replaceAll((_, count) -> Math.clamp(count + change, 0, Integer.MAX_VALUE));
      onChanged();
    }
  }

  /** Whether one that is not in the view, nor revoked, has counted more than so many. */
  boolean exceed(int belonging, Roster view) {
    if (counts.isEmpty()) {
      return false;
    }
    if (counts
        .entrySet()
        .removeIf(each -> each.getValue() <= belonging || !register.knows(each.getKey()))) {
      onChanged();
    }
    return counts.keySet().stream().anyMatch(name -> view.indexOf(name) < 0);
  }

  /** What the disk should keep. It is the same list until something has changed. */
  List<byte[]> records() {
    return records;
  }

  private void onChanged() {
    Writer out = new Writer(32);
    counts.forEach((name, count) -> out.text(name).number(count));
    byte[] record = out.toBytes();
    if (records.isEmpty() || !Arrays.equals(record, records.getFirst())) {
      records = List.of(record);
    }
  }
}
