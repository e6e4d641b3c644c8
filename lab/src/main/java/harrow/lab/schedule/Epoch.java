package harrow.lab.schedule;

import harrow.lab.network.Network;
import harrow.lab.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One group from one touch until the next: who runs, and on which side. Immutable. */
public final class Epoch {
  public static final int NO_SIDE = -1;

  private final Plan plan;
  private final @Nullable Step step;
  private final Situation situation;
  private final int[] up;
  private final int[] sideOf;
  private final List<int[]> sides = new ArrayList<>();
  private final boolean rough;
  private final boolean stalled;

  Epoch(Plan plan, int group, @Nullable Step step, Situation situation) {
    this.plan = plan;
    this.step = step;
    this.situation = situation;
    this.up = up(group, situation);
    this.sideOf = new int[up.length];
    this.rough = anyRough(situation);
    this.stalled = Arrays.stream(up).anyMatch(situation.stalled()::get);
    Arrays.fill(sideOf, NO_SIDE);
    for (int i = 0; i < up.length; i++) {
      if (sideOf[i] == NO_SIDE && !situation.longPaused().get(up[i])) {
        gather(i);
      }
    }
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
    return sides;
  }

  /** {@link #NO_SIDE} for a node that is down, paused or no member. */
  public int sideOf(int node) {
    int at = Arrays.binarySearch(up, node);
    return at < 0 ? NO_SIDE : sideOf[at];
  }

  /** The network without its brief cuts. */
  public Network lasting() {
    return situation.lasting();
  }

  public boolean isDown(int node) {
    return situation.down().get(node);
  }

  /**
   * Whether a stall, or conditions beyond the deadlines' limits, touch the group all through it.
   */
  public boolean disturbed() {
    return rough || stalled;
  }

  /** Whether both run and read, on one side, with no rough link between them. */
  public boolean together(int node, int other) {
    return sideOf(node) != NO_SIDE
        && sideOf(node) == sideOf(other)
        && !situation.stalled().get(node)
        && !situation.stalled().get(other)
        && !situation.rough(plan.siteOf(node), plan.siteOf(other));
  }

  boolean touchedBy(int group, Situation next) {
    return !Arrays.equals(up, up(group, next))
        || differs(situation.longPaused(), next.longPaused())
        || differs(situation.stalled(), next.stalled())
        || rough != anyRough(next)
        || relinked(next.lasting());
  }

  private boolean differs(BitSet before, BitSet after) {
    return Arrays.stream(up).anyMatch(node -> before.get(node) != after.get(node));
  }

  private boolean relinked(Network next) {
    if (!situation.lasting().cuts().equals(next.cuts())) {
      for (int from : up) {
        for (int to : up) {
          if (situation.lasting().reaches(from, to) != next.reaches(from, to)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean anyRough(Situation in) {
    int[] sites = Arrays.stream(up).map(plan::siteOf).distinct().toArray();
    return Arrays.stream(sites)
        .anyMatch(one -> Arrays.stream(sites).anyMatch(other -> in.rough(one, other)));
  }

  /** Makes a side of all that a chain of two-way links joins to this member. */
  private void gather(int first) {
    Network network = situation.lasting();
    int[] found = new int[up.length];
    int count = 0;
    found[count++] = up[first];
    sideOf[first] = sides.size();
    for (int visited = 0; visited < count && count < up.length; visited++) {
      for (int i = first + 1; i < up.length; i++) {
        if (sideOf[i] == NO_SIDE
            && !situation.longPaused().get(up[i])
            && network.reaches(found[visited], up[i])
            && network.reaches(up[i], found[visited])) {
          sideOf[i] = sides.size();
          found[count++] = up[i];
        }
      }
    }
    sides.add(Arrays.stream(found, 0, count).sorted().toArray());
  }

  private static int[] up(int group, Situation in) {
    return InForce.minus(in.members().get(group), in.down()).stream().toArray();
  }
}
