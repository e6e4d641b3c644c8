package harrow.lab.draws;

import harrow.lab.draws.Build.Span;
import harrow.lab.draws.Gate.Ruling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The program behind {@code lab/scripts/draws}. */
@Command(
    name = "draws",
    description = "Plays the lab's trials under many draws of the nodes' random numbers.",
    footer =
        "A TRIAL is a name from lab/baseline.txt, a pattern such as 'regressions/*', or a scenario's file.")
final class Draws {
  private static final String TRIAL = "TRIAL";

  /** Fewer would leave so much to luck that the gate could refuse little. */
  private static final int LEAST_RECORDED = 30;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT)
  boolean help;

  @Option(
      names = "-n",
      scope = ScopeType.INHERIT,
      description = "Runs of each trial. Default: 100, or all seeds of a hunt four times.")
  int runs;

  @Option(names = "-v", scope = ScopeType.INHERIT, description = "Say how each failing run failed.")
  boolean verbose;

  private final SortedMap<String, Baseline> baselines;

  private Draws(SortedMap<String, Baseline> baselines) {
    this.baselines = baselines;
  }

  static void main(String[] arguments) throws IOException {
    CommandLine line = new CommandLine(new Draws(Baseline.read(Baseline.FILE)));
    line.setExecutionExceptionHandler((problem, _, _) -> {
      if (!(problem instanceof IllegalArgumentException || problem instanceof IOException)) {
        throw problem;
      }
      System.err.println("draws: " + problem.getMessage());
      return 2;
    });
    System.exit(line.execute(arguments));
  }

  @Command(description = "Judge the working tree as the tests do. Default: every trial.")
  int judge(@Parameters(paramLabel = TRIAL, defaultValue = "**") List<String> names)
      throws IOException {
    baselines.putAll(Baseline.inForce());
    List<Ruling> rulings = new ArrayList<>();
    try (ExecutorService cores = Tally.cores()) {
      Gate gate = new Gate(cores);
      List<CompletableFuture<Ruling>> pending =
          Trials.matching(names).stream()
              .map(trial -> gate.judge(trial, baselineOf(trial)))
              .toList();
      for (CompletableFuture<Ruling> each : pending) {
        Ruling ruling = each.join();
        rulings.add(ruling);
        System.out.println((ruling.harm().isPresent() ? "RED   " : "green ") + ruling);
      }
    }
    Optional<String> pooled = Gate.pooledHarm(rulings);
    pooled.ifPresent(harm -> System.out.println("RED   " + harm));
    long red = rulings.stream().filter(ruling -> ruling.harm().isPresent()).count();
    System.out.println(red + " of " + rulings.size() + " trials are red");
    return red > 0 || pooled.isPresent() ? 1 : 0;
  }

  @Command(description = "Say how often and how badly trials fail.")
  void measure(
      @Option(
              names = "--at",
              paramLabel = "COMMIT",
              defaultValue = Build.WORKING_TREE,
              description = "Default: the working tree.")
          String commit,
      @Parameters(paramLabel = TRIAL, arity = "1..*") List<String> names)
      throws IOException {
    new Build(commit, verbose)
        .play(spans(names))
        .forEach((name, result) -> System.out.println(name + "\n" + summary(result)));
  }

  @Command(description = "Play trials on two versions of the code, and say which is worse.")
  int compare(
      @Option(names = "--before", paramLabel = "COMMIT", description = "Default: the baseline's.")
          String older,
      @Option(
              names = "--after",
              paramLabel = "COMMIT",
              defaultValue = Build.WORKING_TREE,
              description = "Default: the working tree.")
          String newer,
      @Parameters(paramLabel = TRIAL, arity = "1..*") List<String> names)
      throws IOException {
    List<Span> spans = spans(names);
    Map<String, Baseline> before =
        older == null ? playAtBaselines(spans) : new Build(older, verbose).play(spans);
    Map<String, Baseline> after = new Build(newer, verbose).play(spans);
    List<Counts> failures = new ArrayList<>();
    boolean anyWorse = false;
    for (String name : after.keySet()) {
      Comparison both = new Comparison(before.get(name).runs(), after.get(name).runs());
      boolean worse =
          both.strongestSign().p() < Gate.HARM
              || !both.after().stream().allMatch(Draw::lostOnlyTime);
      boolean better = both.reversed().strongestSign().p() < Gate.HARM;
      System.out.printf(
          "%s: %s; %s%n%s%n%s%n",
          name,
          worse ? "WORSE" : better ? "better" : "no clear difference",
          both.strongestSign(),
          summary(before.get(name)),
          summary(after.get(name)));
      failures.add(both.failures());
      anyWorse |= worse;
    }
    double p = Counts.pooledP(failures);
    System.out.printf(
        "In all, %d runs failed before and %d after (p = %.2g)%n",
        failures.stream().mapToInt(Counts::before).sum(),
        failures.stream().mapToInt(Counts::after).sum(),
        p);
    return anyWorse || p < Gate.HARM ? 1 : 0;
  }

  @Command(description = "Add further runs to trials' baselines, each at its own commit.")
  void extend(@Parameters(paramLabel = TRIAL, arity = "1..*") List<String> names)
      throws IOException {
    List<Span> further = new ArrayList<>();
    for (Span span : spans(names)) {
      int known = baselineOf(span.trial()).runs().size();
      further.add(new Span(span.trial(), known, known + span.end()));
    }
    playAtBaselines(further)
        .forEach((name, more) -> {
          Baseline old = baselines.get(name);
          List<Draw> all = Stream.concat(old.runs().stream(), more.runs().stream()).toList();
          adopt(name, new Baseline(old.commit(), old.runMs(), all));
        });
    Baseline.write(Baseline.FILE, baselines);
  }

  @Command(
      name = "record",
      description =
          "Give a new trial its baseline, or lower the baseline of one that has improved.")
  void recordBaselines(
      @Option(
              names = "--at",
              paramLabel = "COMMIT",
              defaultValue = "HEAD",
              description = "Default: HEAD.")
          String commit,
      @Parameters(paramLabel = TRIAL, arity = "1..*") List<String> names)
      throws IOException, InterruptedException {
    List<Span> enough = new ArrayList<>();
    for (Span span : spans(names)) {
      int least = Math.max(LEAST_RECORDED, baselineOf(span.trial()).runs().size());
      enough.add(new Span(span.trial(), 0, Math.max(least, span.end())));
    }
    new Build(commit, verbose)
        .pinned()
        .play(enough)
        .forEach((name, fresh) -> {
          Baseline old = baselines.get(name);
          if (old == null || new Comparison(old.runs(), fresh.runs()).nothingRose()) {
            adopt(name, fresh);
          } else {
            System.out.printf(
                "%s keeps its baseline, which may only fall%n%s%n%s%n",
                name, summary(old), summary(fresh));
          }
        });
    Baseline.write(Baseline.FILE, baselines);
  }

  private void adopt(String name, Baseline fresh) {
    Baseline old = Objects.requireNonNullElse(baselines.put(name, fresh), Baseline.NONE);
    boolean newBug = old.failures() == 0 && fresh.failures() > 0;
    System.out.println(name + (newBug ? " is an open bug: list it in docs/defects.md" : ""));
    System.out.println(summary(fresh));
  }

  private Map<String, Baseline> playAtBaselines(List<Span> spans) throws IOException {
    Function<Span, String> commit =
        span -> {
          if (!baselines.containsKey(span.trial().name())) {
            throw new IllegalArgumentException(
                span.trial() + " has no baseline: use record, or compare --before");
          }
          return baselineOf(span.trial()).commit();
        };
    Map<String, Baseline> results = new TreeMap<>();
    for (var each : spans.stream().collect(Collectors.groupingBy(commit)).entrySet()) {
      results.putAll(new Build(each.getKey(), verbose).play(each.getValue()));
    }
    return results;
  }

  private List<Span> spans(List<String> names) {
    return Trials.matching(names).stream()
        .map(trial -> new Span(trial, 0, runs > 0 ? runs : Math.max(100, 4 * trial.seeds())))
        .toList();
  }

  private Baseline baselineOf(Trial trial) {
    return baselines.getOrDefault(trial.name(), Baseline.NONE);
  }

  private static String summary(Baseline result) {
    StringJoiner text = new StringJoiner("; ");
    text.add(
        "  %-8s %d of %d failed"
            .formatted(result.commit(), result.failures(), result.runs().size()));
    for (String kind : Comparison.kindsIn(result.runs())) {
      double[] amounts = Comparison.amountsOf(kind, result.runs());
      text.add(
          "%s in %d (median %s, worst %s)"
              .formatted(
                  kind,
                  amounts.length,
                  Lines.number(amounts[amounts.length / 2]),
                  Lines.number(amounts[amounts.length - 1])));
    }
    result.runs().stream()
        .flatMap(draw -> draw.figures().entrySet().stream())
        .collect(
            Collectors.groupingBy(
                Map.Entry::getKey, TreeMap::new, Collectors.averagingDouble(Map.Entry::getValue)))
        .forEach((figure, mean) -> text.add("mean %s %.0f ms".formatted(figure, mean)));
    return text.toString();
  }
}
