package harrow.store;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Bounds the feeds that a node has in memory, however many its disk holds (H9). The groups that
 * were used longest ago page theirs out, and those of files go first, since few jobs list them.
 */
final class FeedPager {
  private final int budget;

  /** Takes a group that may write, and so must share the fate of the open transaction. */
  private final Consumer<Replica> enlist;

  /** How many each group had when it was last counted. The one that was used last comes last. */
  private final SequencedMap<Replica, Integer> counts = new LinkedHashMap<>();

  private int total;

  /** It is above the budget only while too many cannot be paged out, as on a full disk. */
  private int limit;

  FeedPager(int budget, Consumer<Replica> enlist) {
    this.budget = budget;
    this.enlist = enlist;
    limit = budget;
  }

  /** A job is about to use that group. The one before it has ended, and is counted now. */
  void onUse(Replica next) {
    if (counts.lastEntry() instanceof Map.Entry<Replica, Integer> last) {
      recount(last.getKey());
    }
    counts.putLast(next, counts.getOrDefault(next, 0));
    if (ofOthers() > limit) {
      pageOut(true);
      pageOut(false);
      counts.keySet().forEach(replica -> replica.kept().forgetUnheldFeeds());
      limit = Math.max(budget, ofOthers() + budget / 4);
    }
  }

  private int ofOthers() {
    return total - counts.lastEntry().getValue();
  }

  /** It frees a quarter of the budget, so that the groups are not walked at every job. */
  private void pageOut(boolean files) {
    for (Replica replica : counts.keySet()) {
      if (ofOthers() > budget - budget / 4
          && counts.getOrDefault(replica, 0) > 0
          && !replica.equals(counts.lastEntry().getKey())) {
        enlist.accept(replica);
        replica.kept().pageOut(files);
        recount(replica);
      }
    }
  }

  private void recount(Replica replica) {
    int count = replica.kept().feedsInMemory();
    total += count - counts.getOrDefault(replica, 0);
    counts.put(replica, count);
  }

  void forget(Replica replica) {
    total -= counts.remove(replica) instanceof Integer count ? count : 0;
  }
}
