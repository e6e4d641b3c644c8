package harrow.protocol.membership;

import harrow.protocol.frame.Receipts;
import harrow.protocol.ordering.View;
import java.util.ArrayList;
import java.util.List;

/**
 * What a roll call carries about the views that it ends.
 *
 * @param receipts of who has delivered what in them (A4)
 */
record Evidence(List<Receipts> receipts) {
  /**
   * V21: the tags of an early answer would be out of date. It says only where each sender hangs and
   * who has messages unnumbered. The root adds the sums that have come since.
   */
  static Evidence early(View view, List<RollCall.Branch> branches, boolean atRoot) {
    List<Receipts> all = new ArrayList<>(List.of(view.earlyReceipts()));
    branches.forEach(branch -> all.addAll(branch.evidence().receipts()));
    List<Receipts> sum = Receipts.sum(all);
    if (atRoot) {
      // What a sequencer has not numbered is sealed anew, and needs no proof (V22).
      List<Receipts.Need> needs =
          !view.isSequencer() && Receipts.of(sum, view.id()) instanceof Receipts answered
              ? answered.needs()
              : List.of();
      sum.removeIf(each -> each.view() == view.id());
      sum.addFirst(view.stability().totalsSoFar(needs));
    }
    return new Evidence(Receipts.sum(sum));
  }
}
