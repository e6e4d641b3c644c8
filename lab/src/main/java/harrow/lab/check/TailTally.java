package harrow.lab.check;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import harrow.lab.report.Tail;
import harrow.lab.schedule.Epoch;
import harrow.lab.schedule.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Collects the long waits, broken deadlines and needless views of some groups. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class TailTally {
  private static final long LONG_US = Tail.LONG_MS * 1000L;

  /** A number of long waits, and when the first and the last were due. */
  record Stretch(long waits, double fromS, double untilS) {
    Stretch plus(Stretch other) {
      return new Stretch(
          waits + other.waits, Math.min(fromS, other.fromS), Math.max(untilS, other.untilS));
    }
  }

  /** By group, and then by event. */
  Map<String, Map<String, Stretch>> longWaits = new TreeMap<>();

  List<Tail.Lapse> deadlines = new ArrayList<>();
  List<Tail.Lapse> needlessViews = new ArrayList<>();

  void waited(Evidence evidence, long dueUs, long waitUs) {
    if (waitUs > LONG_US) {
      Epoch epoch = evidence.history.at(dueUs + LONG_US);
      String event =
          epoch
              .step()
              .filter(step -> epoch.disturbed() || dueUs < step.atUs() + History.QUIET_US)
              .map(step ->
                  String.format(
                      Locale.ROOT, "%.2f s: %s", seconds(evidence, step.atUs()), step.describe()))
              .orElse("calm");
      double dueS = seconds(evidence, dueUs);
      longWaits
          .computeIfAbsent(evidence.group.name(), _ -> new TreeMap<>())
          .merge(event, new Stretch(1, dueS, dueS), Stretch::plus);
    }
  }

  void deadline(Evidence evidence, long atUs, String what) {
    deadlines.add(new Tail.Lapse(evidence.group.name(), seconds(evidence, atUs), what));
  }

  void needlessView(Evidence evidence, long atUs, String what) {
    needlessViews.add(new Tail.Lapse(evidence.group.name(), seconds(evidence, atUs), what));
  }

  /** Takes a tally of other groups. */
  void add(TailTally other) {
    longWaits.putAll(other.longWaits);
    deadlines.addAll(other.deadlines);
    needlessViews.addAll(other.needlessViews);
  }

  Tail report(long allWaits) {
    long all =
        longWaits.values().stream()
            .flatMap(byEvent -> byEvent.values().stream())
            .mapToLong(Stretch::waits)
            .sum();
    return new Tail(
        percent(all, allWaits),
        shares((_, event) -> event, allWaits),
        shares((group, _) -> group, allWaits),
        shares((group, event) -> group + ", " + event, allWaits),
        earliest(deadlines),
        earliest(needlessViews));
  }

  /** Adds up the stretches to whose group and event the function gives one name. */
  private List<Tail.Share> shares(BinaryOperator<String> name, long allWaits) {
    Map<String, Stretch> sums = new TreeMap<>();
    longWaits.forEach((group, byEvent) ->
        byEvent.forEach(
            (event, each) -> sums.merge(name.apply(group, event), each, Stretch::plus)));
    List<Tail.Share> shares = new ArrayList<>();
    sums.forEach((of, sum) ->
        shares.add(
            new Tail.Share(of, sum.waits, percent(sum.waits, allWaits), sum.fromS, sum.untilS)));
    return first(shares, Comparator.comparingLong(Tail.Share::waits).reversed());
  }

  private static List<Tail.Lapse> earliest(List<Tail.Lapse> lapses) {
    return first(
        lapses, Comparator.comparingDouble(Tail.Lapse::atS).thenComparing(Tail.Lapse::group));
  }

  private static <T> List<T> first(List<T> all, Comparator<T> order) {
    return all.stream().sorted(order).limit(Tail.MAX_LISTED).toList();
  }

  private static double percent(long part, long whole) {
    return 100.0 * part / Math.max(1, whole);
  }

  private static double seconds(Evidence evidence, long timeUs) {
    return (timeUs - evidence.zeroUs) / 1000 / 1000.0;
  }
}
