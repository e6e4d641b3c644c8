package harrow.lab.check;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import harrow.lab.report.Anatomy;
import harrow.lab.report.Anatomy.Stage;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Sums the stages of finite waits by their length, so that any band of them can be told apart. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class StageTally {
  /** A band is a whole number of steps, so its edges are out by up to 9%. */
  private static final int STEPS_PER_DOUBLING = 8;

  private static final int GROUPS_NAMED = 10;

  @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
  static final class Sum {
    long count;
    long[] stagesUs = new long[Stage.values().length];

    void add(long waits, long[] timesUs) {
      count += waits;
      Arrays.setAll(stagesUs, stage -> stagesUs[stage] + timesUs[stage]);
    }

    static Sum of(Collection<Sum> sums) {
      Sum all = new Sum();
      sums.forEach(sum -> all.add(sum.count, sum.stagesUs));
      return all;
    }

    Map<Stage, Double> meanMs() {
      Map<Stage, Double> means = new EnumMap<>(Stage.class);
      for (Stage stage : Stage.values()) {
        means.put(stage, Math.round(stagesUs[stage.ordinal()] / 100.0 / count) / 10.0);
      }
      return means;
    }
  }

  long longestUs;
  long longestDueUs;
  NavigableMap<Integer, Sum> steps = new TreeMap<>();

  /** Takes when it was due, from time 0. */
  void add(long dueUs, long[] timesUs) {
    long waitUs = Arrays.stream(timesUs).sum();
    int step = (int) (STEPS_PER_DOUBLING * Math.log(Math.max(1, waitUs)) / Math.log(2));
    steps.computeIfAbsent(step, _ -> new Sum()).add(1, timesUs);
    if (waitUs > longestUs) {
      longestUs = waitUs;
      longestDueUs = dueUs;
    }
  }

  /** Takes each group's tally, by its name. */
  static Anatomy anatomy(Map<String, StageTally> groups) {
    StageTally all = new StageTally();
    for (StageTally group : groups.values()) {
      group.steps.forEach((step, sum) ->
          all.steps.computeIfAbsent(step, _ -> new Sum()).add(sum.count, sum.stagesUs));
    }
    if (all.steps.isEmpty()) {
      return Anatomy.NONE;
    }
    int slow = all.stepAt(0.99);
    Sum slowest = all.from(slow);
    List<Anatomy.Group> worst =
        groups.entrySet().stream()
            .filter(each -> each.getValue().from(slow).count > 0)
            .map(each -> each.getValue().describe(each.getKey(), slow, slowest.count))
            .sorted(Comparator.comparingDouble(Anatomy.Group::share).reversed())
            .limit(GROUPS_NAMED)
            .toList();
    Sum typical = Sum.of(all.steps.subMap(all.stepAt(0.4), true, all.stepAt(0.6), true).values());
    return new Anatomy(typical.meanMs(), slowest.meanMs(), worst);
  }

  private Anatomy.Group describe(String name, int slow, long ofAll) {
    Sum own = from(slow);
    return new Anatomy.Group(
        name, 100.0 * own.count / ofAll, longestUs / 1e3, longestDueUs / 1e6, own.meanMs());
  }

  private Sum from(int step) {
    return Sum.of(steps.tailMap(step, true).values());
  }

  private int stepAt(double quantile) {
    double left = quantile * Sum.of(steps.values()).count;
    for (Map.Entry<Integer, Sum> step : steps.entrySet()) {
      left -= step.getValue().count;
      if (left < 0) {
        return step.getKey();
      }
    }
    return steps.lastKey();
  }
}
