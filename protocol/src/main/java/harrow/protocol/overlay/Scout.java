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
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for members that have gone missing, so that a heal is noticed (T7). A root tries its lost
 * betters often. Everyone tries someone now and then, in case only they can reach across.
 */
public final class Scout {
  /** Overflow forgets those missing longest; the directory can still find them. */
  private static final int MAX_MISSING = Roster.MAX_MEMBERS;

  private static final long ROUND_US = 400 * MS;

  /** One that must be dialled is tried only this often: a handshake is seven probes long. */
  private static final int ROUNDS_PER_DIAL = 8;

  /** After a cut through a site, quick passes over the betters may be all that ties a side. */
  private static final int SWEEPS = 3;

  private static final int SWEPT_PER_ROUND = 40;

  /** For so long after a sign of a heal, which may have been cut short, many are tried at once. */
  private static final long HEALING_US = 3 * SECOND;

  private static final int MAX_BETTERS = 128;

  /** So few that trying them all costs less than guessing. */
  static final int FEW = 24;

  private static final long GREETING_GAP_US = 300 * MS;

  /** Rounds slow down fourfold when nothing has changed for this long. */
  private static final long EAGER_US = 120 * SECOND;

  private final Station station;
  private final Links links;
  private final Tree tree;
  private final Merge merge;
  private final LinkedHashMap<String, Member> missing = new LinkedHashMap<>();
  private long greetedUs = LONG_AGO;
  private long root;
  private int unswept;
  private List<Member> sought = List.of();
  private List<Member> targets = List.of();
  private @Nullable Chances chances;
  private int turn;
  private long changedUs;
  private long healingUs = LONG_AGO;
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
    int wereMissing = missing.size();
    missing
        .values()
        .removeIf(member ->
            roster.indexOf(member.name()) >= 0
                || station.revocations.covers(member.name(), member.generation()));
    healingUs = missing.size() < wereMissing ? station.nowUs() : healingUs;
    while (missing.size() >= MAX_MISSING) {
      missing.pollFirstEntry();
    }
    sought = new ArrayList<>(missing.values());
    targets = List.of();
    // A cut that took some of our own site does not follow the map.
    boolean thorough = !links.isSiteWhole() || sought.size() <= FEW;
    for (Member member : lost) {
      thorough = thorough || member.contact().site().equals(me.contact().site());
    }
    if (!sought.isEmpty() && roster.indexOf(me) == 0) {
      targets = targetsOf(me);
    }
    root = roster.get(0).rank();
    unswept =
        thorough && !lost.isEmpty()
            ? SWEEPS * targets.size()
            : Math.min(unswept, SWEEPS * targets.size());
    chances = new Chances(station, roster, me, sought);
    turn = 0;
    changedUs = station.nowUs();
    chanceUs = changedUs + station.pick((int) chances.gapUs());
  }

  /** The betters in order of preference; then, if there are few, the rest as ways round. */
  private List<Member> targetsOf(Member me) {
    List<Member> all = new ArrayList<>(sought);
    all.add(me);
    Roster whole = Roster.of(all);
    int place = whole.indexOf(me);
    List<Member> chosen =
        new ArrayList<>(
            new Shape(whole, place, new Shape.Terrain(links.isNetworkLarge(), false))
                .betters(MAX_BETTERS, MAX_BETTERS));
    // On a long way even the best root looks, as chance would find a single bridge too late.
    if ((!chosen.isEmpty() || tree.spanUs() >= Link.VERY_FAR_US) && sought.size() <= FEW) {
      chosen.addAll(whole.members().subList(place + 1, whole.size()));
    }
    return chosen;
  }

  public void onAnswer(Link link) {
    // At a heal everyone's greetings come at once, and one from each side's root is enough (L17).
    boolean mayGreet = !link.isCrowded() || (tree.isRoot() && !targets.isEmpty());
    if (mayGreet && missing.containsKey(link.name()) && tree.place().root() >= root) {
      greet(link);
    }
  }

  /** It is running and not in the group. Should it join again, it will look for us. */
  public void onAbsent(Link link) {
    Member member = missing.get(link.name());
    if (member != null && sought.remove(member) && targets.contains(member)) {
      targets.remove(member);
    }
  }

  public void poll() {
    // Under another root than the view's, a merge is already on its way.
    if (tree.place().root() < root) {
      healingUs = station.nowUs();
      return;
    }
    if (sought.isEmpty()) {
      return;
    }
    int sloth = station.nowUs() - changedUs > EAGER_US ? 4 : 1;
    if (tree.isRoot() && !targets.isEmpty() && station.agenda.due(roundUs + sloth * ROUND_US)) {
      roundUs = station.nowUs();
      station.agenda.wakeAt(roundUs + sloth * ROUND_US);
      round();
    }
    if (chances != null && station.agenda.due(chanceUs)) {
      chanceUs = station.nowUs() + sloth * chances.gapUs();
      Member member = chances.next();
      if (member != null && sought.contains(member) && !links.to(member.contact()).isCrowded()) {
        seek(member);
      }
    }
  }

  private void round() {
    for (Member member : targets) {
      if (links.isLively(member.name())) {
        seek(member);
      }
    }
    seek(targets.getFirst());
    if (station.nowUs() - healingUs < HEALING_US) {
      for (Member member : targets.subList(0, Math.min(SWEPT_PER_ROUND, targets.size()))) {
        if (links.to(member.contact()).hasSession()) {
          seek(member);
        }
      }
    }
    for (int count = Math.min(SWEPT_PER_ROUND, targets.size()); count > 0 && unswept > 0; count--) {
      seek(targets.get(Math.floorMod(-unswept--, targets.size())));
    }
    boolean mayDial = station.pick(ROUNDS_PER_DIAL) == 0;
    for (int tries = 0; tries < targets.size(); tries++) {
      Member member = targets.get(turn++ % targets.size());
      if (mayDial || links.to(member.contact()).hasSession()) {
        seek(member);
        return;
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
    if (station.nowUs() - greetedUs >= GREETING_GAP_US) {
      greetedUs = station.nowUs();
      Member member = missing.get(link.name());
      if (member != null && tree.isRoot() && member.rank() < tree.rank()) {
        // It outranks us whatever its root is, so a greeting would only cost a round trip.
        merge.join(link, member.rank());
      } else {
        merge.greet(link);
      }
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
