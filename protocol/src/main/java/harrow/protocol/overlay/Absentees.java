package harrow.protocol.overlay;

import static java.util.function.Predicate.not;

import harrow.crypto.Credential;
import harrow.protocol.frame.Teller;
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
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells those who join during a split who is missing (T12). The news goes ahead of a member's first
 * report and of any word on stability, so it is there before a newcomer's first outcome.
 */
public final class Absentees {
  private static final int EVERYONE = -1;

  /** The debt to one that was away: those of whom it may never have heard. */
  private static final int UNHEARD_OF = -2;

  /** Overflow forgets the oldest, which is then not told again if it has missed its first view. */
  private static final int MAX_NEWCOMERS = 64;

  private final Station station;
  private final Tree tree;
  private final Scout scout;
  private final Rumour rumour;
  private final Tenures tenures = new Tenures();

  /** Those who are new to this member, until a view with them has reached all its members. */
  private final LinkedHashSet<String> newcomers = new LinkedHashSet<>();

  /** For each peer, from where on it is owed the scout's hearsay, or one of the two above. */
  private final Map<Link, Integer> owed = new LinkedHashMap<>();

  /** In this view. The news may be lost with the link, though the view has settled. */
  private final Set<Link> told = new HashSet<>();

  /** All through whom the scout's hearsay has come. */
  private final Set<Teller> tellers = new LinkedHashSet<>();

  /** Where in the scout's hearsay the rumour begins. */
  private int rumourFrom;

  private boolean settled;

  private boolean hasForgotten;
  private boolean mustAsk;

  public Absentees(Station station, Tree tree, Scout scout) {
    this.station = station;
    this.tree = tree;
    this.scout = scout;
    rumour = new Rumour(tree);
  }

  /** Called before the scout hears of the new view. */
  public void onInstalled(Roster old, Roster next) {
    newcomers.removeIf(name -> old.indexOf(name) < 0 && !scout.seeks(name));
    owed.replaceAll((_, _) -> EVERYONE);
    told.clear();
    rumour.onInstalled();
    // Those who have come back leave the hearsay, so the places in it move.
    rumourFrom = 0;
    settled = false;
    // Only its teller knows that news was under way, and may not be a neighbour again.
    boolean mayHaveLostNews = newcomers.stream().anyMatch(scout::seeks);
    for (Link link : tree.neighbours()) {
      int place = next.indexOf(link.name());
      if (newcomers.contains(link.name()) || (place >= 0 && isNew(next.get(place), old))) {
        owed.put(link, EVERYONE);
      } else if (place >= 0 && old.indexOf(link.name()) < 0) {
        owed.putIfAbsent(link, UNHEARD_OF);
      }
      if (place >= 0 && old.indexOf(link.name()) < 0 && (hasForgotten || mayHaveLostNews)) {
        ask(link);
      }
    }
    List<Member> joined = next.members().stream().filter(member -> isNew(member, old)).toList();
    for (Member member : joined) {
      if (newcomers.add(member.name()) && newcomers.size() > MAX_NEWCOMERS) {
        newcomers.removeFirst();
      }
    }
    List<Member> gone =
        old.members().stream().filter(member -> next.indexOf(member.name()) < 0).toList();
    tenures.onInstalled(joined, gone);
  }

  private boolean isNew(Member member, Roster old) {
    return old.indexOf(member) < 0 && !scout.misses(member);
  }

