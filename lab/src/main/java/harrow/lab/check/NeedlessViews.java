package harrow.lab.check;

import harrow.lab.record.Rosters;
import harrow.lab.schedule.Epoch;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Counts the views that were installed at rest, and that no excuse explains. */
final class NeedlessViews {
  /** A view of the same members may renew a key that is this old. */
  private static final long RENEWAL_US = 30 * 60 * 1_000_000L;

  private NeedlessViews() {}

  static void check(Evidence evidence, Touches touches, Findings findings) {
    for (View view : evidence.views.values()) {
      if (view.firstUs() > evidence.zeroUs && needless(evidence, touches, view)) {
        findings.needlessViews++;
        findings.tail.needlessView(evidence, view.firstUs(), describe(view));
      }
    }
  }

  private static String describe(View view) {
    Holding first = view.holders().getFirst();
    List<String> before = first.previous().map(last -> last.tenure().members()).orElse(List.of());
    List<String> after = view.roster().members();
    return "view %s of %d, first at %s, lost [%s] and gained [%s]"
        .formatted(
            view.id(), after.size(), first.me(), onlyIn(before, after), onlyIn(after, before));
  }

  private static String onlyIn(List<String> members, List<String> others) {
    return Rosters.some(members.stream().filter(member -> !others.contains(member)).toList());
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
