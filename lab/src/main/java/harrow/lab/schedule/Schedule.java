package harrow.lab.schedule;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.Action;
import harrow.lab.scenario.Disk;
import harrow.lab.scenario.Scenario;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Turns a plan's events into steps, in order. They follow from the seed and from the answers to
 * "who is busiest", so directors that are given the same answers take the same steps.
 */
public final class Schedule {
  /** A restart is still under way for about this long. */
  private static final long RESTART_US = 2_000_000;

  private enum Kind {
    UNDO,
    DO,
    TRAFFIC
  }

  private record Item(long atUs, Kind kind, Occurrence occurrence) {}

  private final Plan plan;
  private final long zeroUs;
  private final ToIntFunction<List<Integer>> busiest;
  private final InForce inForce;
  private final ArrayDeque<Item> agenda;
  private final Map<Occurrence, String> descriptions = new HashMap<>();
  private final long[] restartingUntilUs;
  private Situation now;
  private int steps;

  public Schedule(Plan plan, long zeroUs, ToIntFunction<List<Integer>> busiest) {
    this.plan = plan;
    this.zeroUs = zeroUs;
    this.busiest = busiest;
    this.inForce = new InForce(plan);
    this.now = inForce.situation(0);
    this.restartingUntilUs = new long[plan.nodes().size()];
    List<Item> items = new ArrayList<>();
    for (Occurrence occurrence : Occurrence.of(plan)) {
      items.add(new Item(occurrence.startUs(), Kind.DO, occurrence));
      OptionalLong forUs = occurrence.event().forUs();
      if (forUs.isPresent()) {
        items.add(new Item(occurrence.startUs() + forUs.getAsLong(), Kind.UNDO, occurrence));
      }
    }
    for (Scenario.Flow flow : plan.scenario().traffic()) {
      LongStream.of(flow.fromUs(), flow.untilUs()).forEach(atUs -> items.add(trafficChange(atUs)));
    }
    items.sort(Comparator.comparingLong(Item::atUs).thenComparing(Item::kind));
    agenda = new ArrayDeque<>(items);
  }

  /** When {@link #take} is next due, on the stage's clock. */
  public long nextUs() {
    return agenda.isEmpty() ? Long.MAX_VALUE : zeroUs + agenda.getFirst().atUs();
  }

  /** Takes the next item, which may turn out to change nothing. */
  public Optional<Step> take() {
    Item item = agenda.removeFirst();
    return switch (item.kind()) {
      case DO -> Optional.of(perform(item));
      case UNDO -> inForce.undo(item.occurrence()).map(fault -> undo(item, fault));
      case TRAFFIC ->
          UplinkLoad.grades(inForce.situation(item.atUs()).uplinks())
                  .equals(UplinkLoad.grades(now.uplinks()))
              ? Optional.empty()
              : Optional.of(step(item, "the traffic crosses a limit of an uplink", Disk.KEPT));
    };
  }

  private Step perform(Item item) {
    Occurrence occurrence = item.occurrence();
    BitSet busy = inForce.awaitingUndoing();
    IntStream.range(0, restartingUntilUs.length)
        .filter(node -> restartingUntilUs[node] > item.atUs())
        .forEach(busy::set);
    Aim aim = new Aim(plan, now, busy, plan.dice().stream(occurrence.draw(), 0), busiest);
    inForce.apply(occurrence, aim.draw(occurrence.event().action()));
    String what = (occurrence.event().verb() + " " + aim.struck()).strip();
    descriptions.put(occurrence, what);
    return step(item, what, Disk.KEPT);
  }

  private Step undo(Item item, Fault fault) {
    String what = Objects.requireNonNull(descriptions.remove(item.occurrence()));
    if (fault instanceof Fault.Crashed(BitSet nodes, Disk disk)) {
      nodes.stream().forEach(node -> restartingUntilUs[node] = item.atUs() + RESTART_US);
      return step(item, what, disk);
    }
    return step(item, what, Disk.KEPT);
  }

  private Step step(Item item, String what, Disk disk) {
    now = inForce.situation(item.atUs());
    return new Step(
        steps++,
        zeroUs + item.atUs(),
        item.occurrence(),
        item.kind() == Kind.UNDO,
        what,
        disk,
        now);
  }

  /** A burst that crowds an uplink acts on the deadlines as a degrade does, so it is a step too. */
  private static Item trafficChange(long atUs) {
    Scenario.Event none =
        new Scenario.Event(
            "traffic",
            "traffic",
            new Action.Heal(),
            atUs,
            OptionalLong.empty(),
            OptionalLong.empty(),
            atUs,
            0);
    return new Item(atUs, Kind.TRAFFIC, new Occurrence(none, atUs, atUs, "traffic"));
  }
}
