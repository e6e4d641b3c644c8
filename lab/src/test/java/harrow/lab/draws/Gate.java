package harrow.lab.draws;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells worse code from unlucky code, by a group-sequential test of each trial against its
 * baseline. It takes a few runs, and more only while they look unlike the baseline.
 */
final class Gate {
  /**
   * A sign that luck gives this rarely is harm. Some hundred signs are looked at in a whole gate.
   */
  static final double HARM = 0.001;

  /** More runs are taken after one failure too many, even though luck often gives that. */
  private static final double DOUBTFUL_RATE = 0.25;

  private static final double DOUBTFUL_SIGN = 0.05;
  private static final double DOUBTFUL_GAIN = 0.05;

  private static final int RUNS_TO_JUDGE_ONE = 30;

  /** Processor time for a trial's first look, and for all its looks, by the baseline's clock. */
  private static final long FIRST_MS = 100_000;

  private static final long CHEAP_MS = 3_000;
  private static final long MOST_MS = 400_000;

  /**
   * @param firstLook the failures in those runs whose number did not depend on their results
   * @param harm why the trial is red, if it is
   */
  record Ruling(Trial trial, Counts firstLook, Counts failures, Optional<String> harm) {
    @Override
    public String toString() {
      return trial + ": " + harm.orElse(failures.toString());
    }
  }

  private final Executor cores;

  Gate(Executor cores) {
    this.cores = cores;
  }

  CompletableFuture<Ruling> judge(Trial trial, Baseline baseline) {
    return look(trial, baseline, List.of(), firstRuns(trial, baseline));
  }

  /** A little harm to many trials, which none shows by itself. */
  static Optional<String> pooledHarm(List<Ruling> rulings) {
    List<Counts> all = rulings.stream().map(Ruling::firstLook).toList();
    double p = Counts.pooledP(all);
    int failures = all.stream().mapToInt(Counts::after).sum();
    return p < HARM
        ? Optional.of(
            "%d runs failed in all trials together, which is more than luck explains (p = %.2g)"
                .formatted(failures, p))
        : Optional.empty();
  }

  private CompletableFuture<Ruling> look(
      Trial trial, Baseline baseline, List<Draw> past, int runs) {
    List<CompletableFuture<Draw>> fresh =
        IntStream.range(past.size(), runs)
            .mapToObj(run -> CompletableFuture.supplyAsync(() -> trial.run().apply(run), cores))
            .toList();
    return CompletableFuture.allOf(fresh.toArray(CompletableFuture[]::new))
        .thenCompose(_ -> {
          List<Draw> draws = new ArrayList<>(past);
          fresh.forEach(draw -> draws.add(draw.join()));
          return decide(trial, baseline, draws);
        });
  }

  private CompletableFuture<Ruling> decide(Trial trial, Baseline baseline, List<Draw> draws) {
    List<Comparison> all =
        baseline.samples().stream().map(each -> new Comparison(each.runs(), draws)).toList();
    Optional<String> harm = unsafe(trial, draws);
    for (Comparison each : all) {
      harm = harm.or(() -> worse(each));
    }
    harm = harm.or(() -> unheardOf(trial, baseline.isClean(), all.getFirst()));
    for (Comparison later : all.subList(1, all.size())) {
      harm = harm.or(() -> unheardOf(trial, false, whatItCanTellOfSingleRuns(later)));
    }
    Counts gain = all.getLast().strongestGain();
    Optional<String> outOfDate = mended(trial, draws).or(() -> slack(trial, gain));
    boolean doubtful =
        all.stream().anyMatch(Gate::looksWorse)
            || gain.p() < DOUBTFUL_GAIN
            || outOfDate.isPresent();
    int most = mostRuns(trial, baseline);
    if (harm.isEmpty() && doubtful && draws.size() < most) {
      return look(trial, baseline, draws, Math.min(3 * draws.size(), most));
    }
    var best =
        Collections.min(
            baseline.samples(),
            Comparator.comparingDouble(each -> (double) each.failures() / each.runs().size()));
    Comparison first = new Comparison(best.runs(), draws.subList(0, firstRuns(trial, baseline)));
    return CompletableFuture.completedFuture(
        new Ruling(trial, first.failures(), all.getLast().failures(), harm.or(() -> outOfDate)));
  }

