package harrow.lab.check;

import harrow.lab.schedule.Epoch;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Counts the views that were installed at rest, and that no excuse explains. */
final class NeedlessViews {
  /** A view of the same members may renew a key that is this old. */
  private static final long RENEWAL_US = 30 * 60 * 1_000_000L;

  private NeedlessViews() {}

  static long count(Evidence evidence, Touches touches) {
    return evidence.views.values().stream()
        .filter(view -> view.firstUs() > evidence.zeroUs && needless(evidence, touches, view))
        .count();
  }

  private static boolean needless(Evidence evidence, Touches touches, View view) {
    int index = evidence.history.indexAt(view.firstUs());
    Epoch epoch = evidence.history.epochs().get(index);
    Optional<Holding> witness =
        view.holders().stream().filter(holder -> !epoch.excuses(holder.node())).findFirst();
    if (witness.isEmpty() || view.firstUs() < touches.restUs(index, witness.get().node())) {
      return false;
    }
    Optional<View> last = witness.get().previous().map(before -> evidence.view(before.view()));
    return last.isEmpty()
        || !(renews(view, last.get())
            || changesOnlyExcused(evidence, epoch, witness.get(), last.get()));
  }

  private static boolean renews(View view, View last) {
    return view.roster().members().equals(last.roster().members())
        && view.firstUs() - last.firstUs() >= RENEWAL_US;
  }

  /** A member that both views list has changed too, if it was in another view between them. */
  private static boolean changesOnlyExcused(
      Evidence evidence, Epoch epoch, Holding witness, View last) {
    Set<String> changed = new HashSet<>(last.roster().members());
    changed.addAll(witness.tenure().members());
    witness.tenure().movedWith().forEach(changed::remove);
    return !changed.isEmpty()
        && changed.stream().mapToInt(evidence.rosters::nodeOf).allMatch(epoch::excuses);
  }
}
