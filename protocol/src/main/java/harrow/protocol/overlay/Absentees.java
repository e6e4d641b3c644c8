package harrow.protocol.overlay;

import harrow.protocol.frame.TreeFrame.Missing;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells those who join during a split who is missing (T12). The news goes ahead of a member's first
 * report and of any word on stability, so it is there before a newcomer's first outcome.
 */
public final class Absentees {
  private final Tree tree;
  private final Scout scout;
  private final Set<Link> owed = new LinkedHashSet<>();

  public Absentees(Tree tree, Scout scout) {
    this.tree = tree;
    this.scout = scout;
  }

  /** Called before the scout hears of the new view. Whoever has shared one with us knows. */
  public void onInstalled(Roster old, Roster next) {
    for (Link link : tree.neighbours()) {
      int place = next.indexOf(link.name());
      if (place >= 0 && old.indexOf(next.get(place)) < 0 && !scout.misses(next.get(place))) {
        owed.add(link);
      }
    }
  }

  /** The news is from a member of that roster. Returns whether any of it was new. */
  public boolean onMissing(Link from, Missing news, Roster roster) {
    boolean fresh = scout.learn(news.members(), roster);
    if (fresh) {
      owed.addAll(tree.neighbours());
    }
    if (Set.copyOf(news.members()).containsAll(scout.sought())) {
      owed.remove(from);
    }
    return fresh;
  }

  public void poll(Roster roster) {
    for (Iterator<Link> each = owed.iterator(); each.hasNext(); ) {
      Link link = each.next();
      if (roster.indexOf(link.name()) < 0 || link.isDown()) {
        each.remove();
      } else if (!link.isFlooded() && !mayYetTellUs(link)) {
        each.remove();
        List<Member> sought = scout.sought();
        if (!sought.isEmpty()) {
          new Missing(tree.group(), sought).sendTo(link);
        }
      }
    }
  }

  /** Otherwise a new root would send the first head's list to every other, which has it already. */
  private boolean mayYetTellUs(Link link) {
    return tree.child(link) instanceof Tree.Child child && child.answered != 0;
  }
}
