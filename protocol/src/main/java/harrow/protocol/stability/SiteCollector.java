package harrow.protocol.stability;

import harrow.protocol.frame.ReceiptFrame;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.TagSum;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Adds up the sites' sums at a head, and passes these early totals down to their senders (A9).
 * Whatever is lost or false here, the tree's total still comes.
 */
final class SiteCollector {
  /** Each head keeps a session with every other, so a view of more sites takes no shortcuts. */
  static final int MAX_SITES = 64;

  /**
   * A round trip's worth of a site that sends thousands of messages a second. Overflow is dropped.
   */
  private static final int MAX_OPEN = 1024;

  private static final int OPEN_BYTES = 96;

  /** What has come for one position, and the checksum of its signers. */
  private static final class Open {
    long sum;
    int checksum;
  }

  private final Stability.Scope scope;
  private final int everyone;
  private final Subtree subtree;
  private final Verifier verifier;

  private final TreeMap<Long, Open> open = new TreeMap<>();
  private long stable;

  /** No position beyond this is open. */
  private long latest;

  SiteCollector(Stability.Scope scope, Subtree subtree, Verifier verifier) {
    this.scope = scope;
    everyone = Signers.of(scope.roster().everyone()).checksum();
    this.subtree = subtree;
    this.verifier = verifier;
  }

  /** Some members of one site have signed these. */
  void onSums(int checksum, List<TagSum> sums) {
    List<TagSum> totals = new ArrayList<>(0);
    for (TagSum part : sums) {
      Open total = open.get(part.position());
      if (total == null && part.position() > stable && open.size() < MAX_OPEN) {
        total = new Open();
        open.put(part.position(), total);
        latest = Math.max(latest, part.position());
      }
      if (total != null && total.checksum != everyone) {
        total.checksum += checksum;
        total.sum = TagSum.plus(total.sum, part.sum());
        if (total.checksum == everyone) {
          totals.add(new TagSum(part.sender(), part.position(), total.sum));
        }
      }
    }
    passDown(totals);
  }

  void passDown(List<TagSum> totals) {
    if (totals.isEmpty()) {
      return;
    }
    Map<Branch, List<TagSum>> byBranch = new LinkedHashMap<>();
    for (TagSum total : totals) {
      if (total.sender() == scope.me()) {
        verifier.offerEarly(total);
      } else if (subtree.branchOf(total.sender()) instanceof Branch branch
          && !branch.link.isFar()) {
        byBranch.computeIfAbsent(branch, _ -> new ArrayList<>()).add(total);
      }
    }
    byBranch.forEach((branch, theirs) ->
        ReceiptFrame.sendEarly(
            branch.link, theirs, some -> new ReceiptFrame.EarlyTotals(scope.view(), some)));
  }

  void onStable(long position) {
    if (latest > stable && position > stable) {
      open.headMap(position, true).clear();
    }
    stable = position;
  }

  long weight() {
    return (long) OPEN_BYTES * open.size();
  }
}
