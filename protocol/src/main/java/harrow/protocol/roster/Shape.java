package harrow.protocol.roster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The tree that a roster would ideally form, seen from one member (T2).
 *
 * <p>A site's best member is its head, and the best head is the root. Members hang from their
 * machine's leader ({@link Housing}). Leaders hang from their head, or from a few forwarders below
 * it, among which a {@link Dealer} spreads them. Heads hang from the root. Where they are too many
 * they form levels, in which each chooses by rendezvous hashing, so that one site's coming or going
 * moves almost no other.
 */
public final class Shape {
  /** Up to here a machine has the room to feed itself, and to catch up after a fault. */
  public static final int FULL_PERCENT = 78;

  /** A level costs a round trip in every view change, and a child costs its parent an exchange. */
  private static final int MAX_FAN = 30;

  /**
   * Hashing deals children unevenly: the fullest parent gets about half as many again as the mean.
   */
  private static final int MAX_MEAN_FAN = MAX_FAN * 2 / 3;

  /** A head that shares a machine with three others may be lost with them. */
  private static final int DEPUTIES = 4;

  /** A head may feed other sites too, so in a narrow tree it has only so many near children. */
  private static final int NARROW_HEAD_FAN = 2;

  /** A hub has so many times the machines of the root's site, so each takes on far less. */
  private static final int HUB_FACTOR = 2;

  private final Roster roster;
  private final int me;

  public Shape(Roster roster, int me) {
    this.roster = roster;
    this.me = me;
  }

  /**
   * Null at the root.
   *
   * @param loads of the site that it hangs from, which is its own unless it is a head
   */
  public @Nullable Member parent(Fan fan, Loads loads, Loyalty loyalty) {
    if (me == 0) {
      return null;
    }
    List<Member> site = siteOf(isHead() ? parentOfSite(fan) : me());
    Dealer dealer = dealerOf(site, fan, loads);
    if (!isHead()) {
      return dealer.parentOf(me(), loyalty);
    }
    // The root keeps one far child, by which it knows the round trips to reckon with.
    return Rank.sameSite(roster.get(me - 1).rank(), root().rank())
        ? root()
        : dealer.parentOfGuest(me(), loyalty);
  }

  /**
   * The same for a head while the root's site is too full to feed the others (T18). It then feeds
   * only the {@link #hub}, which feeds the rest. Null if that changes nothing for this member.
   */
  public @Nullable Member parentByHub(Fan fan, Loads loads, Loyalty loyalty) {
    List<Member> hub = me > 0 && isHead() && parentOfSite(fan).equals(root()) ? hub() : List.of();
    if (hub.isEmpty()) {
      return null;
    }
    return hub.getFirst().equals(me())
        ? root()
        : dealerOf(hub, fan, loads).cheapestFor(me(), loyalty);
  }

  public boolean headsHub() {
    return isHead() && hub().contains(me());
  }

  /**
   * The members of the site that has most machines, if those are far more than the root's site has
   * and there is a third site for it to feed. It hangs from the root's site under any fan, so no
   * loop can form.
   */
  private List<Member> hub() {
    List<List<Member>> sites = bySite(roster.members());
    List<Member> hub = Collections.max(sites, Comparator.comparingInt(Housing::machinesOf));
    Shape head = new Shape(roster, roster.indexOf(hub.getFirst().name()));
    return sites.size() > 2
            && Housing.machinesOf(hub) >= HUB_FACTOR * Housing.machinesOf(sites.getFirst())
            && Arrays.stream(Fan.values()).allMatch(fan -> head.parentOfSite(fan).equals(root()))
        ? hub
        : List.of();
  }

  /**
   * A forwarder to hang from in place of the leader, if this machine is too busy to feed itself.
   */
  public @Nullable Member relief(Fan fan, Loads loads, int percent, Loyalty loyalty) {
    List<Member> site = siteOf(me());
    // The head's successor must be the first to miss it (T5).
    return isHead() || site.get(1).equals(me())
        ? null
        : dealerOf(site, fan, loads).reliefFor(me(), percent, loyalty);
  }

  public boolean isHead() {
    return me == 0 || !Rank.sameSite(roster.get(me - 1).rank(), me().rank());
  }

  /** The members of this one's site that may feed other machines, the head first. */
  public List<Member> forwarders(Fan fan) {
    return dealerOf(siteOf(me()), fan, Loads.NONE).forwarders();
  }

  private Dealer dealerOf(List<Member> site, Fan fan, Loads loads) {
    boolean narrow = fan != Fan.WIDE;
    Housing housing = new Housing(site, narrow ? Dealer.NARROW_FAN : Dealer.WIDE_FAN);
    int topFan = site.size() == roster.size() ? Dealer.NARROW_FAN : NARROW_HEAD_FAN;
    return new Dealer(housing, narrow, topFan, loads, Rank::affinity);
  }

  private List<Member> siteOf(Member member) {
    return bySite(roster.members()).stream()
        .filter(site -> Rank.sameSite(site.getFirst().rank(), member.rank()))
        .findFirst()
        .orElseThrow();
  }

  /** The head of the site from which this one's hangs, or the root if this is its site. */
  public Member parentOfSite(Fan fan) {
    List<Member> heads = bySite(roster.members()).stream().map(List::getFirst).toList();
    long rank = me().rank();
    int place = (int) heads.stream().takeWhile(head -> !Rank.sameSite(head.rank(), rank)).count();
    if (place == 0) {
      return root();
    }
    return fan == Fan.NARROW && heads.size() > Dealer.NARROW_FAN + 1
        ? new Dealer(new Housing(heads, 0), true, Dealer.NARROW_FAN, Loads.NONE, Rank::siteAffinity)
            .parentOf(heads.get(place), Loyalty.NONE)
        : above(heads, place, other -> Rank.siteAffinity(rank, other));
  }

  /** Each level is larger than the last by the fan, and the lowest takes all who are left. */
  private static Member above(List<Member> ranked, int place, LongUnaryOperator affinity) {
    int levels = levelsAmong(ranked.size());
    int fan = fan(ranked.size(), levels);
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
  private static int levelsAmong(int members) {
    if (members - 1 <= MAX_FAN) {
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
