package harrow.node.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.store.Replica;
import harrow.store.Stamp;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A watcher that does just what docs/store.md tells a program to. */
final class Mirror {
  private final Camp.Node node;
  private final Map<String, Replica.Value> held = new TreeMap<>();
  private final Map<String, List<Replica.Value>> conflicts = new TreeMap<>();
  private long cursor;

  Mirror(Camp.Node node) {
    this.node = node;
  }

  /** Takes all that is new, in the smallest pages. */
  Mirror read() {
    Replica.Page page;
    do {
      page = node.with(replica -> replica.read(cursor, 1));
      page.values().forEach(this::take);
      cursor = page.cursor();
    } while (!page.last());
    return this;
  }

  private void take(Replica.Value value) {
    String key = value.record().draft().key();
    Stamp stamp = value.record().stamp();
    if (value.dropped()) {
      held.computeIfPresent(key, (_, was) -> was.record().stamp().equals(stamp) ? null : was);
    } else {
      held.merge(key, value, (was, _) -> stamp.isAfter(was.record().stamp()) ? value : was);
      conflicts.put(key, value.conflicts());
    }
  }

  Map<String, String> values() {
    Map<String, String> values = new TreeMap<>();
    held.forEach((key, value) -> {
      if (!value.record().draft().clear() && !value.record().erased()) {
        values.put(key, textOf(value));
      }
    });
    return values;
  }

  /** Each as its author and its payload. */
  List<String> conflicts(String key) {
    return conflicts.getOrDefault(key, List.of()).stream()
        .map(value -> value.author() + ": " + textOf(value))
        .toList();
  }

  private static String textOf(Replica.Value value) {
    return new String(value.record().draft().payload().bytes(), UTF_8);
  }
}
