package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Whom a member tries now and then, in case only it can reach across a split (T7). If whole sites
 * are missing, heads try heads, which takes few links. Otherwise anyone tries anyone.
 */
final class Chances {
  private static final long ANYONE_US = 2 * SECOND;
  private static final long EACH_SITE_US = 4 * SECOND;
  private static final long LEAST_GAP_US = 250 * MS;

  /** A missing site's head may be gone for good, so one try in this many is of another member. */
  private static final int HEAD_ODDS = 4;

  private final Station station;
  private final List<Member> sought;
  private final int viewSize;
  private final List<List<Member>> wholeSites = new ArrayList<>();
  private final boolean head;
  private int turn;

  Chances(Station station, Roster roster, Member me, List<Member> sought) {
    this.station = station;
    this.sought = sought;
    viewSize = roster.size();
    int place = roster.indexOf(me);
    head = place == 0 || !roster.get(place - 1).contact().site().equals(me.contact().site());
    Map<String, List<Member>> bySite = new LinkedHashMap<>();
    for (Member member : sought) {
      bySite.computeIfAbsent(member.contact().site(), _ -> new ArrayList<>()).add(member);
    }
    int missingSites = bySite.size();
    for (int i = 0; i < roster.size() && missingSites > 0; i++) {
      bySite.remove(roster.get(i).contact().site());
    }
    if (!isFew() && bySite.size() == missingSites) {
      wholeSites.addAll(bySite.values());
      turn = station.pick(Math.max(1, missingSites));
    }
  }

  private boolean isFew() {
    return viewSize + sought.size() <= Scout.FEW;
  }

  long gapUs() {
    if (wholeSites.isEmpty()) {
      return isFew() ? ANYONE_US / 4 : ANYONE_US;
    }
    return head ? Math.max(LEAST_GAP_US, EACH_SITE_US / wholeSites.size()) : EACH_SITE_US;
  }

  @Nullable Member next() {
    if (wholeSites.isEmpty()) {
      // Between them, a view's members try each missing one about once in the period.
      int choice = station.pick(Math.max(viewSize, sought.size()));
      return choice < sought.size() ? sought.get(choice) : null;
    }
    if (!head) {
      return null;
    }
    List<Member> site = wholeSites.get(turn++ % wholeSites.size());
    return station.pick(HEAD_ODDS) == 0
        ? site.get(station.pick(site.size()))
        : Collections.min(site);
  }
}
