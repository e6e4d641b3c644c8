package harrow.lab.schedule;

import harrow.lab.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The steps of a run so far, and the histories of the groups that anyone has asked about. */
public final class Chronicle {
  private final Plan plan;
  private final Situation initial;
  private final List<Step> steps = new ArrayList<>();
  private final Map<Integer, History> histories = new HashMap<>();

  public Chronicle(Plan plan) {
    this.plan = plan;
    this.initial = Situation.initial(plan);
  }

  public synchronized void add(Step step) {
    steps.add(step);
    histories.values().forEach(history -> history.add(step));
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
