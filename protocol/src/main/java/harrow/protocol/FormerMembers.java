package harrow.protocol;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.api.Whereabouts;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.membership.Group;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Two members of one view can find each other after any restart (D13). It keeps where the views
 * listed each device, and dials those that are missing and that no view of this run has listed. One
 * that has been listed is the overlay's to look for (T8).
 */
final class FormerMembers {
  /** Overflow forgets those that views listed longest ago. */
  private static final int MAX_KEPT = 2 * Promised.MAX_MEMBERS;

  /** The more there are to save, the less often: the largest group is saved once in 10 s. */
  private static final long LOOK_PER_MEMBER_US = 10 * SECOND / Promised.MAX_MEMBERS;

  /**
   * A view tries each of the missing once a round, as in T8. The neighbours have the first round to
   * themselves, since they usually lead to everybody.
   */
  private static final long ROUND_US = 4 * SECOND;

  /** A round takes this part of the time since the search began. One that returns dials too. */
  private static final int BACK_OFF = 30;

  private static final long LONGEST_ROUND_US = 60 * SECOND;
  private static final long LONGEST_METERED_ROUND_US = 600 * SECOND;

  /** T8's twenty tries a second, which the members of a view share. */
  private static final long LEAST_GAP_US = 50 * MS;

  private final Station station;
  private final Links links;
  private final Groups groups;
  private final List<Address> neighbours;
  private final Consumer<List<Whereabouts>> save;

  /** The latest first. They are the rosters' own objects, so each costs only a reference. */
  private List<Whereabouts> kept;

  private final Map<String, Whereabouts> unmet = new HashMap<>();
  private final List<Whereabouts> untried = new ArrayList<>();
  private List<Whereabouts> wanted = List.of();
  private long viewIds;
  private long lookUs;
  private long searchedUs = NEVER;
  private long triedUs;

  /** The size of the least view that misses any of the wanted. */
  private int searchers;

  /** The part of a gap that the next try waits. The first is by lot, to spread a view's tries. */
  private double phase;

  /** The directory dials the addresses of the neighbours already (D1). */
  FormerMembers(
      Station station,
      Links links,
      Groups groups,
      List<Address> neighbours,
      List<Whereabouts> saved,
      Consumer<List<Whereabouts>> save) {
    this.station = station;
    this.links = links;
    this.groups = groups;
    this.neighbours = neighbours;
    this.save = save;
    kept = saved;
    saved.forEach(each -> unmet.putIfAbsent(each.name(), each));
  }

  /** The links' sweep polls a node every second, so only the tries need an alarm. */
  void poll() {
    if (station.nowUs() >= lookUs) {
      noteViews();
      chooseWanted();
      lookUs = station.nowUs() + Math.max(SECOND, kept.size() * LOOK_PER_MEMBER_US);
    }
    if (!wanted.isEmpty() && station.agenda.due(nextTryUs())) {
      triedUs = station.nowUs();
      phase = 1;
      tryOne();
      station.agenda.wakeAt(nextTryUs());
    }
  }

  private void noteViews() {
    long ids = groups.all().stream().mapToLong(Group::viewId).sum();
    if (ids == viewIds) {
      return;
    }
    viewIds = ids;
    Map<String, Whereabouts> latest = new LinkedHashMap<>();
    for (Group group : groups.all()) {
      for (Member member : group.members()) {
        unmet.remove(member.name());
        if (!member.contact().address().isWildcard()) {
          latest.putIfAbsent(member.name(), member.contact());
        }
      }
    }
    latest.remove(station.identity.name());
    int news = latest.size();
    for (Whereabouts old : kept) {
      if (latest.putIfAbsent(old.name(), old) instanceof Whereabouts now && isSame(now, old)) {
        news--;
      }
    }
    if (news > 0) {
      kept = latest.values().stream().limit(MAX_KEPT).toList();
      save.accept(kept);
    }
  }

  private static boolean isSame(Whereabouts one, Whereabouts other) {
    return one.address().equals(other.address()) && Objects.equals(one.local(), other.local());
  }

  private void chooseWanted() {
    if (unmet.isEmpty()) {
      wanted = List.of();
      return;
    }
    Map<String, Whereabouts> missing = new LinkedHashMap<>();
    searchers = Integer.MAX_VALUE;
    for (Group group : groups.all()) {
      for (String name : group.absence().missing()) {
        if (unmet.get(name) instanceof Whereabouts last && isWorthTrying(last)) {
          missing.put(name, last);
          searchers = Math.min(searchers, Math.max(1, group.members().size()));
        }
      }
    }
    if (wanted.isEmpty() && !missing.isEmpty()) {
      searchedUs = station.nowUs();
      triedUs = searchedUs + ROUND_US;
      phase = station.pick(1000) / 1000.0;
    }
    wanted = List.copyOf(missing.values());
    untried.removeIf(each -> !missing.containsKey(each.name()));
  }

  private boolean isWorthTrying(Whereabouts last) {
    return (last.local() != null || !neighbours.contains(last.address()))
        && !(links.find(last.name()) instanceof Link link && link.isLively());
  }

  private long nextTryUs() {
    long longestUs = station.isMetered ? LONGEST_METERED_ROUND_US : LONGEST_ROUND_US;
    long roundUs = Math.clamp((triedUs - searchedUs) / BACK_OFF, ROUND_US, longestUs);
    return triedUs + (long) (phase * searchers * Math.max(roundUs / wanted.size(), LEAST_GAP_US));
  }

  /** They are drawn by lot, so that the members of a view try different ones. */
  private void tryOne() {
    if (untried.isEmpty()) {
      untried.addAll(wanted);
    }
    Collections.swap(untried, station.pick(untried.size()), untried.size() - 1);
    Whereabouts last = untried.getLast();
    if (station.isOnLocalNetwork(last.address()) || links.mayCanvass()) {
      untried.removeLast();
      links.guess(last.address());
      if (last.local() instanceof Address second) {
        links.guess(second);
      }
    }
  }
}
