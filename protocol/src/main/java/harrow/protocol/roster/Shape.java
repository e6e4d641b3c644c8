package harrow.protocol.roster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The tree that a roster would ideally form, seen from one member (T2).
 *
 * <p>A site's best member is its head, and the best head is the root. A few hang straight from
 * their head; many form levels. Each chooses in the level above by rendezvous hashing, so that one
 * member's coming or going moves almost nobody else.
 */
public final class Shape {
  /**
   * What is known of the network.
   *
   * @param dearLevels any edge may be a long way, and uplinks have room for many copies
   */
  public record Terrain(boolean large, boolean dearLevels) {}

  /**
   * A site's best members forward for all of its groups. In a large network some of them have slow
   * machines, so none may have many children in each.
   */
  private static final int FLAT_NARROW = 12;

  private static final int NARROW_FAN = 7;

  /** Otherwise a hop saved matters more. Without labels, each level may even cost a long way. */
  private static final int FLAT_SITE = 31;

  private static final int SITE_FAN = 12;

  /** Where each level may cost a view change a second. */
  private static final int FLAT_UNLABELLED = 128;

  private static final int NEAR_HEIRS = 4;
  private static final int FEW = 16;

  /** Up to this many sites hang straight from the root. */
  private static final int WIDEST_STAR = 20;

  /** Beyond that, how many other sites each forwards to. */
  private static final int SHARED_FAN = 6;

  private final Member me;
  private final List<Member> members;
  private final List<List<Member>> sites = new ArrayList<>();
  private final List<Member> heads = new ArrayList<>();
  private final Terrain terrain;
  private final int size;
  private final int mySite;
  private final int myPlace;

  public Shape(Roster roster, int myIndex, Terrain terrain) {
    this.terrain = terrain;
    me = roster.get(myIndex);
    size = roster.size();
    members = roster.members();
    int start = 0;
    int site = 0;
    int place = 0;
    for (int end = 1; end <= roster.size(); end++) {
      if (end == roster.size()
          || !Rank.sameSite(roster.get(start).rank(), roster.get(end).rank())) {
        if (start <= myIndex && myIndex < end) {
          site = sites.size();
          place = myIndex - start;
        }
        sites.add(roster.members().subList(start, end));
        heads.add(roster.get(start));
        start = end;
      }
    }
    mySite = site;
    myPlace = place;
  }

  public Member root() {
    return members.getFirst();
  }

  /** The ideal parent and its understudies. */
  public List<Member> parents() {
    return myPlace > 0 ? parentsInSite() : parentsBetweenSites();
  }

  private List<Member> parentsInSite() {
    List<Member> site = sites.get(mySite);
    List<Member> level = levelAbove(site, myPlace, fanAmong(site.size()));
    level.sort(Comparator.comparingLong(other -> Rank.affinity(me.rank(), other.rank())));
    return level;
  }

  private int fanAmong(int members) {
    if (terrain.dearLevels && members <= FLAT_UNLABELLED) {
      return FLAT_UNLABELLED;
    }
    if (!terrain.large || me.contact().site().isEmpty()) {
      return members <= FLAT_SITE ? FLAT_SITE : SITE_FAN;
    }
    return members <= FLAT_NARROW ? FLAT_NARROW : NARROW_FAN;
  }

  private List<Member> parentsBetweenSites() {
    int fan = heads.size() <= WIDEST_STAR + 1 ? WIDEST_STAR : SHARED_FAN;
    List<Member> level = levelAbove(heads, mySite, fan);
    level.sort(Comparator.comparingLong(other -> Rank.siteAffinity(me.rank(), other.rank())));
    return level;
  }

  private static List<Member> levelAbove(List<Member> ranked, int place, int fan) {
    if (place == 0) {
      return new ArrayList<>();
    }
    int start = 0;
    int size = 1;
    while (place >= start + size + size * fan) {
      start += size;
      size *= fan;
    }
    return new ArrayList<>(ranked.subList(start, start + size));
  }

  /**
   * Better-ranked members in the order in which to try them as a parent: our own site, then the
   * other sites a member at a time, so that a site that is cut off costs few tries.
   */
  public List<Member> betters(int perSite, int limit) {
    Set<Member> order = new LinkedHashSet<>(parentsInSite());
    order.addAll(sites.get(mySite).subList(0, Math.min(myPlace, limit)));
    List<Member> between = parentsBetweenSites();
    order.addAll(between.subList(0, Math.min(2, between.size())));
    if (mySite > 0) {
      // The root's understudy takes over if the root alone is lost.
      order.addAll(sites.getFirst().subList(0, Math.min(2, sites.getFirst().size())));
    }
    for (int place = 0; place < perSite && order.size() < limit; place++) {
      for (List<Member> site : sites.subList(0, mySite)) {
        if (place < site.size()) {
          order.add(site.get(place));
        }
      }
    }
    List<Member> betters = new ArrayList<>(order);
    return betters.subList(0, Math.min(limit, betters.size()));
  }

  /** Whether, of two that answer, the one tried later is nearer the root of whoever is left. */
  public boolean prefers(Member later, Member earlier) {
    boolean local = sites.size() > 1 && Rank.sameSite(me.rank(), earlier.rank());
    return !local && later.rank() < earlier.rank() && !parents().contains(earlier);
  }

  /** Whether trying everyone costs less than guessing whom to try. */
  public boolean isSmall() {
    return size <= FEW;
  }

  /** Those who would hang from this member if all better ones were gone. */
  public List<Member> heirs() {
    if (isSmall()) {
      // Any of them may also be the only way round a cut.
      return members.subList(members.indexOf(me) + 1, size);
    }
    List<Member> site = sites.get(mySite);
    List<Member> heirs =
        new ArrayList<>(
            heads.subList(mySite + 1, Math.min(heads.size(), mySite + 1 + 2 * WIDEST_STAR)));
    int nearby = sites.size() == 1 ? SITE_FAN : NEAR_HEIRS;
    heirs.addAll(site.subList(myPlace + 1, Math.min(site.size(), myPlace + 1 + nearby)));
    return heirs;
  }
}
