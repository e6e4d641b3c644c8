package harrow.lab.check;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import harrow.lab.record.NodeRecord;
import harrow.lab.record.RekeyCost;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.Spread;
import harrow.lab.record.Violations;
import harrow.lab.report.Timeline;
import harrow.lab.schedule.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What judging some groups and nodes found. Findings add up in any order, and Jackson can carry
 * them, so that a run can be judged in parts on many threads or machines. Not thread-safe.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class Findings {
  /** What came of one step. */
  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class Aftermath {
    Spread splits = new Spread();
    Spread heals = new Spread();
    Spread waits = new Spread();
    long slow;
    long unjudgedSplits;
    long unjudgedHeals;
  }

  Violations violations = Violations.none();
  Map<SeatRecord.Fate, Long> fates = new TreeMap<>();
  long resent;
  long deliveries;
  long needlessViews;
  long evictions;
  long auditedViews;
  long unaudited;
  Spread waits = new Spread();
  Spread hitWaits = new Spread();
  Spread calmWaits = new Spread();
  Spread calmDeliveries = new Spread();
  Spread urgentWaits = new Spread();
  Map<Integer, Spread> seconds = new TreeMap<>();
  Map<String, StageTally> stagesByGroup = new TreeMap<>();
  Map<Integer, Aftermath> steps = new TreeMap<>();
  List<Timeline.Group> lanes = new ArrayList<>();
  List<String> beyondLimits = new ArrayList<>();
  TailTally tail = new TailTally();
  KeptTally kept = new KeptTally();
  RekeyCost rekey = RekeyCost.NONE;
  Map<String, Long> counters = new TreeMap<>();
  List<Integer> peers = new ArrayList<>();

  public void add(NodeRecord node) {
    violations.addAll(node.violations());
    calmDeliveries.addAll(node.calmDelivery());
    rekey = rekey.plus(node.rekey());
    node.counters().forEach((name, value) -> counters.merge(name, value, Long::sum));
    peers.add(node.peers());
  }

  public void add(Violations more) {
    violations.addAll(more);
  }

  public void add(Findings other) {
    violations.addAll(other.violations);
    other.fates.forEach((fate, count) -> fates.merge(fate, count, Long::sum));
    resent += other.resent;
    kept.add(other.kept);
    tail.add(other.tail);
    deliveries += other.deliveries;
    needlessViews += other.needlessViews;
    evictions += other.evictions;
    auditedViews += other.auditedViews;
    unaudited += other.unaudited;
    waits.addAll(other.waits);
    hitWaits.addAll(other.hitWaits);
    calmWaits.addAll(other.calmWaits);
    calmDeliveries.addAll(other.calmDeliveries);
    urgentWaits.addAll(other.urgentWaits);
    other.seconds.forEach(
        (second, spread) -> seconds.computeIfAbsent(second, _ -> new Spread()).addAll(spread));
    stagesByGroup.putAll(other.stagesByGroup);
    other.steps.forEach((step, theirs) -> {
      Aftermath ours = aftermath(step);
      ours.splits.addAll(theirs.splits);
      ours.heals.addAll(theirs.heals);
      ours.waits.addAll(theirs.waits);
      ours.slow += theirs.slow;
      ours.unjudgedSplits += theirs.unjudgedSplits;
      ours.unjudgedHeals += theirs.unjudgedHeals;
    });
    other.lanes.forEach(this::add);
    beyondLimits.addAll(other.beyondLimits);
    rekey = rekey.plus(other.rekey);
    other.counters.forEach((name, value) -> counters.merge(name, value, Long::sum));
    peers.addAll(other.peers);
  }

  void add(Timeline.Group lane) {
    lanes.add(lane);
    lanes.sort(
        Comparator.comparingInt(Timeline.Group::size)
            .reversed()
            .thenComparing(Timeline.Group::name));
    if (lanes.size() > Timeline.MAX_GROUPS) {
      lanes.removeLast();
    }
  }

  void judged(Step step, boolean heal, long tookUs) {
    Aftermath aftermath = aftermath(step.index());
    (heal ? aftermath.heals : aftermath.splits).add(tookUs);
  }

  void unjudged(Step step, boolean heal) {
    Aftermath aftermath = aftermath(step.index());
    aftermath.unjudgedHeals += heal ? 1 : 0;
    aftermath.unjudgedSplits += heal ? 0 : 1;
  }

  Aftermath aftermath(int step) {
    return steps.computeIfAbsent(step, _ -> new Aftermath());
  }
}
