package harrow.lab.schedule;

import harrow.lab.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The steps of a run so far, and the histories of the groups that anyone has asked about. */
public final class Chronicle {
  private final Plan plan;
  private final Situation initial;
  private final List<Step> steps = new ArrayList<>();
  private final Map<Integer, History> histories = new HashMap<>();
  private final BitSet lost = new BitSet();
  private final List<Freeze> freezes = new ArrayList<>();

  public Chronicle(Plan plan) {
    this.plan = plan;
    this.initial = Situation.initial(plan);
  }

  public synchronized void add(Step step) {
    Step placed = lost.isEmpty() ? step : Loss.overlay(step, steps.size(), lost);
    steps.add(placed);
    histories.values().forEach(history -> history.add(placed));
  }

  /** The machine of these nodes is gone: they stay down, and no record of them will come. */
  public synchronized void lose(long zeroUs, long atUs, BitSet nodes) {
    lost.or(nodes);
    add(Loss.of(plan, zeroUs, atUs, nodes, now()));
  }

  public synchronized BitSet lost() {
    return (BitSet) lost.clone();
  }

  /** The scheduled steps again, with these losses, by time, in place of those noted so far. */
  public Chronicle withLosses(long zeroUs, Map<Long, BitSet> losses) {
    Chronicle revised = new Chronicle(plan);
    TreeMap<Long, BitSet> pending = new TreeMap<>(losses);
    for (Step step : steps()) {
      Map<Long, BitSet> earlier = pending.headMap(step.atUs());
      earlier.forEach((atUs, nodes) -> revised.lose(zeroUs, atUs, nodes));
      earlier.clear();
      if (!step.isLoss()) {
        revised.add(step);
      }
    }
    pending.forEach((atUs, nodes) -> revised.lose(zeroUs, atUs, nodes));
    return revised;
  }

  /** The finished run again, in which these freezes have paused their nodes. */
  public Chronicle withFreezes(long zeroUs, List<Freeze> seen) {
    Chronicle revised = new Chronicle(plan);
    revised.steps.addAll(Freeze.overlay(plan, zeroUs, initial, steps(), seen));
    revised.lost.or(lost());
    revised.freezes.addAll(seen);
    return revised;
  }

  public List<Freeze> freezes() {
    return List.copyOf(freezes);
  }

  public synchronized List<Step> steps() {
    return List.copyOf(steps);
  }

  public synchronized Situation now() {
    return steps.isEmpty() ? initial : steps.getLast().after();
  }

  public synchronized History of(int group) {
    return histories.computeIfAbsent(
        group,
        _ -> {
          History history = new History(plan, group, initial);
          steps.forEach(history::add);
          return history;
        });
  }
}
