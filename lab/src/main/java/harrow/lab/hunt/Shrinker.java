package harrow.lab.hunt;

import harrow.lab.hunt.Draft.Entry;
import harrow.lab.scenario.ScenarioException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Makes a failing scenario smaller, step by step, for as long as it fails in the same way. */
final class Shrinker {
  private static final int MAX_TRIALS = 400;
  private static final Set<String> OPTIONAL_KEYS =
      Set.of(
          "jitter_ms",
          "loss_percent",
          "duplicate_percent",
          "reorder_percent",
          "sender_skew",
          "site_labels",
          "disk",
          "one_way");
  private static final Set<String> AMOUNTS = Set.of("nodes", "size", "per_s", "members", "parts");

  private Shrinker() {}

  static Failure shrink(Failure original, Function<Draft, Optional<Failure>> trial) {
    Failure smallest = original;
    int trials = 0;
    for (boolean shrank = true; shrank; ) {
      shrank = false;
      // From the end, so that a removal leaves the positions still to be tried as they were.
      for (int index = smallest.draft().entries().size() - 1; index >= 0; index--) {
        for (List<Entry> simpler : simpler(smallest.draft().entries().get(index))) {
          Optional<Failure> again =
              trials++ < MAX_TRIALS
                  ? attempt(smallest.draft().replace(index, simpler), trial)
                  : Optional.empty();
          if (again.isPresent() && again.get().kind().equals(original.kind())) {
            smallest = again.get();
            shrank = true;
            break;
          }
        }
      }
    }
    return smallest;
  }

  private static Optional<Failure> attempt(Draft draft, Function<Draft, Optional<Failure>> trial) {
    try {
      return trial.apply(draft);
    } catch (ScenarioException stillNeeded) {
      return Optional.empty();
    }
  }

  private static List<List<Entry>> simpler(Entry entry) {
    List<List<Entry>> options = new ArrayList<>();
    options.add(List.of());
    entry
        .keys()
        .forEach((key, value) -> {
          if (OPTIONAL_KEYS.contains(key)) {
            options.add(List.of(entry.without(key)));
          } else if (AMOUNTS.contains(key) && value instanceof Integer amount && amount > 1) {
            IntStream.of(amount / 2, amount - 1)
                .distinct()
                .forEach(less -> options.add(List.of(entry.with(key, less))));
          }
        });
    return options;
  }
}
