package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;
import static java.util.stream.Collectors.toSet;

import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks for members that earlier views have lost, so that a heal is noticed (T8). The root tries
 * the best of them often, and the rest in turn. Other members try one at random now and then, in
 * case only they can reach across, and those of the smaller side try all ({@link Canvass}).
 */
public final class Scout {
  /** Overflow forgets those missing longest; the directory can still find them. */
  private static final int MAX_MISSING = Roster.MAX_MEMBERS;

  /** A round comes a fade after the last change at first, and later as the split grows old. */
  private static final long ROUND_US = Promised.FADE_US * 3 / 4;

  private static final int ROUNDS_IN_AGE = 80;
  private static final long LONGEST_ROUND_US = Promised.HEAL_US / 5;

  /** In the first round after a change all are tried, then half as many, down to this. */
  private static final int LEAST_IN_ROUND = 2;

  /**
   * One scout alone may know the way, or the address, so a few missing members are tried by many.
   */
  private static final int TRIES_IN_ROUND = 4;

  /**
   * A cut that follows the sites seldom heals between two other members and not between the heads.
   * Between them they make only so many tries in a round, since at the heal all land on one uplink.
   */
  private static final int LONG_SHOTS = 2;

  private final Station station;
  private final Links links;
  private final Tree tree;
  private final Offers offers;
  private final Canvass canvass;
  private final LinkedHashMap<String, Member> missing = new LinkedHashMap<>();
  private final Set<String> absent = new HashSet<>();

  /** The missing that have shown another rank than they were lost with, as in a renamed site. */
  private final Set<Member> reranked = new HashSet<>();

  /** By name, since a link that was never tried is forgotten, and made anew in the next round. */
  private final Set<String> asked = new HashSet<>();

  private Roster roster = Roster.EMPTY;
  private @Nullable Shape shape;

  /** Of the missing, those known only from the register. They do not look for this member. */
  private final List<Member> neverMet = new ArrayList<>();

  private List<Member> targets = List.of();
  private long root;
  private int scouts;
  private boolean longShot;
  private int inRound;
  private int turn;
  private long changedUs;
  private long roundUs = LONG_AGO;
  private long greetedUs = LONG_AGO;

  public Scout(Station station, Links links, Tree tree, Offers offers) {
    this.station = station;
    this.links = links;
    this.tree = tree;
    this.offers = offers;
    canvass = new Canvass(station, links);
  }

  /** A view was installed, without the members that were lost. */
  public void update(Roster roster, Shape shape, List<Member> lost) {
    Set<String> lostNames = lost.stream().map(Member::name).collect(toSet());
    neverMet.removeIf(member -> lostNames.contains(member.name()));
    for (Member member : lost) {
      missing.put(member.name(), member);
      absent.remove(member.name());
    }
    missing
        .values()
        .removeIf(member ->
            roster.indexOf(member.name()) >= 0
                || station.revocations.covers(member.name(), member.generation()));
    while (missing.size() >= MAX_MISSING) {
      missing.pollFirstEntry();
    }
    absent.retainAll(missing.keySet());
    neverMet.removeIf(member -> !missing.containsKey(member.name()));
    this.roster = roster;
    this.shape = shape;
    plan(shape);
    if (tree.isRoot()) {
      // The search before this view has probed them, and an answer may still be on its way.
      asked.addAll(lostNames);
    }
  }

  /**
   * Follows the register: looks for those as well, whom this member never saw go, and no longer for
   * any that has left the group for good. Returns whether anything changed.
   */
  public boolean revise(List<Member> others, Predicate<Member> hasLeft) {
    boolean changed = missing.values().removeIf(hasLeft);
    for (Member member : others) {
      if (missing.size() < MAX_MISSING - 1
          && roster.indexOf(member.name()) < 0
          && missing.putIfAbsent(member.name(), member) == null) {
        neverMet.add(member);
        changed = true;
      }
    }
    if (changed && shape != null) {
      neverMet.removeIf(member -> !missing.containsKey(member.name()));
      absent.retainAll(missing.keySet());
      plan(shape);
    }
    return changed;
  }

  /** The missing that are not known to be out of the group, best first. */
  private List<Member> sought() {
    return missing.values().stream()
        .filter(member -> !absent.contains(member.name()))
        .sorted()
        .toList();
  }

  private void plan(Shape shape) {
    root = shape.root().rank();
    reranked.removeIf(member -> !missing.containsValue(member));
    List<Member> sought = sought();
    targets = sought.isEmpty() ? List.of() : chooseTargets(roster, shape, sought);
    canvass.update(roster, shape.me(), sought, !neverMet.isEmpty());
    inRound = targets.size();
    turn = 0;
    asked.clear();
    changedUs = station.nowUs();
    roundUs = changedUs - station.pick((int) ROUND_US);
  }

