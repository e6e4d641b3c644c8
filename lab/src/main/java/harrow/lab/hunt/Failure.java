package harrow.lab.hunt;

import harrow.lab.record.Promise;
import harrow.lab.report.Report;
import java.util.Optional;

/**
 * A scenario that broke a promise, missed a message or installed a needless view.
 *
 * @param kind the gravest promise that it broke, or else "missed" or "needless"
 */
public record Failure(Draft draft, String kind, String what) {
  static Optional<Failure> in(Draft draft, Report report) {
    for (Promise promise : Promise.values()) {
      if (report.violations().getOrDefault(promise.key(), 0L) > 0) {
        return Optional.of(
            new Failure(draft, promise.key(), report.detail().violations().getFirst()));
      }
    }
    long missed = report.messages().missed();
    if (missed > 0) {
      return Optional.of(new Failure(draft, "missed", missed + " messages were never confirmed"));
    }
    return report.passed()
        ? Optional.empty()
        : Optional.of(
            new Failure(draft, "needless", report.needlessViews() + " views were needless"));
  }

  /** A file that {@code harrow lab run} replays, with what went wrong at its top. */
  public String scenarioFile() {
    return "# " + what.lines().findFirst().orElse(kind) + "\n" + draft.toml();
  }
}
