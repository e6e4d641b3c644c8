package harrow.cli.fleet;

import harrow.node.fleet.Report;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** What can be wrong with a device, the worst first. Only a current report raises any. */
enum Concern {
  SILENT(seen -> seen.state() == Sighting.State.SILENT),
  HELD_BACK(says(it -> it.groups().stream().anyMatch(group -> !group.heldBack().isEmpty()))),
  STALE(seen -> seen.state() == Sighting.State.STALE),
  OWN_MACHINE(says(it -> !it.troubles().isEmpty())),
  REFUSED(owes(Errand::isRefused)),
  STRANDED(owes(Errand::isStranded)),
  WAITING(owes(Errand::isWaiting)),
  /** It comes last, since one silent device has all its groups' members miss it. */
  MISSES(says(it -> it.missing() > 0)),
  NONE(_ -> true);

  private static final List<Concern> ALL = Arrays.asList(values());

  @SuppressWarnings("ImmutableEnumChecker") // Each is a pure function.
  private final Predicate<Sighting> test;

  Concern(Predicate<Sighting> test) {
    this.test = test;
  }

  static Concern worstOf(Sighting seen) {
    return ALL.stream().filter(each -> each.holdsOf(seen)).findFirst().orElseThrow();
  }

  boolean holdsOf(Sighting seen) {
    return test.test(seen);
  }

  private static Predicate<Sighting> says(Predicate<Report> test) {
    return seen -> seen.current().filter(test).isPresent();
  }

  private static Predicate<Sighting> owes(Predicate<Errand> test) {
    return seen -> seen.state() != Sighting.State.REVOKED && seen.errands().stream().anyMatch(test);
  }
}
