package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Seek;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for the members of the view that have dropped out of the tree, so that a roll call does
 * not leave behind one that is alive (T7). It probes them, and has its children probe them too,
 * which is SWIM's indirect probe. Whoever answers is invited in, and waited for.
 */
public final class Muster {
  private final Agenda agenda;
  private final Links links;
  private final Tree tree;
  private final Offers offers;
  private final ParentSelector selector;

  private Roster roster = Roster.EMPTY;
  private long view;
  private @Nullable Shape shape;
  private Map<Channel, BitSet> branches = Map.of();

  /** Those whom this member misses itself, and those whom it tries for its parent. */
  private final BitSet lost = new BitSet();

  private final BitSet asked = new BitSet();
  private final BitSet absent = new BitSet();

  /** The silent children that the others have been asked to try, which is done once. */
  private final Set<Link> passedOn = new HashSet<>();

  /** Those of the lost against whom nothing is known, and until when they are waited for. */
  private final BitSet expected = new BitSet();

  private long expectedUntilUs = LONG_AGO;

  /** This member has taken over as its site's head, and the others may not know it yet. */
  private boolean gathersSite;

  private long root;
  private long troubleUs = LONG_AGO;
  private long helpDueUs = LONG_AGO;
  private @Nullable Link soughtParent;
  private @Nullable Sweep sweep;
  private BitSet found = new BitSet();

  public Muster(Agenda agenda, Links links, Tree tree, Offers offers, ParentSelector selector) {
    this.agenda = agenda;
    this.links = links;
    this.tree = tree;
    this.offers = offers;
    this.selector = selector;
  }

  public void reshape(long newView, Roster newRoster, Shape newShape) {
    view = newView;
    roster = newRoster;
    shape = newShape;
    absent.clear();
    passedOn.clear();
    standDown();
  }

  /** Who answered by each child for the latest view. Until that settles, reports may lack them. */
  public void setBranches(Map<Channel, BitSet> placesByChild) {
    branches = placesByChild;
  }

  /** The child that spoke for the members at these places is suspect, or gone. */
  public void miss(Link child, BitSet places) {
    miss(places);
    miss(branches.getOrDefault(child, places));
    int place = roster.indexOf(child.name());
    if (place >= 0) {
      lost.set(place);
    }
    if (place >= 0 && child.isFar() && !absent.get(place) && passedOn.add(child)) {
      askChildren(place, child, true);
    }
  }

  /** Has some far children try a far neighbour that is silent, and the best near one too. */
  private void askChildren(int place, Link silent, boolean farOnes) {
    List<Link> fit =
        tree.children().stream()
            .map(child -> child.link)
            .filter(link -> link != silent && !link.isSuspect() && roster.indexOf(link.name()) >= 0)
            .sorted(Comparator.comparingInt(link -> roster.indexOf(link.name())))
            .toList();
    // The last in the roster has the thinnest uplink.
    boolean thin = Sweep.isThin(links, roster.members().getLast());
    int far = !farOnes ? 0 : thin ? Sweep.NARROW : fit.size();
    List<Link> helpers =
        Stream.concat(
                fit.stream().filter(link -> !link.isFar()).limit(1),
                fit.stream().filter(Link::isFar).limit(far))
            .toList();
    BitSet one = new BitSet();
    one.set(place);
    helpers.forEach(new Seek(tree.group(), view, one)::sendTo);
    helpers.stream()
        .filter(link -> link.isFar() || helpers.size() == 1)
        .mapToLong(Link::longRttUs)
        .min()
        .ifPresent(quickestUs -> awaitHelp(quickestUs + silent.longRttUs()));
  }

  /** A head may be the only one of its site that has lost the way out. */
  private void seekParent() {
    Link parent = tree.parentLink();
    if (parent == null || !parent.isFar() || !offers.isInDoubt(parent)) {
      soughtParent = null;
    } else if (parent != soughtParent && roster.indexOf(parent.name()) >= 0) {
      soughtParent = parent;
      askChildren(roster.indexOf(parent.name()), parent, false);
    }
  }

