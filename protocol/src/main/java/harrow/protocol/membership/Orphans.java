package harrow.protocol.membership;

import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Detours;
import harrow.protocol.overlay.Merge;
import harrow.protocol.overlay.Muster;
import harrow.protocol.overlay.Repair;
import harrow.protocol.overlay.Tree;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Shape;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Wakes the members who may have lost their parent, and answers when woken (T9). */
final class Orphans {
  /** How many members below a doubted child are woken. The best of them will gather the rest. */
  private static final int GRANDCHILDREN_SUMMONED = 2;

  private final Tree tree;
  private final Views views;
  private final Repair repair;
  private final Merge merge;
  private final Muster muster;
  private final Detours detours;
  private @Nullable Shape shape;

  Orphans(Tree tree, Views views, Repair repair, Merge merge, Muster muster, Detours detours) {
    this.detours = detours;
    this.tree = tree;
    this.views = views;
    this.repair = repair;
    this.merge = merge;
    this.muster = muster;
  }

  void reshape(Shape newShape) {
    shape = newShape;
    muster.dismiss();
  }

  void summon() {
    View view = views.current();
    if (view == null || shape == null) {
      return;
    }
    if (isAllWell(view)) {
      // A nudge that outlived a fade would draw invitations, and they mislead in the next cut.
      muster.dismiss();
      return;
    }
    if (repair.findsNobody()) {
      for (Member heir : shape.heirs()) {
        if (!view.followers().covered().get(view.roster().indexOf(heir))) {
          muster.summon(heir);
        }
      }
    }
    for (Tree.Child child : tree.children()) {
      if (child.link.isDoubted()) {
        List<Member> below = view.roster().select(view.followers().coveredBy(child.link));
        below.removeIf(member -> member.name().equals(child.link.name()));
        below.subList(0, Math.min(GRANDCHILDREN_SUMMONED, below.size())).forEach(muster::summon);
      }
    }
    muster.poll(repair.rootInReach());
  }

  private boolean isAllWell(View view) {
    for (Tree.Child child : tree.children()) {
      if (child.link.isDoubted()) {
        return false;
      }
    }
    return tree.place().sure()
        && !repair.findsNobody()
        && views.open() != null
        && (!tree.isRoot() || view.followers().covered().cardinality() == view.roster().size());
  }

  void onNudge(Link from, long root) {
    detours.onNudge(from, root);
    View view = views.current();
    int place = view == null ? -1 : view.roster().indexOf(from.name());
    if (view != null && place >= 0 && place < view.me()) {
      repair.suggest(view.roster().get(place));
      if (tree.isRoot()) {
        merge.join(from, view.roster().get(place).rank());
      }
    }
  }
}
