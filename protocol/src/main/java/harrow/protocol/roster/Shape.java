package harrow.protocol.roster;

import java.util.ArrayList;
import java.util.Collections;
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
  private static final int FLAT_SITE = 31;
  private static final int SITE_FAN = 12;
  private static final int NEAR_HEIRS = 4;

  /** Up to this many sites hang straight from the root, uplinks permitting. */
  public static final int WIDEST_STAR = 20;

  /** Beyond that, how many other sites each forwards to. */
  private static final int SHARED_FAN = 6;

  private final Member me;
  private final List<List<Member>> sites = new ArrayList<>();
  private final List<Member> heads = new ArrayList<>();
  private final int size;
  private final int mySite;
  private final int myPlace;

  public Shape(Roster roster, int myIndex) {
    me = roster.get(myIndex);
    size = roster.size();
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

  /** The ideal parent and its understudies, where no site should feed more than so many others. */
  public List<Member> parents(int width) {
    return myPlace > 0 ? parentsInSite(width) : parentsBetweenSites(width);
  }

  private List<Member> parentsInSite(int width) {
    List<Member> site = sites.get(mySite);
    int fan = site.size() <= FLAT_SITE ? FLAT_SITE : SITE_FAN;
    // Without labels the whole group looks like one site, and any edge may cross an uplink.
    boolean narrowed = sites.size() == 1 && width < WIDEST_STAR;
    List<Member> level = levelAbove(site, myPlace, narrowed ? Math.min(fan, width) : fan);
    level.sort(Comparator.comparingLong(other -> Rank.affinity(me.rank(), other.rank())));
    return level;
  }

  private List<Member> parentsBetweenSites(int width) {
    int fan = heads.size() <= width + 1 ? width : Math.min(width, SHARED_FAN);
    List<Member> level = levelAbove(heads, mySite, fan);
    if (width < WIDEST_STAR) {
      // Uplinks are full, so an even deal matters more than that few move when a site goes.
      Collections.rotate(level, -mySite);
    } else {
      level.sort(Comparator.comparingLong(other -> Rank.siteAffinity(me.rank(), other.rank())));
    }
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
  public List<Member> betters(int width, int perSite, int limit) {
    Set<Member> order = new LinkedHashSet<>(parentsInSite(width));
    order.addAll(sites.get(mySite).subList(0, Math.min(myPlace, limit)));
    List<Member> between = parentsBetweenSites(width);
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

  public int size() {
    return size;
  }

  /** Those who would hang from this member if all better ones were gone. */
  public List<Member> heirs() {
    List<Member> site = sites.get(mySite);
    List<Member> heirs =
        new ArrayList<>(
            heads.subList(mySite + 1, Math.min(heads.size(), mySite + 1 + 2 * WIDEST_STAR)));
    int nearby = sites.size() == 1 ? SITE_FAN : NEAR_HEIRS;
    heirs.addAll(site.subList(myPlace + 1, Math.min(site.size(), myPlace + 1 + nearby)));
    return heirs;
  }
}
