package harrow.lab.draws;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.plan.Plan;
import harrow.lab.report.Report;
import harrow.lab.scenario.ScenarioParser;
import harrow.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds scenarios to every promise, but for what {@code open-bugs.txt} expects of each. */
public final class OpenBugs {
  private static final Path LIST = Path.of("open-bugs.txt");

  /** Only time may be lost. No line can excuse a wrong key, order or outcome. */
  private static final Set<String> EXCUSABLE =
      Stream.concat(
              Stream.of("late", "unanswered", "missed", "needless"),
              Stream.of(Bar.Figure.values()).map(Bar.Figure::key))
          .collect(Collectors.toSet());

  /** How many of the ten may fail. It is written among the kinds. */
  private static final String DRAWS = "draws";

  /**
   * @param kinds how a draw may fail, each with the most that it may amount to
   */
  record Line(String scenario, String bug, Map<String, Double> kinds, double draws) {
    static Line parse(String text) {
      List<String> words = List.of(text.trim().split("\\s+"));
      assertThat(words).as("a scenario, a bug, and how it fails").hasSizeGreaterThan(2);
      Map<String, Double> kinds = new HashMap<>();
      for (String word : words.subList(2, words.size())) {
        String[] parts = word.split("<=", 2);
        kinds.put(
            parts[0], parts.length > 1 ? Double.parseDouble(parts[1]) : Double.POSITIVE_INFINITY);
      }
      double draws = kinds.getOrDefault(DRAWS, Double.POSITIVE_INFINITY);
      kinds.remove(DRAWS);
      assertThat(kinds.keySet()).as(text).isSubsetOf(EXCUSABLE);
      return new Line(words.get(0), words.get(1), kinds, draws);
    }

    boolean isBounded() {
      return Double.isFinite(draws) && kinds.values().stream().allMatch(Double::isFinite);
    }

    void expectOf(List<Draw> all) throws Throwable {
      for (Draw draw : all) {
        assertThat(draw.faults().keySet()).as("%s, %s", scenario, draw).isSubsetOf(kinds.keySet());
        draw.faults()
            .forEach((kind, fault) ->
                assertThat(fault.amount())
                    .as("%s is worse than %s: %s", scenario, bug, draw)
                    .isLessThanOrEqualTo(kinds.get(kind)));
      }
      List<Draw> failing = all.stream().filter(Draw::failed).toList();
      assertThat((double) failing.size())
          .as("%s fails more often than by %s: %s", scenario, bug, failing)
          .isLessThanOrEqualTo(draws);
      ExpectedFailure.expect(
          bug + " in " + scenario,
          "failing draws",
          () -> assertThat(failing).as("failing draws").isEmpty());
    }
  }

  private OpenBugs() {}

  /**
   * Runs a scenario under its own draw, or under ten if it is listed.
   *
   * @param scenario its path in scenarios/, without the ending
   * @param threads for a single draw
   * @return the report of its own draw
   */
  public static Report check(String scenario, double load, int threads, Bar... bars)
      throws Throwable {
    Plan plan = Plan.of(ScenarioParser.read(fileOf(scenario)), load);
    Optional<Line> line = lines().stream().filter(each -> each.scenario.equals(scenario)).findAny();
    if (line.isPresent()) {
      List<Draw> draws = Draw.first(Draw.COUNT, plan, List.of(bars));
      line.get().expectOf(draws);
      return draws.getFirst().report();
    }
    Draw own = Draw.of(0, plan, threads, List.of(bars));
    assertThat(own.faults()).as("%s, which lab/%s does not list", scenario, LIST).isEmpty();
    return own.report();
  }

  /** The names of all that a folder of scenarios/ holds. */
  public static List<String> scenariosIn(String folder) throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../scenarios", folder))) {
      return files
          .map(file -> folder + "/" + file.getFileName().toString().replace(".toml", ""))
          .sorted()
          .toList();
    }
  }

  static Path fileOf(String scenario) {
    return Path.of("../scenarios", scenario + ".toml");
  }

  static List<Line> lines() throws IOException {
    return Files.readAllLines(LIST).stream()
        .filter(text -> !text.isBlank() && !text.startsWith("#"))
        .map(Line::parse)
        .toList();
  }
}