  /** These were in the tree when the roll was called, and have moved where it does not reach. */
  public void miss(BitSet places) {
    lost.or(places);
    troubleUs = agenda.nowUs();
  }

  /**
   * Their parent has left, which is no sign of a cut. So one lost probe must not leave them out.
   */
  public void expect(BitSet places) {
    miss(places);
    expected.or(places);
    expectedUntilUs = agenda.nowUs() + patienceUs(tree.roundTripUs());
  }

  /** A way round that takes two of the longest round trips is not waited for. */
  private void awaitHelp(long roundTripUs) {
    long waitUs = Math.min(roundTripUs, Promised.LONGEST_RTT_US + Promised.FADE_US / 2);
    helpDueUs = Math.max(helpDueUs, agenda.nowUs() + waitUs + Sweep.WAVE_US);
  }

  public void onSeek(Link from, Seek seek) {
    if (seek.view() == view && tree.isParent(from)) {
      asked.or(seek.places().get(0, roster.size()));
      troubleUs = agenda.nowUs();
    }
  }

  /** A member that has been invited may reply that it is in this tree already, and then lose it. */
  public void onHello(Link from, Hello hello) {
    boolean inside = hello.place().sure() && hello.place().root() == tree.place().root();
    boolean underWorseRoot =
        hello.place().sure() && tree.place().sure() && hello.place().root() > tree.place().root();
    for (Sweep.Target target : sweep == null ? List.<Sweep.Target>of() : sweep.targets()) {
      if (target.link == from && target.foundUs != NEVER && underWorseRoot) {
        offers.invite(from);
      }
      if (target.link == from && target.foundUs != NEVER && inside != isInside(target)) {
        target.foundUs = inside ? LONG_AGO : NEVER;
      }
    }
  }

  /** Whoever said that it was under our last root is not under this one, and may be lost too. */
  private void followRoot() {
    if (root != tree.place().root() && sweep != null) {
      sweep.tryAnew(Muster::isInside);
    }
    root = tree.place().root();
  }

  private static boolean isInside(Sweep.Target target) {
    return target.foundUs == LONG_AGO;
  }

  /** Whether a member that is not accounted for says that it is in this tree. */
  public boolean hasLatecomers() {
    return sweep != null && sweep.targets().stream().anyMatch(Muster::isInside);
  }

  /** That node says that it is not in the group. */
  public void onAbsent(Link link) {
    int place = roster.indexOf(link.name());
    if (place >= 0) {
      absent.set(place);
    }
  }

  /**
   * Looks for the members who should be below this one and are not.
   *
   * @param accounted the members for whom a child in good health speaks, and those who have left
   * @param wantsAll whether this member is a root that is short of members
   */
  public void poll(BitSet accounted, boolean wantsAll) {
    if (shape == null) {
      return;
    }
    seekParent();
    followRoot();
    BitSet wanted = wantsAll || selector.findsNobody() ? roster.everyone() : new BitSet();
    if (selector.headsItsSite()) {
      gathersSite = true;
      troubleUs = agenda.nowUs();
    }
    gathersSite = gathersSite && !selector.hasNearParent();
    if (agenda.nowUs() - troubleUs < patienceUs(tree.roundTripUs()) + tree.roundTripUs()) {
      wanted.or(lost);
      wanted.or(asked);
      if (gathersSite) {
        wanted.or(placesInSite(shape.me()));
      }
    }
    wanted.andNot(accounted);
    wanted.andNot(absent);
    expected.and(wanted);
    if (wanted.isEmpty()) {
      standDown();
    } else {
      seek(shape, roster.select(wanted));
    }
  }

  private BitSet placesInSite(Member member) {
    BitSet places = new BitSet();
    for (int place = 0; place < roster.size(); place++) {
      places.set(place, Rank.sameSite(roster.get(place).rank(), member.rank()));
    }
    return places;
  }

