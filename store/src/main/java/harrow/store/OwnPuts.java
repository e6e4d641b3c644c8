package harrow.store;

import java.util.LinkedHashMap;
import java.util.SequencedCollection;
import java.util.SequencedMap;

/**
 * When this node's latest values were made (X2). A put is stamped only when the disk gets to it, so
 * its stamp may be later than the date of a change that was made after it.
 */
final class OwnPuts {
  /** Overflow forgets the oldest. Only a date from before its stamp needs one. */
  private static final int MAX_KEYS = 16 << 10;

  private record Put(Origin origin, long timeUs) {}

  private final SequencedMap<Slot, Put> highest = new LinkedHashMap<>();

  /** The earliest time for a change of that key with that origin. */
  long earliestUs(Slot key, Origin origin) {
    return highest.get(key) instanceof Put last && origin.follows(last.origin)
        ? last.timeUs + 1
        : 0;
  }

  void add(Slot key, Origin origin, long timeUs) {
    if (!(highest.get(key) instanceof Put last) || last.timeUs < timeUs) {
      highest.putLast(key, new Put(origin, timeUs));
    }
    if (highest.size() > MAX_KEYS) {
      highest.pollFirstEntry();
    }
  }

  /** See {@link Caches}. */
  SequencedCollection<?> cache() {
    return highest.sequencedKeySet();
  }
}
