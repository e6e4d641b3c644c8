package harrow.testing;

/** How many of some draws failed. */
record Rate(int failed, int draws) {
  /**
   * How often chance alone may make one rate look higher than another. A run compares about a
   * hundred pairs, so fewer than one run in a hundred is red for nothing.
   */
  private static final double SIGNIFICANCE = 1e-4;

  Rate plus(boolean failure) {
    return new Rate(failed + (failure ? 1 : 0), draws + 1);
  }

  boolean isAbove(Rate other) {
    return (long) failed * other.draws > (long) other.failed * draws;
  }

  /** Whether it is higher by more than sampling explains: Fisher's exact test, one-sided. */
  boolean isSignificantlyAbove(Rate other) {
    int failures = failed + other.failed;
    double chance = 0;
    for (int here = failed; here <= Math.min(draws, failures); here++) {
      chance +=
          Math.exp(
              logChoose(draws, here)
                  + logChoose(other.draws, failures - here)
                  - logChoose(draws + other.draws, failures));
    }
    return chance < SIGNIFICANCE;
  }

  private static double logChoose(int n, int k) {
    double sum = 0;
    for (int i = 1; i <= k; i++) {
      sum += Math.log((double) (n - k + i) / i);
    }
    return sum;
  }

  @Override
  public String toString() {
    return failed + "/" + draws;
  }
}
