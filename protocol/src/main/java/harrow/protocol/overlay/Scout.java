package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks for members that have gone missing, so that a heal is noticed (T7). A root tries its lost
 * betters often. Everyone tries someone now and then, in case only they can reach across.
 */
public final class Scout {
  /** Overflow forgets those missing longest; the directory can still find them. */
  private static final int MAX_MISSING = Roster.MAX_MEMBERS;

  private static final long ROUND_US = 250 * MS;
  private static final int EVERY_ROUND = 2;
  private static final int IN_TURN = 2;

  /** The first pass over the betters is quick, as it may be all that ties a side together. */
  private static final int IN_TURN_AT_FIRST = 24;

  private static final int MAX_BETTERS = 128;
  private static final long CHANCE_US = 2 * SECOND;
  private static final long GREETING_GAP_US = SECOND;

  /** Rounds slow down fourfold when nothing has changed for this long. */
  private static final long EAGER_US = 120 * SECOND;

  private final Station station;
  private final Links links;
  private final Tree tree;
  private final Merge merge;
  private final LinkedHashMap<String, Member> missing = new LinkedHashMap<>();
  private final Map<String, Long> greetedUs = new HashMap<>();
  private List<Member> sought = List.of();
  private List<Member> betters = List.of();
  private int viewSize;
  private int turn;
  private long changedUs;
  private long roundUs = LONG_AGO;
  private long chanceUs;

  public Scout(Station station, Links links, Tree tree, Merge merge) {
    this.station = station;
    this.links = links;
    this.tree = tree;
    this.merge = merge;
  }

  /** A view was installed, without the members that were lost. */
  public void update(Roster roster, Member me, List<Member> lost) {
    for (Member member : lost) {
      missing.put(member.name(), member);
    }
    missing
        .values()
        .removeIf(member ->
            roster.indexOf(member.name()) >= 0
                || station.revocations.covers(member.name(), member.generation()));
    while (missing.size() >= MAX_MISSING) {
      missing.pollFirstEntry();
    }
    sought = new ArrayList<>(missing.values());
    betters = List.of();
    if (!sought.isEmpty() && roster.indexOf(me) == 0) {
      List<Member> all = new ArrayList<>(sought);
      all.add(me);
      Roster whole = Roster.of(all);
      betters =
          new ArrayList<>(
              new Shape(whole, whole.indexOf(me))
                  .betters(Shape.WIDEST_STAR, MAX_BETTERS, MAX_BETTERS));
    }
    greetedUs.clear();
    viewSize = roster.size();
    turn = 0;
    changedUs = station.nowUs();
    chanceUs = changedUs + station.pick((int) CHANCE_US);
  }

  public void onAnswer(Link link) {
    if (missing.containsKey(link.name())) {
      greet(link);
    }
  }

  /** It is running and not in the group. Should it join again, it will look for us. */
  public void onAbsent(Link link) {
    Member member = missing.get(link.name());
    if (member != null && sought.remove(member) && betters.contains(member)) {
      betters.remove(member);
    }
  }

  public void poll() {
    if (sought.isEmpty()) {
      return;
    }
    int sloth = station.nowUs() - changedUs > EAGER_US ? 4 : 1;
    if (tree.isRoot() && !betters.isEmpty() && station.agenda.due(roundUs + sloth * ROUND_US)) {
      roundUs = station.nowUs();
      station.agenda.wakeAt(roundUs + sloth * ROUND_US);
      for (int i = 0; i < Math.min(EVERY_ROUND, betters.size()); i++) {
        seek(betters.get(i));
      }
      for (int count = turn < betters.size() ? IN_TURN_AT_FIRST : IN_TURN; count > 0; count--) {
        seek(betters.get(turn++ % betters.size()));
      }
    }
    if (station.agenda.due(chanceUs)) {
      chanceUs = station.nowUs() + sloth * CHANCE_US;
      // Between them, a view's members try each missing one about once in the period.
      int choice = station.pick(Math.max(viewSize, sought.size()));
      if (choice < sought.size()) {
        seek(sought.get(choice));
      }
    }
  }

  private void seek(Member member) {
    Link link = links.to(member.contact());
    if (link.isLively()) {
      greet(link);
    } else {
      link.knock();
    }
  }

  private void greet(Link link) {
    if (station.nowUs() - greetedUs.getOrDefault(link.name(), LONG_AGO) >= GREETING_GAP_US) {
      greetedUs.put(link.name(), station.nowUs());
      merge.greet(link);
    }
  }

  /** How many members may yet come back. */
  public int expected() {
    return sought.size();
  }

  public List<String> missingNames() {
    return List.copyOf(missing.keySet());
  }
}
