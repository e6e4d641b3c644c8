package harrow.lab.direct;

import harrow.lab.plan.Demand;
import harrow.lab.plan.Plan;
import harrow.lab.plan.Zipf;
import harrow.lab.scenario.Action;
import harrow.lab.scenario.Handling;
import harrow.lab.scenario.Scenario;
import harrow.lab.schedule.Situation;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The open-loop load. When each message is due, and whose it is, follow from the seed and the steps
 * alone, so directors need not talk to agree on it.
 */
final class Traffic {
  /** What only the director of a node knows. */
  interface Senders {
    boolean isLocal(int node);

    /** Whether a local node has a view yet, after a restart or a join. */
    boolean isReady(int node, int group);
  }

  private final class Source implements Comparable<Source> {
    final int index;
    final Demand demand;
    final Zipf zipf;
    final SplittableRandom random;
    double dueUs;
    int[] ranked;

    Source(int index, Demand demand, Zipf zipf) {
      this.index = index;
      this.demand = demand;
      this.zipf = zipf;
      random = demand.dice(plan);
      ranked = demand.senders(plan, random);
      dueUs = (double) zeroUs + demand.flow().fromUs();
    }

    @Override
    public int compareTo(Source other) {
      return dueUs == other.dueUs
          ? Integer.compare(index, other.index)
          : Double.compare(dueUs, other.dueUs);
    }

    /** Queues itself for its next message, if its window has room for one. */
    void advance() {
      dueUs -= StrictMath.log(1 - random.nextDouble()) * 1e6 / demand.perS();
      if (dueUs < zeroUs + demand.flow().untilUs()) {
        queue.add(this);
      }
    }
  }

  private final Plan plan;
  private final long zeroUs;
  private final Senders senders;
  private final PriorityQueue<Source> queue = new PriorityQueue<>();

  Traffic(Plan plan, long zeroUs, Senders senders) {
    this.plan = plan;
    this.zeroUs = zeroUs;
    this.senders = senders;
    List<Zipf> ranks =
        plan.scenario().traffic().stream()
            .map(flow -> new Zipf(flow.senderSkew(), plan.nodes().size()))
            .toList();
    List<Demand> demands = Demand.of(plan);
    BitSet joinable = joinable(plan);
    for (int i = 0; i < demands.size(); i++) {
      if (mayBeLocal(plan.groups().get(demands.get(i).group()), joinable)) {
        new Source(i, demands.get(i), ranks.get(demands.get(i).entry())).advance();
      }
    }
  }

  /** Each source has its own random stream, so one of a thousand directors can skip most. */
  private boolean mayBeLocal(Plan.Group group, BitSet joinable) {
    return group.members().stream().anyMatch(senders::isLocal)
        || (joinable.get(group.index())
            && group.pool().stream()
                .anyMatch(site -> plan.sites().get(site).nodes().anyMatch(senders::isLocal)));
  }

  /** The groups to which some event may add members. */
  private static BitSet joinable(Plan plan) {
    BitSet groups = new BitSet();
    for (Scenario.Event event : plan.scenario().events()) {
      if (event.action() instanceof Action.Join join) {
        groups.or(plan.groups(join.groups()));
      }
    }
    return groups;
  }

  long nextUs() {
    return queue.isEmpty() ? Long.MAX_VALUE : (long) queue.element().dueUs;
  }

  /** Joiners take the lowest ranks. */
  void admit(int group, int node) {
    for (Source source : queue) {
      if (source.demand.group() == group
          && Arrays.stream(source.ranked).noneMatch(n -> n == node)) {
        source.ranked =
            IntStream.concat(Arrays.stream(source.ranked), IntStream.of(node)).toArray();
      }
    }
  }

  /** Hands over the local nodes' messages that are due before this time. */
  void drain(long beforeUs, Situation now, Consumer<Arrival> sink) {
    while (nextUs() < beforeUs) {
      Source source = queue.remove();
      int group = source.demand.group();
      int bytes = source.demand.flow().bytes().draw(source.random);
      Handling handling = source.demand.flow().handling();
      int first = source.ranked[source.zipf.rank(source.random.nextDouble(), source.ranked.length)];
      int standIn = source.random.nextInt(source.ranked.length);
      OptionalInt sender = choose(source, first, standIn, node -> now.canSend(node, group));
      if (sender.isPresent() && senders.isLocal(sender.getAsInt())) {
        choose(
                source,
                sender.getAsInt(),
                standIn,
                node ->
                    senders.isLocal(node)
                        && now.canSend(node, group)
                        && senders.isReady(node, group))
            .ifPresent(node ->
                sink.accept(new Arrival((long) source.dueUs, node, group, bytes, handling)));
      }
      source.advance();
    }
  }

  private static OptionalInt choose(Source source, int first, int standIn, IntPredicate able) {
    if (able.test(first)) {
      return OptionalInt.of(first);
    }
    int[] ranked = source.ranked;
    return IntStream.range(0, ranked.length)
        .map(i -> ranked[(standIn + i) % ranked.length])
        .filter(able)
        .findFirst();
  }
}