  /**
   * The news is from a member of that roster. Returns whether any of it was new.
   *
   * @param hasEnded whether a membership is known here to be over, which the teller may have missed
   */
  public boolean onMissing(Link from, Missing news, Roster roster, Predicate<Member> hasEnded) {
    if (news.members().isEmpty()) {
      owed.put(from, EVERYONE);
      return false;
    } else if (!Arrays.equals(news.revocations(), station.revocations.digest())) {
      // A revocation has crossed it. From now on each makes this member ask.
      mustAsk |= !hasForgotten;
      hasForgotten = true;
      return false;
    }
    int before = scout.hearsay().size();
    boolean fresh = scout.learn(news.members().stream().filter(not(hasEnded)).toList(), roster);
    if (fresh) {
      noteTellers(from, news.tellers(), before == 0);

      tree.neighbours().stream()
          .filter(link -> link != from)
          .forEach(link -> owed.putIfAbsent(link, before));
      rumourFrom = rumour.isOver() ? before : Math.min(rumourFrom, before);
      rumour.onNews(from);
      rumour.takeUninformed();
    }
    if (owed.get(from) instanceof Integer since
        && Set.copyOf(news.members()).containsAll(newsFor(from, since))) {
      owed.remove(from);
    }
    return fresh;
  }

  /** Some hearsay has been struck out, so the places in it have moved. */
  public void onCorrection() {
    owed.replaceAll((_, debt) -> Math.min(debt, 0));
    rumourFrom = 0;
  }

  private void noteTellers(Link from, List<Teller> earlier, boolean first) {
    if (first) {
      tellers.clear();
    }
    int generation = from.credential() instanceof Credential proved ? proved.generation() : 0;
    Stream.concat(Stream.of(new Teller(from.name(), generation)), earlier.stream())
        .takeWhile(_ -> tellers.size() < Teller.MAX_IN_FRAME)
        .forEach(tellers::add);
  }

  public void onReset(Link link) {
    if (told.remove(link)) {
      newcomers.add(link.name());
    }
  }

  /** A revoked teller may have made names up, so this member forgets them and asks afresh. */
  public void onRevocation() {
    if (tellers.size() == Teller.MAX_IN_FRAME
        || tellers.stream()
            .anyMatch(each -> station.revocations.covers(each.name(), each.generation()))) {
      scout.forgetHearsay();
      tellers.clear();
      hasForgotten = true;
    }
    owed.replaceAll((_, _) -> EVERYONE);
    mustAsk |= hasForgotten;
  }

  public void poll(Roster roster, boolean isSettled) {
    // Not before the view that a revocation ends has been replaced, which is the more urgent.
    if (mustAsk && isSettled) {
      mustAsk = false;
      tree.neighbours().forEach(this::ask);
    }
    if (isSettled && !settled) {
      settled = true;

      newcomers.removeIf(name -> roster.indexOf(name) >= 0);
    }
    rumour.takeUninformed().forEach(link -> owed.putIfAbsent(link, rumourFrom));
    for (Iterator<Map.Entry<Link, Integer>> each = owed.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Link, Integer> debt = each.next();
      Link link = debt.getKey();
      if (roster.indexOf(link.name()) < 0 || link.isDown()) {
        each.remove();
      } else if (!link.isFlooded() && !mayYetTellUs(link)) {
        List<Member> news = newsFor(link, debt.getValue());
        each.remove();
        if (!news.isEmpty()) {
          told.add(link);
          new Missing(tree.group(), station.revocations.digest(), news, tellersOfHearsay())
              .sendTo(link);
        }
      }
    }
  }

  private void ask(Link link) {
    new Missing(tree.group(), new byte[0], List.of(), List.of()).sendTo(link);
  }

  private List<Teller> tellersOfHearsay() {
    return scout.hearsay().isEmpty() ? List.of() : List.copyOf(tellers);
  }

  private List<Member> newsFor(Link link, int debt) {
    Set<Member> hearsay = Set.copyOf(scout.hearsay());
    return switch (debt) {
      case EVERYONE -> List.copyOf(scout.missing());
      case UNHEARD_OF ->
          scout.missing().stream()
              .filter(member -> hearsay.contains(member) || tenures.cameAfter(member, link.name()))
              .toList();
      default -> scout.hearsay().stream().skip(debt).toList();
    };
  }

  /** Otherwise a new root would send the first head's list to every other, which has it already. */
  private boolean mayYetTellUs(Link link) {
    return tree.child(link) instanceof Tree.Child child && child.answered != 0;
  }
}
