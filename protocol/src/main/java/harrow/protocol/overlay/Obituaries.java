package harrow.protocol.overlay;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toSet;

import harrow.protocol.frame.TreeFrame.Ended;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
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

  /** The incarnations that have ended since nobody was away. Overflow forgets the oldest. */
  private final LinkedHashSet<Long> ended = new LinkedHashSet<>();

  private final Set<Link> owed = new LinkedHashSet<>();

  public Obituaries(Tree tree, Scout scout) {
    this.tree = tree;
    this.scout = scout;
  }

  /** Called before the scout hears of the new view, which has lost some without a word. */
  public void onInstalled(Roster old, Roster next, List<Member> lost) {
    if (scout.missing().isEmpty() && lost.isEmpty()) {
      ended.clear();
      owed.clear();
      return;
    }
    Set<Member> silent = Set.copyOf(lost);
    Stream.concat(
            old.members().stream().filter(member -> !silent.contains(member)),
            scout.missing().stream().filter(member -> next.indexOf(member.name()) >= 0))
        .filter(member -> !isListed(member, next))
        .forEach(member -> note(member.incarnation()));
    tree.neighbours().stream().filter(link -> old.indexOf(link.name()) < 0).forEach(owed::add);
  }

  private static boolean isListed(Member member, Roster roster) {
    int place = roster.indexOf(member.name());
    return place >= 0 && roster.get(place).incarnation() == member.incarnation();
  }

  private void note(long incarnation) {
    ended.addLast(incarnation);
    if (ended.size() > Ended.MOST) {
      ended.removeFirst();
    }
  }

  /** The news is from a member of that roster. Returns whether any of them was missed here. */
  public boolean onEnded(Link from, Ended news, Roster roster) {
    Set<Long> present = roster.members().stream().map(Member::incarnation).collect(toSet());
    news.incarnations().stream().filter(not(present::contains)).forEach(this::note);
    boolean missed = scout.forgetEnded(ended);
    if (missed) {
      tree.neighbours().stream().filter(link -> link != from).forEach(owed::add);
    }
    return missed;
  }

  /** It must run ahead of {@link Absentees}, which may name a later incarnation of one of these. */
  public void poll(Roster roster) {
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
