package harrow.protocol.stability;

import harrow.protocol.frame.ReceiptFrame.Totals;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TagSum;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Passes each total down towards its sender (A3). A total proves all of that sender's earlier
 * entries too, so only the latest is kept, and it follows the sender wherever that moves.
 */
final class TotalRouter {

  private record Total(Signers signers, TagSum sum) {
    /** An ordinary one takes less than its sender's entry in the roster, and is not counted. */
    int weight() {
      return signers.planes().size() > 2 ? signers.weight() : 0;
    }
  }

  private final long view;
  private final Subtree subtree;
  private final Map<Integer, Total> latest = new HashMap<>();
  private final BitSet held = new BitSet();
  private long weight;
  private long stable = -1;
  private boolean congested;

  /** How the subtree stood when no branch was last owed anything, or -1 if one may be since. */
  private int paidUp = -1;

  TotalRouter(long view, Subtree subtree) {
    this.view = view;
    this.subtree = subtree;
  }

  void offer(Signers signers, TagSum sum) {
    Total former = latest.get(sum.sender());
    if (former != null && former.sum.position() >= sum.position()) {
      return;
    }
    Total total = new Total(signers, sum);
    latest.put(sum.sender(), total);
    held.set(sum.sender());
    paidUp = -1;
    weight += total.weight() - (former == null ? 0 : former.weight());
    for (Branch branch : subtree.branches()) {
      if (branch.covered.get(sum.sender())) {
        branch.owed.set(sum.sender());
      }
    }
  }

  /** Returns whether more is waiting than one frame takes. */
  boolean poll(long stableNow, boolean congestedNow) {
    congested = congestedNow;
    stable = stableNow;
    if (paidUp == subtree.changes()) {
      return false;
    }
    paidUp = subtree.changes();
    boolean more = false;
    for (Branch branch : subtree.branches()) {
      branch.owed.and(held);
      if (!branch.owed.isEmpty()) {
        paidUp = -1;
        more |= nextFor(branch).size() < branch.owed.cardinality();
        StreamFrame.post(branch.link, view, Totals.class, () -> take(branch));
      }
    }
    return more;
  }

  /** Those that it is owed and that can share a frame, because they have the same signers. */
  private List<Total> nextFor(Branch branch) {
    List<Total> next = new ArrayList<>();
    for (int sender = branch.owed.nextSetBit(0);
        sender >= 0;
        sender = branch.owed.nextSetBit(sender + 1)) {
      if (latest.get(sender) instanceof Total total
          && (next.isEmpty() || total.signers.equals(next.getFirst().signers))) {
        next.add(total);
      }
    }
    return next;
  }

  private Totals take(Branch branch) {
    List<Total> next = nextFor(branch);
    List<TagSum> sums = new ArrayList<>(next.size());
    for (Total total : next) {
      branch.owed.clear(total.sum.sender());
      sums.add(total.sum);
    }
    return new Totals(
        view, stable, congested, next.isEmpty() ? Signers.NOBODY : next.getFirst().signers, sums);
  }

  long weight() {
    return weight;
  }
}
