package harrow.store;

import java.util.Collection;
import java.util.List;
import java.util.SequencedCollection;

/**
 * Bounds, for the whole node, what its groups remember and can do without. Each group's own bound
 * suits a busy one, and a thousand of those would fill the heap.
 */
final class Caches {
  /** An entry takes 60 to 150 bytes. Four groups can have all that their own bounds allow. */
  static final int MAX_ENTRIES = 64 << 10;

  /** Counting takes a look at every group, so it is done only after so many jobs. */
  private static final int JOBS_BETWEEN_COUNTS = 1024;

  private int jobs;

  /** The largest lose their oldest entries, so that a busy group does not empty a quiet one's. */
  void onJob(Collection<Replica> replicas) {
    if (++jobs % JOBS_BETWEEN_COUNTS != 0) {
      return;
    }
    List<SequencedCollection<?>> all = replicas.stream().flatMap(Replica::caches).toList();
    int share = MAX_ENTRIES;
    while (entries(all, share) > MAX_ENTRIES) {
      share = share * 3 / 4;
    }
    for (SequencedCollection<?> cache : all) {
      while (cache.size() > share) {
        cache.removeFirst();
      }
    }
  }

  private static long entries(List<SequencedCollection<?>> all, int share) {
    return all.stream().mapToLong(cache -> Math.min(share, cache.size())).sum();
  }
}
