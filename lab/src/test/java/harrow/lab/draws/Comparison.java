package harrow.lab.draws;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Whether the later of two sets of runs of one trial fails more often, or worse. */
record Comparison(List<Draw> before, List<Draw> after) {
  Counts failures() {
    return Counts.of("it failed", Draw::failed, before, after);
  }

  Counts beyond(String kind, double amount) {
    return Counts.of(
        "%s was over %s".formatted(kind, Lines.number(amount)),
        draw -> draw.amount(kind) > amount,
        before,
        after);
  }

  /**
   * The sign of harm that luck explains least. Each kind of fault is counted where it shows at all,
   * where it is beyond its earlier median, and where it is beyond its earlier worst.
   */
  Counts strongestSign() {
    List<Counts> signs = new ArrayList<>(List.of(failures()));
    for (String kind : kindsIn(after)) {
      double[] amounts = amountsOf(kind, before);
      DoubleStream marks =
          amounts.length == 0
              ? DoubleStream.of(0)
              : DoubleStream.of(0, amounts[amounts.length / 2], amounts[amounts.length - 1]);
      marks.forEach(mark -> signs.add(beyond(kind, mark)));
    }
    return signs.stream().min(Comparator.comparingDouble(Counts::p)).orElseThrow();
  }

  /** The fall in how often it fails, or in how often one kind shows, that luck explains least. */
  Counts strongestGain() {
    Comparison back = reversed();
    return Stream.concat(
            Stream.of(back.failures()), kindsIn(before).stream().map(kind -> back.beyond(kind, 0)))
        .min(Comparator.comparingDouble(Counts::p))
        .orElseThrow();
  }

  /** Whether no rate and no worst amount is higher than before, with no allowance for luck. */
  boolean nothingRose() {
    List<Counts> all = new ArrayList<>(List.of(failures()));
    for (String kind : kindsIn(after)) {
      all.add(beyond(kind, 0));
      all.add(beyond(kind, DoubleStream.of(amountsOf(kind, before)).max().orElse(0)));
    }
    return all.stream().noneMatch(Counts::rose);
  }

  boolean hasNewKind() {
    return !kindsIn(before).containsAll(kindsIn(after));
  }

  Comparison reversed() {
    return new Comparison(after, before);
  }

  static List<String> kindsIn(List<Draw> draws) {
    Stream<String> kinds = draws.stream().flatMap(draw -> draw.faults().keySet().stream());
    return kinds.distinct().sorted().toList();
  }

  /** Of the runs that had this kind of fault, in rising order. */
  static double[] amountsOf(String kind, List<Draw> draws) {
    return draws.stream()
        .mapToDouble(draw -> draw.amount(kind))
        .filter(a -> a > 0)
        .sorted()
        .toArray();
  }
}
