package harrow.protocol.overlay;

import static java.util.stream.Collectors.toSet;

import harrow.protocol.frame.TreeFrame.Ended;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells those who return from a split which memberships have ended meanwhile (T12). They would
 * otherwise miss a leaver for ever, and teach every newcomer to.
 */
public final class Obituaries {
  private final Tree tree;
  private final Scout scout;
  private final Rumour rumour;

  /**
   * The incarnations that have ended since nobody was away. Overflow forgets a visitor, or else the
   * oldest.
   */
  private final LinkedHashSet<Long> ended = new LinkedHashSet<>();

  /** Those that have joined singly since the last loss. Those who are away seldom know of them. */
  private final Set<Long> visitors = new HashSet<>();

  private final Set<Link> owed = new LinkedHashSet<>();

  public Obituaries(Tree tree, Scout scout) {
    this.tree = tree;
    this.scout = scout;
    rumour = new Rumour(tree);
  }

  /** Called before the scout hears of the new view, which has lost some without a word. */
  public void onInstalled(Roster old, Roster next, List<Member> lost) {
    rumour.onInstalled();
    if (scout.missing().isEmpty() && lost.isEmpty() && rumour.isOver()) {
      ended.clear();
      owed.clear();
      visitors.clear();
      return;
    }
    Set<Member> silent = Set.copyOf(lost);
    Stream.concat(
            old.members().stream().filter(member -> !silent.contains(member)),
            scout.missing().stream().filter(member -> next.indexOf(member.name()) >= 0))
        .filter(member -> !isListed(member, next))
        .map(Member::incarnation)
        .forEach(this::note);
    List<Member> joined = next.members().stream().filter(each -> !isListed(each, old)).toList();
    if (!lost.isEmpty() || joined.stream().anyMatch(scout::misses)) {
      visitors.clear();
    } else if (joined.size() == 1) {
      visitors.add(joined.getFirst().incarnation());
    }
    tree.neighbours().stream().filter(link -> old.indexOf(link.name()) < 0).forEach(owed::add);
  }

  private static boolean isListed(Member member, Roster roster) {
    int place = roster.indexOf(member.name());
    return place >= 0 && roster.get(place).incarnation() == member.incarnation();
  }

  private void note(long incarnation) {
    ended.addLast(incarnation);
    if (ended.size() > Ended.MOST) {
      Long least = ended.stream().filter(visitors::contains).findFirst().orElse(ended.getFirst());
      ended.remove(least);
      visitors.remove(least);
    }
  }

  /** The news is from a member of that roster. Returns whether any of them was missed here. */
  public boolean onEnded(Link from, Ended news, Roster roster) {
    Set<Long> present = roster.members().stream().map(Member::incarnation).collect(toSet());
    List<Long> fresh =
        news.incarnations().stream()
            .filter(incarnation -> !present.contains(incarnation) && !ended.contains(incarnation))
            .toList();
    if (!fresh.isEmpty()) {
      fresh.forEach(this::note);
      rumour.onNews(from);
    }
    return scout.forgetEnded(ended);
  }

  /** Whether that teller is wrong to miss that member. If so, it is put right. */
  public boolean refutes(Link teller, Member member) {
    boolean over = ended.contains(member.incarnation());
    if (over) {
      owed.add(teller);
    }
    return over;
  }

  /** It must run ahead of {@link Absentees}, which may name a later incarnation of one of these. */
  public void poll(Roster roster) {
    owed.addAll(rumour.takeUninformed());
    owed.removeIf(link -> ended.isEmpty() || link.isDown() || roster.indexOf(link.name()) < 0);
    owed.removeIf(link -> {
      boolean hasRoom = !link.isFlooded();
      if (hasRoom) {
        new Ended(tree.group(), List.copyOf(ended)).sendTo(link);
      }
      return hasRoom;
    });
  }
}
