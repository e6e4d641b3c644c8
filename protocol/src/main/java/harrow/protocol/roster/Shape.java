package harrow.protocol.roster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The tree that a roster would ideally form, seen from one member (T2).
 *
 * <p>A site's best member is its head, and the best head is the root. Members hang from their head,
 * and heads from the root. Where either are too many they form levels, in which each chooses by
 * rendezvous hashing, so that one member's coming or going moves almost nobody else.
 */
public final class Shape {
  /** A level costs a round trip in every view change, and a child costs its parent an exchange. */
  private static final int MAX_FAN = 30;

  /**
   * Hashing deals children unevenly: the fullest parent gets about half as many again as the mean.
   */
  private static final int MAX_MEAN_FAN = MAX_FAN * 2 / 3;

  /** A head that shares a machine with three others may be lost with them. */
  private static final int DEPUTIES = 4;

  /** Within a site a level costs little time, and a head that fed all would be its bottleneck. */
  private static final int MAX_NEAR_FAN = 15;

  /** A site that one parent could almost feed is dealt into subtrees of about this size. */
  private static final int SUBTREE = 8;

  private final Roster roster;
  private final int me;

  public Shape(Roster roster, int me) {
    this.roster = roster;
    this.me = me;
  }

  /** Null at the root. */
  public @Nullable Member parent() {
    List<List<Member>> sites = bySite(roster.members());
    long rank = roster.get(me).rank();
    for (List<Member> site : sites) {
      int place = site.indexOf(roster.get(me));
      if (place > 0) {
        return above(site, place, MAX_NEAR_FAN, other -> Rank.affinity(rank, other));
      }
    }
    return me == 0 ? null : parentOfSite();
  }

  /** The member from which this one's head hangs, or the root if that is its head. */
  public Member parentOfSite() {
    List<Member> heads = bySite(roster.members()).stream().map(List::getFirst).toList();
    long rank = me().rank();
    int place = (int) heads.stream().takeWhile(head -> !Rank.sameSite(head.rank(), rank)).count();
    return place == 0
        ? root()
        : above(heads, place, MAX_FAN, other -> Rank.siteAffinity(rank, other));
  }

  /** T13: that delegate, if it is of the parent's site and outranks this member. */
  public @Nullable Member parentOr(String delegate) {
    Member parent = parent();
    int place = roster.indexOf(delegate);
    boolean fits =
        parent != null
            && place >= 0
            && place < me
            && Rank.sameSite(roster.get(place).rank(), parent.rank());
    return fits ? roster.get(place) : parent;
  }

  /** Each level is larger than the last by the fan, and the lowest takes all who are left. */
  private static Member above(
      List<Member> ranked, int place, int maxFan, LongUnaryOperator affinity) {
    int levels = levelsAmong(ranked.size(), maxFan);
    int fan =
        ranked.size() - 1 <= MAX_FAN
            ? Math.ceilDiv(ranked.size() - 1, SUBTREE)
            : fan(ranked.size(), levels);
    int start = 0;
    int width = 1;
    for (int level = 1; level < levels && place >= start + width + width * fan; level++) {
      start += width;
      width *= fan;
    }
    return Collections.min(
        ranked.subList(start, start + width),
        Comparator.comparingLong(other -> affinity.applyAsLong(other.rank())));
  }

  /** The fewest levels below the best member that leave no parent with too many children. */
  private static int levelsAmong(int members, int maxFan) {
    if (members - 1 <= maxFan) {
      return 1;
    }
    int levels = 2;
    while (fan(members, levels) > MAX_MEAN_FAN) {
      levels++;
    }
    return levels;
  }

  private static int fan(int members, int levels) {
    return (int) StrictMath.pow(members, 1.0 / levels);
  }

  /** The members that outrank this one, the best first. */
  public List<Member> betters() {
    return roster.members().subList(0, me);
  }

  /**
   * About how many members are likelier than this one to have to find another site by themselves.
   * It is none for the first few of each site.
   */
  public int likelierHeads() {
    int inSite = 0;
    while (inSite < me && Rank.sameSite(roster.get(me - inSite - 1).rank(), me().rank())) {
      inSite++;
    }
    return inSite <= DEPUTIES ? 0 : (inSite - DEPUTIES) * bySite(roster.members()).size();
  }

  /** Its place in the roster, or -1. */
  public int placeOf(String name) {
    return roster.indexOf(name);
  }

  /** Whether the view lists that run of the node. */
  public boolean lists(String name, long run) {
    int place = roster.indexOf(name);
    return place >= 0 && roster.get(place).origin().run() == run;
  }

  public Member me() {
    return roster.get(me);
  }

  public Member root() {
    return roster.get(0);
  }

  /**
   * Members, given by rank, in the order in which to try them: all those of this member's site, and
   * then the other sites a member at a time, so that a site that is cut off costs one try. The root
   * alone may be lost, so its deputy comes with it.
   *
   * @param depth the list takes more than one of each other site only until it is this long
   */
  public List<Member> inTurn(List<Member> ranked, int depth, int limit) {
    List<Member> order = new ArrayList<>();
    List<List<Member>> others = new ArrayList<>();
    for (List<Member> site : bySite(ranked)) {
      if (Rank.sameSite(site.getFirst().rank(), me().rank())) {
        order.addAll(0, site.subList(0, Math.min(site.size(), limit / 2)));
      } else if (site.getFirst().equals(root())) {
        order.add(root());
        others.add(site.subList(1, site.size()));
      } else {
        others.add(site);
      }
    }
    for (int place = 0; !others.isEmpty() && (place == 0 || order.size() < depth); place++) {
      int turn = place;
      others.removeIf(site -> site.size() <= turn);
      for (List<Member> site : others) {
        if (place == 0 || order.size() < depth) {
          order.add(site.get(place));
        }
      }
    }
    return order.subList(0, Math.min(limit, order.size()));
  }

  private static List<List<Member>> bySite(List<Member> ranked) {
    List<List<Member>> sites = new ArrayList<>();
    for (int start = 0, end = 1; end <= ranked.size(); end++) {
      if (end == ranked.size()
          || !Rank.sameSite(ranked.get(start).rank(), ranked.get(end).rank())) {
        sites.add(ranked.subList(start, end));
        start = end;
      }
    }
    return sites;
  }
}
