package harrow.lab.draws;

import harrow.lab.draws.Build.Span;
import harrow.lab.draws.Gate.Ruling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.stream.Collectors;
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
    CommandLine line = new CommandLine(new Draws(Baseline.inForce()));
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
  int judge(
      @Option(
              names = "--from",
              paramLabel = "DRAW",
              description = "Begin at this draw, to see the verdict under other luck.")
          int from,
      @Parameters(paramLabel = TRIAL, defaultValue = "**") List<String> names) {
    List<Ruling> rulings = new ArrayList<>();
    try (ExecutorService cores = Tally.cores()) {
      Gate gate = new Gate(cores);
      List<CompletableFuture<Ruling>> pending =
          Trials.matching(names).stream()
              .map(trial -> gate.judge(trial.fromDraw(from), baselineOf(trial)))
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
    Map<String, Sample> before =
        older == null ? playAtBaselines(spans) : new Build(older, verbose).play(spans);
    Map<String, Sample> after = new Build(newer, verbose).play(spans);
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

  @Command(
      name = "record",
      description =
          "Give a new trial its baseline, or tighten the baseline of one that has improved.")
  int recordBaselines(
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
      int least = Math.max(LEAST_RECORDED, baselineOf(span.trial()).latest().runs().size());
      enough.add(new Span(span.trial(), 0, Math.max(least, span.end())));
    }
    Map<String, Sample> played = new Build(commit, verbose).pinned().play(enough);
    int refused = 0;
    for (Span span : enough) {
      Sample fresh = played.get(span.trial().name());
      System.out.println(span.trial() + "\n" + summary(fresh));
      Optional<String> harm = Gate.unsafe(span.trial(), fresh.runs());
      if (baselines.get(span.trial().name()) instanceof Baseline old) {
        harm = harm.or(() -> Gate.worse(new Comparison(old.latest().runs(), fresh.runs())));
      }
      if (harm.isPresent()) {
        System.out.println("  not recorded: " + harm.get());
        refused++;
      } else {
        adopt(span.trial().name(), fresh);
      }
    }
    return refused > 0 ? 1 : 0;
  }

  private static void adopt(String name, Sample fresh) throws IOException {
    Path file = Baseline.read(Baseline.COSTS).containsKey(name) ? Baseline.COSTS : Baseline.FILE;
    SortedMap<String, Baseline> all = Baseline.read(file);
    Baseline old = all.get(name);
    if (fresh.failures() > 0 && old == null) {
      System.out.println("  it is an open bug: list it in docs/defects.md");
    } else if (fresh.failures() > 0 && old.isClean()) {
      System.out.println("  not recorded: it was clean, and is still held to that");
    }
    all.put(name, old == null ? new Baseline(fresh) : old.tightenedBy(fresh));
    Baseline.write(file, all);
  }

  private Map<String, Sample> playAtBaselines(List<Span> spans) throws IOException {
    Function<Span, String> commit =
        span -> {
          if (!baselines.containsKey(span.trial().name())) {
            throw new IllegalArgumentException(
                span.trial() + " has no baseline: use record, or compare --before");
          }
          return baselineOf(span.trial()).latest().commit();
        };
    Map<String, Sample> results = new TreeMap<>();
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

  private static String summary(Sample result) {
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