  /**
   * A small sample's worst is no bound: the worst of all runs is as likely any other. So it judges
   * only kinds of fault that it never had, and only in far fewer runs than it has.
   */
  private static Comparison whatItCanTellOfSingleRuns(Comparison later) {
    String[] seen = Comparison.kindsIn(later.before()).toArray(String[]::new);
    Stream<Draw> first = later.after().stream().limit(later.before().size() / RUNS_TO_JUDGE_ONE);
    return new Comparison(later.before(), first.map(draw -> draw.ignoring(seen)).toList());
  }

  private static boolean looksWorse(Comparison all) {
    return all.failures().p() < DOUBTFUL_RATE
        || all.strongestSign().p() < DOUBTFUL_SIGN
        || all.hasNewKind();
  }

  static Optional<String> worse(Comparison all) {
    return Optional.of(all.strongestSign()).filter(sign -> sign.p() < HARM).map(Counts::toString);
  }

  private static Optional<String> mended(Trial trial, List<Draw> draws) {
    return trial
        .openBar()
        .filter(open -> draws.stream().noneMatch(open::isBrokenBy))
        .map(open -> open.bug() + " no longer shows here: make its bar an ordinary one");
  }

  /** A baseline that the code has left behind would let it slide back unseen. */
  private static Optional<String> slack(Trial trial, Counts gain) {
    return gain.p() < HARM
        ? Optional.of(
            """
            it has improved: %s in %d of %d runs, against the baseline's %d of %d. Hold it to that:
                lab/scripts/draws record %s\
            """
                .formatted(
                    gain.what(),
                    gain.before(),
                    gain.runsBefore(),
                    gain.after(),
                    gain.runsAfter(),
                    trial))
        : Optional.empty();
  }

  static Optional<String> unsafe(Trial trial, List<Draw> draws) {
    return IntStream.range(0, draws.size())
        .filter(run -> !draws.get(run).lostOnlyTime())
        .mapToObj(run -> trial.describe(run) + " lost more than time: " + draws.get(run))
        .findFirst();
  }

  /** Any fault of a trial that was clean, or one beyond a ceiling that the baseline kept to. */
  private static Optional<String> unheardOf(Trial trial, boolean wasClean, Comparison all) {
    for (int run = 0; run < all.after().size(); run++) {
      Draw draw = all.after().get(run);
      for (String kind : draw.faults().keySet()) {
        for (Number ceiling :
            wasClean ? List.of(0) : Ceilings.of(trial.name(), kind, all.before())) {
          double mark = ceiling.doubleValue();
          if (draw.amount(kind) > mark && all.beyond(kind, mark).before() == 0) {
            return Optional.of(
                """
                %s has %s=%s, and none of the baseline's %d runs has the like.
                  Is it worse, or was this too rare for the baseline to show? This tells:
                    lab/scripts/draws compare %s\
                """
                    .formatted(
                        trial.describe(run),
                        kind,
                        draw.faults().get(kind),
                        all.before().size(),
                        trial));
          }
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Ten draws if so many can show its bug, and otherwise two, as far as the time goes. A cheap
   * trial gets more, unless it is clean: each further run of that one is a chance of a false alarm.
   */
  private static int firstRuns(Trial trial, Baseline baseline) {
    boolean often =
        baseline.samples().stream().anyMatch(each -> 20 * each.failures() > each.runs().size());
    int least = often ? 10 : Math.clamp(FIRST_MS / baseline.runMs(), 1, 2);
    int cheap = baseline.isClean() ? 0 : Math.clamp(CHEAP_MS / baseline.runMs(), 0, 54);
    return Math.max(trial.seeds(), Math.max(least, cheap));
  }

  private static int mostRuns(Trial trial, Baseline baseline) {
    return Math.max(3 * trial.seeds(), Math.clamp(MOST_MS / baseline.runMs(), 18, 162));
  }
}
