package harrow.lab.direct;

import harrow.lab.plan.Plan;
import harrow.lab.record.NodeRecord;
import harrow.lab.record.Recorder;
import harrow.lab.record.Recording;
import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord;
import harrow.lab.scenario.Disk;
import harrow.lab.scenario.Handling;
import harrow.lab.schedule.Chronicle;
import harrow.lab.schedule.History;
import harrow.lab.schedule.Schedule;
import harrow.lab.schedule.Situation;
import harrow.lab.schedule.Step;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plays a plan on a stage, for all of its nodes or for some. One thread drives it: {@link #start},
 * wait until {@link #unformed} is empty, {@link #begin}, {@link #advance} until {@link #over}, then
 * {@link #finish}. Times are microseconds on the stage's clock, which directors must share.
 */
public final class Director {
  /** Groups that have not formed after this long fail the run. */
  public static final long FORMING_US = 120_000_000;

  /** After the traffic stops, the run goes on for at most this long. */
  public static final long DRAIN_US = 15_000_000;

  /** After the end, a stage waits this long for the next outcome. A send is held for up to 30 s. */
  public static final long SETTLING_US = 40_000_000;

  private static final long TICK_US = 100_000;

  /** Lets the last deliveries and counters be read. */
  private static final long LINGER_US = 1_000_000;

  private record Playing(long zeroUs, Schedule schedule, Traffic traffic) {}

  private final Plan plan;
  private final Stage stage;
  private final Chronicle chronicle;
  private final Map<Integer, Application> applications = new LinkedHashMap<>();
  private @Nullable Playing playing;
  private long tickUs;
  private long lastStepUs = Long.MIN_VALUE / 2;
  private long overUs = Long.MAX_VALUE;

  /** Directs the nodes that the predicate accepts. */
  public Director(Plan plan, Stage stage, IntPredicate local) {
    this.plan = plan;
    this.stage = stage;
    this.chronicle = new Chronicle(plan);
    Rosters rosters = new Rosters(plan);
    IntStream.range(0, plan.nodes().size())
        .filter(local)
        .forEach(node ->
            applications.put(
                node, new Application(plan, rosters, chronicle, node, stage.statusDelayUs())));
    for (Plan.Group group : plan.groups()) {
      localMembers(group).forEach(node -> application(node).want(0, group.index(), true));
    }
  }

  public Application application(int node) {
    return Objects.requireNonNull(applications.get(node), "not a node of this director");
  }

  public Chronicle chronicle() {
    return chronicle;
  }

  public void start() {
    applications.keySet().forEach(node -> stage.start(node, Disk.EMPTY));
  }

  /** The groups whose local members are not yet in one view with all the members. */
  public List<Plan.Group> unformed() {
    return plan.groups().stream().filter(group -> !formed(group)).toList();
  }

  /** Makes this time 0. */
  public void begin(long zeroUs) {
    Traffic.Senders senders =
        new Traffic.Senders() {
          @Override
          public boolean isLocal(int node) {
            return applications.containsKey(node);
          }

          @Override
          public boolean isReady(int node, int group) {
            return application(node).ready(group);
          }
        };
    playing =
        new Playing(
            zeroUs, new Schedule(plan, zeroUs, stage::busiest), new Traffic(plan, zeroUs, senders));
    tickUs = zeroUs;
    stage.begin();
    applications.values().forEach(application -> application.measure(zeroUs));
  }

  /** Does all that is due, in order, and returns when to be called next. */
  public long advance(long nowUs) {
    Consumer<Arrival> send = arrival -> application(arrival.node()).offer(nowUs, arrival);
    for (long stepUs = playing().schedule().nextUs();
        stepUs <= nowUs;
        stepUs = playing().schedule().nextUs()) {
      arrivals(stepUs, send);
      playing().schedule().take().ifPresent(step -> perform(nowUs, step));
    }
    arrivals(nowUs + 1, send);
    if (tickUs <= nowUs) {
      tick(nowUs);
    }
    return Math.min(nextStepUs(), playing().traffic().nextUs());
  }

  /** When {@link #advance} is next due for anything but traffic. */
  public long nextStepUs() {
    return Math.min(tickUs, playing().schedule().nextUs());
  }

  /**
   * For a stage that offers traffic itself: takes what is due before a time, at most the next
   * step's.
   */
  public void arrivals(long beforeUs, Consumer<Arrival> sink) {
    playing().traffic().drain(beforeUs, chronicle.now(), sink);
  }

  /** Directors of one run must end together, so one that has only some nodes never ends early. */
  public boolean over(long nowUs) {
    return nowUs >= Math.min(overUs, lastUs());
  }

  /**
   * For a stage whose clients are not all read at one instant. What is not confirmed now is missed,
   * but until {@link #finish} members may still show that they had what was confirmed, and until
   * {@link #ignoreOutcomes} sends may still have their outcomes.
   */
  public void callTime() {
    applications.forEach((node, application) -> application.callTime(isReading(node)));
  }

  /** How many outcomes are owed to clients that are reading. */
  public int openSends() {
    return reading().mapToInt(Application::openSends).sum();
  }

  /** Whether any of those has been owed for so long that the checker may object. */
  public boolean hasOverdueSend(long nowUs) {
    return reading()
        .anyMatch(application -> application.hasSendOpenSince(nowUs - History.QUIET_US));
  }

  /** An outcome speaks of all members, so the last must be taken before any record is closed. */
  public void ignoreOutcomes() {
    applications.values().forEach(Application::ignoreOutcomes);
  }

  /** Marks what the nodes have queued by now. A run fails if it finishes with that unread. */
  public void mark(long nowUs) {
    reading().forEach(application -> application.mark(nowUs));
  }

  /** How many clients have yet to read up to the mark. */
  public int shortOfMark() {
    return (int) reading().filter(application -> !application.hasReadToMark()).count();
  }

  /** Ends the recording. If the run never began, time 0 is taken to be now. */
  public Recording finish(long nowUs) {
    Map<Integer, List<SeatRecord>> seats = new TreeMap<>();
    List<NodeRecord> nodes = new ArrayList<>();
    applications.forEach((node, application) ->
        nodes.add(
            application.finish(
                nowUs,
                isReading(node),
                seat -> seats.computeIfAbsent(seat.group(), _ -> new ArrayList<>()).add(seat))));
    return new Recording(
        plan, chronicle, playing == null ? nowUs : playing.zeroUs(), nowUs, seats, nodes);
  }

  private Stream<Application> reading() {
    return applications.keySet().stream().filter(this::isReading).map(this::application);
  }

  private boolean isReading(int node) {
    Situation now = chronicle.now();
    return !now.paused().get(node) && !now.stalled().get(node);
  }

  private void tick(long nowUs) {
    tickUs = nowUs + TICK_US;
    applications.values().forEach(application -> application.tick(nowUs));
    if (overUs == Long.MAX_VALUE && (nowUs >= lastUs() - LINGER_US || nothingLeft(nowUs))) {
      overUs = nowUs + LINGER_US;
      applications.values().forEach(application -> application.measure(nowUs));
    }
  }

  private boolean nothingLeft(long nowUs) {
    return applications.size() == plan.nodes().size()
        && nowUs >= lastUs() - DRAIN_US
        && !Handling.anyKept(plan.scenario())
        && nowUs >= lastStepUs + History.QUIET_US
        && playing().schedule().nextUs() >= lastUs()
        && plan.groups().stream().allMatch(group -> nowUs >= chronicle.of(group.index()).restUs())
        && applications.values().stream().allMatch(Application::idle);
  }

  private void perform(long nowUs, Step step) {
    Situation before = chronicle.now();
    Situation after = step.after();
    chronicle.add(step);
    lastStepUs = step.atUs();
    if (!after.network().equals(before.network())) {
      stage.network(after.network());
    }
    for (int group = 0; group < plan.groups().size(); group++) {
      if (before.members().get(group).equals(after.members().get(group))) {
        continue;
      }
      BitSet moved = (BitSet) before.members().get(group).clone();
      moved.xor(after.members().get(group));
      for (int node : moved.stream().toArray()) {
        playing().traffic().admit(group, node);
        if (applications.containsKey(node)) {
          application(node).want(nowUs, group, after.members().get(group).get(node));
        }
      }
    }
    applications.keySet().forEach(node -> change(nowUs, node, before, step));
  }

  private void change(long nowUs, int node, Situation before, Step step) {
    Situation after = step.after();
    if (before.clockOffsetsUs()[node] != after.clockOffsetsUs()[node]) {
      stage.clock(node, after.clockOffsetsUs()[node]);
    }
    if (after.down().get(node)) {
      if (!before.down().get(node)) {
        application(node).crashed(nowUs);
        stage.kill(node);
      }
      return;
    }
    if (before.down().get(node)) {
      stage.start(node, step.disk());
    }
    if (before.paused().get(node) != after.paused().get(node)) {
      stage.pause(node, after.paused().get(node));
    }
    if (after.stalled().get(node)) {
      application(node).stalled();
    }
    if (before.stalled().get(node) != after.stalled().get(node)) {
      stage.stall(node, after.stalled().get(node));
    }
  }

  private boolean formed(Plan.Group group) {
    Set<String> views = new HashSet<>();
    for (int node : localMembers(group)) {
      Optional<Recorder.Current> current = application(node).current(group.index());
      if (current.isEmpty()
          || current.get().rekeying()
          || current.get().roster().size() != group.members().size()) {
        return false;
      }
      views.add(current.get().view());
    }
    return views.size() <= 1;
  }

  private List<Integer> localMembers(Plan.Group group) {
    return group.members().stream().filter(applications::containsKey).toList();
  }

  private long lastUs() {
    return playing().zeroUs() + plan.scenario().durationUs() + DRAIN_US;
  }

  private Playing playing() {
    return Objects.requireNonNull(playing, "time 0 has not come");
  }
}
