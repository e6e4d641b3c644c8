package harrow.lab.hunt;

import harrow.lab.record.Promise;
import harrow.lab.report.Report;
import java.util.Optional;

/**
 * A scenario that broke a promise or missed a message.
 *
 * @param kind the gravest promise that it broke, or "missed"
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
    return missed == 0
        ? Optional.empty()
        : Optional.of(new Failure(draft, "missed", missed + " messages were never confirmed"));
  }

  /** A file that {@code harrow lab run} replays, with what went wrong at its top. */
  public String scenarioFile() {
    return "# " + what.lines().findFirst().orElse(kind) + "\n" + draft.toml();
  }
}
