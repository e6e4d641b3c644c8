package harrow.lab.schedule;

import harrow.lab.network.Network;
import harrow.lab.plan.Plan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One group from one touch until the next: who runs, and on which side. Immutable.
 *
 * <p>A <em>cluster</em> is a largest set of reading members that chains of links join, leaving out
 * the links on which the deadlines have lapsed. The largest cluster of a side is its <em>core</em>,
 * which is held to the deadlines. The rest of the side is excused. Usually the core is the side.
 */
public final class Epoch {
  public static final int NO_SIDE = Components.NONE;

  private final Plan plan;
  private final @Nullable Step step;
  private final Situation situation;
  private final int[] up;
  private final int[] relays;
  private final Components sides;
  private final Components clusters;
  private final int[][] cores;
  private final BitSet stretchedSides = new BitSet();
  private final boolean disturbed;
  private final long messageUs;

  Epoch(Plan plan, int group, @Nullable Step step, Situation situation) {
    this.plan = plan;
    this.step = step;
    this.situation = situation;
    up = up(group, situation);
    relays = runningRelays(situation);
    disturbed = beyondLimits(up) || Arrays.stream(up).anyMatch(situation.stalled()::get);
    sides =
        Components.through(relays, up, node -> !situation.longPaused().get(node), lasting()::joins);
    clusters = disturbed ? Components.through(relays, up, this::reads, this::linkedWell) : sides;
    cores = new int[sides.all().size()][0];
    for (int[] cluster : clusters.all()) {
      int side = sides.of(cluster[0]);
      if (cluster.length > cores[side].length) {
        cores[side] = cluster;
        stretchedSides.set(side, beyondLimits(cluster));
      }
    }
    int[] sites = sitesOf(situation.members().get(group).stream().toArray());
    messageUs =
        Arrays.stream(sites)
            .mapToLong(site -> sites.length > 1 ? situation.uplinks().get(site).messageUs() : 0)
            .max()
            .orElse(0);
  }

  /** The step that began it; empty for the first. */
  public Optional<Step> step() {
    return Optional.ofNullable(step);
  }

  /** The first epoch began long before any clock. */
  public long startUs() {
    return step == null ? Long.MIN_VALUE / 2 : step.atUs();
  }

  /** Each side's nodes, ascending. */
  public List<int[]> sides() {
    return sides.all();
  }

  /** {@link #NO_SIDE} for a node that is down, paused or no member. */
  public int sideOf(int node) {
    return sides.of(node);
  }

  /** The nodes of a side that are not excused, ascending. */
  public int[] core(int side) {
    return cores[side];
  }

  /** Whether this member is stalled, or behind a link on which the deadlines have lapsed. */
  public boolean excuses(int node) {
    return sideOf(node) != NO_SIDE && Arrays.binarySearch(cores[sideOf(node)], node) < 0;
  }

  /** Of the path between two nodes. */
  public Grade grade(int node, int other) {
    return situation.grade(situation.siteOf(node), situation.siteOf(other));
  }

  /** The network without its brief cuts. */
  public Network lasting() {
    return situation.lasting();
  }

  public boolean isDown(int node) {
    return situation.down().get(node);
  }

  /** Whether any member is stalled, or any link between members is beyond the limits. */
  public boolean disturbed() {
    return disturbed;
  }

  /** Whether both are in one cluster. */
  public boolean together(int node, int other) {
    return clusters.of(node) != Components.NONE && clusters.of(node) == clusters.of(other);
  }

  /** Whether a link within the core of this node's side is beyond the limits. */
  boolean stretches(int node) {
    return sideOf(node) != NO_SIDE && stretchedSides.get(sideOf(node));
  }

  /** The longest that a message in flight takes on the uplink of any member. */
  public long messageUs() {
    return messageUs;
  }

  /** Whether one of these members, or a relay between them, has a new address since that epoch. */
  public boolean readdressedSince(Epoch before, int[] nodes) {
    return before.lasting().placement().readdresses(lasting().placement(), withRelays(nodes));
  }

  boolean touchedBy(int group, Situation next) {
    int[] involved = withRelays(up);
    return !Arrays.equals(up, up(group, next))
        || differs(situation.longPaused(), next.longPaused())
        || differs(situation.stalled(), next.stalled())
        || regraded(involved, next)
        || relinked(involved, next.lasting())
        || lasting().placement().readdresses(next.lasting().placement(), involved)
        || touchedByRelays(group, next);
  }

  /** A group that needs no relay may still have had one as its way round a cut. */
  private boolean touchedByRelays(int group, Situation next) {
    return plan.relays().findAny().isPresent()
        && ((needRelays(up) && !Arrays.equals(relays, runningRelays(next)))
            || !Arrays.deepEquals(
                sides().toArray(), new Epoch(plan, group, null, next).sides().toArray()));
  }

  private int[] runningRelays(Situation in) {
    return plan.relays()
        .filter(node -> !in.down().get(node) && !in.longPaused().get(node))
        .toArray();
  }

  /** Whether these nodes span two sites that have no link of their own. */
  private boolean needRelays(int[] nodes) {
    return IntStream.of(sitesOf(nodes)).filter(lasting().placement()::hasNat).count() > 1;
  }

  private int[] withRelays(int[] nodes) {
    return relays.length > 0 && needRelays(nodes)
        ? IntStream.concat(IntStream.of(nodes), IntStream.of(relays)).toArray()
        : nodes;
  }

  private boolean differs(BitSet before, BitSet after) {
    return Arrays.stream(up).anyMatch(node -> before.get(node) != after.get(node));
  }

  private boolean regraded(int[] nodes, Situation next) {
    return !(situation.network().links().equals(next.network().links())
            && situation.uplinks().equals(next.uplinks()))
        && anyPair(nodes, (one, other) -> situation.grade(one, other) != next.grade(one, other));
  }

  private boolean relinked(int[] nodes, Network next) {
    if (!situation.lasting().cuts().equals(next.cuts())) {
      int[] samples = oneOfEachKind(nodes, next);
      for (int from : samples) {
        for (int to : samples) {
          if (situation.lasting().reaches(from, to) != next.reaches(from, to)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** A kind may be sampled twice. Every pair of a large group would take a lab's whole core. */
  private int[] oneOfEachKind(int[] nodes, Network next) {
    return IntStream.range(0, nodes.length)
        .filter(at ->
            at == 0
                || !lasting().alike(nodes[at - 1], nodes[at])
                || !next.alike(nodes[at - 1], nodes[at]))
        .map(at -> nodes[at])
        .toArray();
  }

  private boolean reads(int node) {
    return !situation.longPaused().get(node) && !situation.stalled().get(node);
  }

  private boolean linkedWell(int node, int other) {
    return lasting().joins(node, other) && grade(node, other) != Grade.LAPSED;
  }

  private boolean beyondLimits(int[] nodes) {
    return anyPair(nodes, (one, other) -> situation.grade(one, other) != Grade.WITHIN);
  }

  /** Tries every pair of these nodes' sites that has a link. */
  private boolean anyPair(int[] nodes, BiPredicate<Integer, Integer> test) {
    int[] sites = sitesOf(nodes);
    return Arrays.stream(sites)
        .anyMatch(one ->
            Arrays.stream(sites)
                .anyMatch(
                    other -> lasting().placement().haveLink(one, other) && test.test(one, other)));
  }

  private int[] sitesOf(int[] nodes) {
    return Arrays.stream(nodes).map(situation::siteOf).distinct().toArray();
  }

  private static int[] up(int group, Situation in) {
    return InForce.minus(in.members().get(group), in.down()).stream().toArray();
  }
}
