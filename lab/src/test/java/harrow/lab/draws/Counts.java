package harrow.lab.draws;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** How often something happened in the runs of two versions of the code. */
record Counts(String what, int before, int runsBefore, int after, int runsAfter) {
  static Counts of(String what, Predicate<Draw> happened, List<Draw> before, List<Draw> after) {
    return new Counts(
        what,
        (int) before.stream().filter(happened).count(),
        before.size(),
        (int) after.stream().filter(happened).count(),
        after.size());
  }

  boolean rose() {
    return (long) after * runsBefore > (long) before * runsAfter;
  }

  /** Fisher's exact test, one-sided: how often luck alone gives the later version so many. */
  double p() {
    return pooledP(List.of(this));
  }

  /** The same for a sum over trials whose rates differ: the exact Cochran-Mantel-Haenszel test. */
  static double pooledP(List<Counts> trials) {
    double[] sum = {1};
    for (Counts trial : trials) {
      double[] one = trial.hypergeometric();
      double[] next = new double[sum.length + one.length - 1];
      for (int i = 0; i < sum.length; i++) {
        for (int j = 0; j < one.length; j++) {
          next[i + j] += sum[i] * one[j];
        }
      }
      sum = next;
    }
    return Arrays.stream(sum).skip(trials.stream().mapToLong(Counts::after).sum()).sum();
  }

  /** The chance of each value of {@link #after}, if the cases fell at random among all runs. */
  private double[] hypergeometric() {
    int cases = before + after;
    double[] chances = new double[Math.min(cases, runsAfter) + 1];
    for (int k = Math.max(0, cases - runsBefore); k < chances.length; k++) {
      chances[k] =
          Math.exp(
              logChoose(runsAfter, k)
                  + logChoose(runsBefore, cases - k)
                  - logChoose(runsBefore + runsAfter, cases));
    }
    return chances;
  }

  private static double logChoose(int n, int k) {
    double log = 0;
    for (int i = 1; i <= k; i++) {
      log += Math.log((double) (n - k + i) / i);
    }
    return log;
  }

  @Override
  public String toString() {
    return "%s in %d of %d runs, against %d of %d before (p = %.2g)"
        .formatted(what, after, runsAfter, before, runsBefore, p());
  }
}
