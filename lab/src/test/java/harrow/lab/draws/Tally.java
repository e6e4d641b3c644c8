package harrow.lab.draws;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.ScenarioParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;

/** The program behind {@code scripts/draws}. It runs from source, on any build's jar. */
public final class Tally {
  private Tally() {}

  public static void main(String[] arguments) throws IOException {
    int count = Draw.COUNT;
    double load = 1;
    boolean verbose = false;
    List<Bar> bars = new ArrayList<>();
    int failed = 0;
    int runs = 0;
    for (Iterator<String> words = List.of(arguments).iterator(); words.hasNext(); ) {
      String word = words.next();
      switch (word) {
        case "-n" -> count = Integer.parseInt(words.next());
        case "-v" -> verbose = true;
        case "--load" -> load = Double.parseDouble(words.next());
        case "--bar" ->
            bars.add(
                Bar.Figure.valueOf(words.next().toUpperCase(Locale.ROOT))
                    .atMost(Double.parseDouble(words.next())));
        default -> {
          Plan plan = Plan.of(ScenarioParser.read(Path.of(word)), load);
          List<Draw> bad = Draw.first(count, plan, bars).stream().filter(Draw::failed).toList();
          System.out.printf(
              "%s: %d of %d %s %s%n",
              word,
              bad.size(),
              count,
              bad.stream().map(Draw::number).toList(),
              bad.stream().flatMap(draw -> draw.faults().keySet().stream()).distinct().toList());
          if (verbose) {
            bad.forEach(draw -> System.out.println("  " + draw));
          }
          failed += bad.size();
          runs += count;
        }
      }
    }
    System.out.printf("%d of %d runs failed%n", failed, runs);
  }
}