  private void seek(Shape current, List<Member> missing) {
    // A silent neighbour is being probed anyway, so the next of its site stands for the rest.
    missing.removeIf(member ->
        links.find(member.name()) instanceof Link link
            && (link.wasJustGivenUp()
                || link.isRevoked()
                || (isNeighbour(link) && link.isSuspect())));
    List<Member> targets = inTurn(current, missing);
    targets.removeIf(member -> links.find(member.name()) instanceof Link link && isNeighbour(link));
    sweep = sweep != null ? sweep : new Sweep(agenda, links, current.me().contact().site());
    // A search for a parent that has found nobody has been narrow already.
    sweep.poll(targets, selector.findsNobody() ? 0 : tree.roundTripUs(), _ -> {});
    found = new BitSet();
    for (Sweep.Target target : sweep.targets()) {
      if (target.hasAnswered() && target.link.run() == target.member.origin().run()) {
        if (target.foundUs == NEVER) {
          target.foundUs = agenda.nowUs();
          offers.invite(target.link);
        }
        found.set(
            roster.indexOf(target.member), !agenda.due(target.foundUs + patienceFor(target.link)));
      }
    }
  }

  /**
   * A member whose link is suspect for another group's sake is tried, but stands for nobody. Its
   * verdict will take it off the list, and the next of its site must not begin its turn only then.
   */
  private List<Member> inTurn(Shape current, List<Member> missing) {
    int depth = Sweep.depth(links);
    Set<Member> targets = new LinkedHashSet<>(current.inTurn(missing, depth, Sweep.MAX_TARGETS));
    if (missing.removeIf(this::awaitsVerdict)) {
      targets.addAll(current.inTurn(missing, depth, Sweep.MAX_TARGETS));
    }
    return new ArrayList<>(targets);
  }

  private boolean awaitsVerdict(Member member) {
    return links.find(member.name()) instanceof Link link && link.isWatched() && link.isSuspect();
  }

  private boolean isNeighbour(Link link) {
    return tree.child(link) != null || tree.edge(link) != null;
  }

  /** On a congested way in, its reply queues behind everybody's probes of whoever is lost here. */
  private long patienceFor(Link invited) {
    return patienceUs(invited.longRttUs())
        + (links.budget().isNarrow() ? Promised.DEEPEST_QUEUE_US / 2 : 0);
  }

  /** For one that is invited to find its own parent silent, attach and report. */
  private long patienceUs(long roundTripUs) {
    return Promised.FADE_US + 3 * Math.min(roundTripUs, tree.roundTripUs());
  }

  private void standDown() {
    passedOn.removeIf(child -> !child.isSuspect());
    gathersSite = false;
    if (sweep != null || !lost.isEmpty() || !asked.isEmpty()) {
      lost.clear();
      asked.clear();

      helpDueUs = LONG_AGO;
      sweep = null;
      found = new BitSet();
    }
  }

  /** Those who have answered here and are not yet in the tree. The set is never changed. */
  public BitSet found() {
    return found;
  }

  /** At a root: whether anyone is on the way, or has yet to be given the time to answer. */
  public boolean isPending() {
    return sweep != null && isPendingButFor(new BitSet());
  }

  /** The same, but for latecomers: to call again is quicker than to wait for them to move (V5). */
  public boolean isPendingButFor(BitSet latecomers) {
    return sweep != null
        && (found.stream().anyMatch(place -> !latecomers.get(place))
            || (!expected.isEmpty() && latecomers.isEmpty() && !agenda.due(expectedUntilUs))
            || sweep.isPending(tree.roundTripUs())
            || !agenda.due(helpDueUs));
  }

  /** Below the root: whether one that it has found is on its way, and needs this member. */
  public boolean awaitsFound(Predicate<Link> hasAnotherWay) {
    if (sweep == null || found.isEmpty()) {
      return false;
    }
    List<Member> members = roster.select(found);
    return found.stream().anyMatch(place -> !asked.get(place))
        || sweep.targets().stream()
            .anyMatch(each -> members.contains(each.member) && !hasAnotherWay.test(each.link));
  }
}
