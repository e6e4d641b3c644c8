package harrow.bridge;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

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

  List<Stamp> stamps() {
    return List.copyOf(byAuthor.values());
  }
}
