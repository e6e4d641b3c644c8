package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.bridge.Retained.Value;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * What a group's dropped clearings had replaced, as one version vector. A value beyond it was never
 * seen by those who cleared, so its absence there does not show that it was cleared.
 */
final class Buried {
  /** Overflow forgets the author that was cleared longest ago, whose values can then come back. */
  static final int MOST_AUTHORS = 256;

  private final SequencedMap<String, Stamp> byAuthor = new LinkedHashMap<>();

  void add(Stamp stamp) {
    byAuthor.putLast(stamp.author(), covers(stamp) ? byAuthor.get(stamp.author()) : stamp);
    if (byAuthor.size() > MOST_AUTHORS) {
      byAuthor.pollFirstEntry();
    }
  }

  boolean covers(Stamp stamp) {
    return byAuthor.get(stamp.author()) instanceof Stamp last && last.covers(stamp);
  }

  /** Stands for those of these values that are live and within it. */
  String survivors(Collection<Value> values, long nowMs) {
    String ids =
        values.stream()
            .filter(value -> value.isLiveAt(nowMs) && covers(value.lineage().stamp()))
            .map(value -> value.lineage().stamp().toString())
            .sorted()
            .collect(Collectors.joining(" "));
    return UUID.nameUUIDFromBytes(ids.getBytes(UTF_8)).toString();
  }

  static Buried of(List<Stamp> stamps) {
    Buried buried = new Buried();
    stamps.forEach(buried::add);
    return buried;
  }

  List<Stamp> stamps() {
    return List.copyOf(byAuthor.values());
  }
}