  /** If only whole sites are missing, heads try heads. But anyone may be the way across. */
  private List<Member> chooseTargets(Roster roster, Shape shape, List<Member> sought) {
    Set<String> sites = new HashSet<>();
    roster.members().forEach(member -> sites.add(member.contact().site()));
    boolean wholeSites =
        sought.stream().noneMatch(member -> sites.contains(member.contact().site()));
    int place = roster.indexOf(shape.me());
    boolean head = place == 0 || !Rank.sameSite(roster.get(place - 1).rank(), shape.me().rank());
    boolean headsOnly = wholeSites && head;
    scouts = headsOnly ? sites.size() : roster.size();
    longShot = wholeSites && !head;
    // A site's head may be gone for good, so its deputy is tried as well.
    List<Member> all =
        new ArrayList<>(
            shape.inTurn(sought, headsOnly ? 2 * siteCount(sought) : MAX_MISSING, MAX_MISSING));
    all.remove(sought.getFirst());
    all.addFirst(sought.getFirst());
    return all;
  }

  private static int siteCount(List<Member> members) {
    return (int) members.stream().map(member -> member.contact().site()).distinct().count();
  }

  public void onAnswer(Link link) {
    Member member = missing.get(link.name());
    if (member == null || absent.contains(link.name())) {
      return;
    }
    // Links are shared, so this may be the answer to another group's probe.
    boolean ours = asked.remove(link.name());
    if (ours) {
      canvass.rest();
    }
    // A merge that is on its way may wait long for vetting (R7), and should bring this one too.
    if (member.rank() < root
        && tree.place().root() >= root
        && !reranked.contains(member)
        && link.run() == member.origin().run()
        && (ours || tree.isRoot())) {
      // Whatever its root is, it is better than ours, so a greeting would only cost a round trip.
      offers.addByRank(link, member.rank());
    } else if (ours && station.nowUs() - greetedUs >= ROUND_US) {
      greetedUs = station.nowUs();
      offers.greet(link);
    }
  }

  /** Or this member would hang itself from that one, and let go, at each of its answers. */
  public void onLead(Link parent, Place place) {
    if (missing.get(parent.name()) instanceof Member member
        && !place.path().contains(member.rank())) {
      reranked.add(member);
    }
  }

  /** It is running and not in the group. Should it join again, it will look for us. */
  public void onAbsent(Link link) {
    if (missing.containsKey(link.name()) && absent.add(link.name())) {
      targets = targets.stream().filter(member -> !member.name().equals(link.name())).toList();
      canvass.drop(link.name());
    }
  }

  public void poll() {
    // Under another root than the view's, a merge is already on its way.
    if (targets.isEmpty() || tree.place().root() < root) {
      return;
    }
    canvass.poll((member, inSite) -> ask(member).probeInTurn(inSite));
    long gapUs =
        Math.clamp((station.nowUs() - changedUs) / ROUNDS_IN_AGE, ROUND_US, LONGEST_ROUND_US);
    gapUs = tree.isRoot() ? gapUs : gapUs + SECOND;
    if (!station.agenda.due(roundUs + gapUs)) {
      return;
    }
    roundUs = station.nowUs();
    station.agenda.wakeAt(roundUs + gapUs);
    if (tree.isRoot()) {
      if (targets.getFirst().rank() < root) {
        ask(targets.getFirst()).probe();
      }
      for (int count = Math.min(inRound, Sweep.MAX_TARGETS); count > 0; count--) {
        ask(targets.get(turn++ % targets.size())).probeAtLeisure();
      }
      inRound = Math.max(LEAST_IN_ROUND, inRound / 2);
    } else {
      Member target = targets.get(station.pick(targets.size()));
      if (station.pick(scouts) < triesInRound(target)) {
        ask(target).probeAtLeisure();
      }
    }
  }

  /** Between them, the scouts dial each target about once in a round, or probe it a few times. */
  private int triesInRound(Member target) {
    boolean known = links.find(target.name()) instanceof Link link && link.hasSession();
    return longShot || (!Rank.sameSite(target.rank(), tree.rank()) && Sweep.isThin(links, target))
        ? LONG_SHOTS
        : targets.size() * (known ? TRIES_IN_ROUND : 1);
  }

  private Link ask(Member member) {
    asked.add(member.name());
    return links.to(member.contact());
  }

  public boolean seeks(String name) {
    return missing.containsKey(name);
  }

  public Collection<Member> missing() {
    return Collections.unmodifiableCollection(missing.values());
  }

  /** O9. The directory can still find them. */
  public void forgetMissing() {
    missing.clear();
    neverMet.clear();
    absent.clear();
    asked.clear();
    targets = List.of();
    canvass.stop();
  }

  /** How many members may yet come back. */
  public int expected() {
    return missing.size() - absent.size();
  }
}
