package harrow.protocol.overlay;

import harrow.protocol.frame.TreeFrame.Missing;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells those who join during a split who is missing (T12). The news goes ahead of a member's first
 * report and of any word on stability, so it is there before a newcomer's first outcome.
 */
public final class Absentees {
  private static final int EVERYONE = -1;

  /** Overflow forgets the oldest, which is then not told again if it has missed its first view. */
  private static final int MAX_NEWCOMERS = 64;

  private final Station station;
  private final Tree tree;
  private final Scout scout;

  /** Those who are new to this member, until a view with them has reached all its members. */
  private final LinkedHashSet<String> newcomers = new LinkedHashSet<>();

  /** For each peer, from where on it is owed the scout's hearsay, or that it is owed everyone. */
  private final Map<Link, Integer> owed = new LinkedHashMap<>();

  private final Set<Link> told = new LinkedHashSet<>();

  public Absentees(Station station, Tree tree, Scout scout) {
    this.station = station;
    this.tree = tree;
    this.scout = scout;
  }

  /** Called before the scout hears of the new view. */
  public void onInstalled(Roster old, Roster next) {
    newcomers.removeIf(name -> old.indexOf(name) < 0 && !scout.seeks(name));
    for (Member member : next.members()) {
      if (old.indexOf(member) < 0 && !scout.misses(member)) {
        newcomers.add(member.name());
      }
    }
    owed.replaceAll((_, _) -> EVERYONE);
    told.removeIf(link -> next.indexOf(link.name()) < 0);
    for (Link link : tree.neighbours()) {
      if (newcomers.contains(link.name())) {
        owed.put(link, EVERYONE);
      }
    }
    while (newcomers.size() > MAX_NEWCOMERS) {
      newcomers.removeFirst();
    }
  }

  /** The news is from a member of that roster. Returns whether any of it was new. */
  public boolean onMissing(Link from, Missing news, Roster roster) {
    int before = scout.hearsay().size();
    boolean fresh =
        Arrays.equals(news.revocations(), station.revocations.digest())
            && scout.learn(news.members(), roster);
    if (fresh) {
      tree.neighbours().stream()
          .filter(link -> link != from)
          .forEach(link -> owed.putIfAbsent(link, before));
    }
    if (owed.get(from) instanceof Integer since
        && Set.copyOf(news.members()).containsAll(newsSince(since))) {
      owed.remove(from);
    }
    return fresh;
  }

  /** The revoked device may have made names up. Whoever has lost a member itself says so again. */
  public void onRevocation() {
    scout.forgetHearsay();
    owed.replaceAll((_, _) -> EVERYONE);
    told.forEach(link -> owed.put(link, EVERYONE));
  }

  public void poll(Roster roster, boolean settled) {
    if (settled && !newcomers.isEmpty()) {
      newcomers.removeIf(name -> roster.indexOf(name) >= 0);
    }
    for (Iterator<Map.Entry<Link, Integer>> each = owed.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Link, Integer> debt = each.next();
      Link link = debt.getKey();
      if (roster.indexOf(link.name()) < 0 || link.isDown()) {
        each.remove();
      } else if (!link.isFlooded() && !mayYetTellUs(link)) {
        List<Member> news = newsSince(debt.getValue());
        each.remove();
        if (!news.isEmpty()) {
          told.add(link);
          new Missing(tree.group(), station.revocations.digest(), news).sendTo(link);
        }
      }
    }
  }

  private List<Member> newsSince(int since) {
    return since == EVERYONE ? scout.sought() : scout.hearsay().stream().skip(since).toList();
  }

  /** Otherwise a new root would send the first head's list to every other, which has it already. */
  private boolean mayYetTellUs(Link link) {
    return tree.child(link) instanceof Tree.Child child && child.answered != 0;
  }
}
