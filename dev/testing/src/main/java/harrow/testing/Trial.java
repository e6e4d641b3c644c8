package harrow.testing;

import org.jspecify.annotations.Nullable;

/** The draws of one test: how many it needs, and what they show. docs/testing.md has the rules. */
final class Trial {

  private final @Nullable KnownFailure known;
  private final int leastDraws;
  private final int mostDraws;
  private Rate seen = new Rate(0, 0);
  private @Nullable AssertionError unexplained;

  /**
   * Draws beyond the least are spent only on telling whether an open bug has got worse, or gone.
   */
  Trial(@Nullable KnownFailure known, int leastDraws, int mostDraws) {
    this.leastDraws = leastDraws;
    this.mostDraws = mostDraws;
    this.known = known;
  }

  void add(int draw, @Nullable Throwable failure) {
    seen = seen.plus(failure != null);
    if (failure != null && unexplained == null && (known == null || !known.explains(failure))) {
      unexplained = new AssertionError("in draw " + draw + ": " + failure, failure);
    }
  }

  Rate seen() {
    return seen;
  }

  boolean needsMore() {
    if (unexplained != null || isWorse()) {
      return false;
    }
    return seen.draws() < leastDraws || (seen.draws() < mostDraws && isInDoubt());
  }

  private boolean isInDoubt() {
    if (known == null) {
      return false;
    }
    Rate rate = known.rate();
    return seen.failed() == 0
        ? rate == null || rate.isSignificantlyAbove(new Rate(0, mostDraws))
        : rate != null && seen.isAbove(rate) && canBeWorseThan(rate);
  }

  /** Whether it would be, if all the draws that are left failed. */
  private boolean canBeWorseThan(Rate rate) {
    int passed = seen.draws() - seen.failed();
    return new Rate(mostDraws - passed, mostDraws).isSignificantlyAbove(rate);
  }

  private boolean isWorse() {
    return known != null && known.rate() != null && seen.isSignificantlyAbove(known.rate());
  }

  void judge() {
    if (unexplained != null) {
      throw unexplained;
    } else if (known == null) {
      return;
    }
    if (isWorse()) {
      throw new AssertionError(
          "%s fails %s draws, and was held to %s".formatted(known.bug(), seen, known.rate()));
    } else if (seen.failed() > 0) {
      known.announce();
    } else if (seen.draws() >= mostDraws
        && (known.rate() == null || known.rate().isSignificantlyAbove(seen))) {
      throw known.noLongerShows();
    }
  }
}
