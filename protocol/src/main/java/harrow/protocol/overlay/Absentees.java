package harrow.protocol.overlay;

import harrow.protocol.frame.TreeFrame.Missing;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.Arrays;
import java.util.HashSet;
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

  /** In this view. The news may be lost with the link, though the view has settled. */
  private final Set<Link> told = new HashSet<>();

  private boolean settled;
  private boolean livesOnHearsay;
  private boolean mustAsk;

  public Absentees(Station station, Tree tree, Scout scout) {
    this.station = station;
    this.tree = tree;
    this.scout = scout;
  }

  /** Called before the scout hears of the new view. */
  public void onInstalled(Roster old, Roster next) {
    newcomers.removeIf(name -> old.indexOf(name) < 0 && !scout.seeks(name));
    owed.replaceAll((_, _) -> EVERYONE);
    told.clear();
    settled = false;
    for (Link link : tree.neighbours()) {
      int place = next.indexOf(link.name());
      if (newcomers.contains(link.name()) || (place >= 0 && isNew(next.get(place), old))) {
        owed.put(link, EVERYONE);
      }
    }
    for (Member member : next.members()) {
      if (isNew(member, old) && newcomers.add(member.name()) && newcomers.size() > MAX_NEWCOMERS) {
        newcomers.removeFirst();
      }
    }
  }

  private boolean isNew(Member member, Roster old) {
    return old.indexOf(member) < 0 && !scout.misses(member);
  }

  /** The news is from a member of that roster. Returns whether any of it was new. */
  public boolean onMissing(Link from, Missing news, Roster roster) {
    if (news.members().isEmpty()) {
      owed.put(from, EVERYONE);
      return false;
    }
    int before = scout.hearsay().size();
    boolean fresh =
        Arrays.equals(news.revocations(), station.revocations.digest())
            && scout.learn(news.members(), roster);
    if (fresh) {
      livesOnHearsay = true;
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

  public void onReset(Link link) {
    if (told.remove(link)) {
      newcomers.add(link.name());
    }
  }

  /** The revoked device may have made names up, so this member asks its neighbours afresh. */
  public void onRevocation() {
    scout.forgetHearsay();
    owed.replaceAll((_, _) -> EVERYONE);
    mustAsk = livesOnHearsay;
  }

  public void poll(Roster roster, boolean isSettled) {
    // Not before the view that a revocation ends has been replaced, which is the more urgent.
    if (mustAsk && isSettled) {
      mustAsk = false;
      tree.neighbours().forEach(new Missing(tree.group(), new byte[0], List.of())::sendTo);
    }
    if (isSettled && !settled) {
      settled = true;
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
