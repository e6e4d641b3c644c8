package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.link.Channel;
import harrow.protocol.ordering.View;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Station;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out who keeps attempts failing by what it answers, so that the next can go on without it,
 * and the operator is not told only of the honest joiners that it keeps out (V20).
 */
final class Spoilers {
  /** Honest twins cost two failures, and a restart under the call one more. */
  private static final int FAILURES_TO_NAME = 5;

  /** A tail that is withheld shows only as a timeout, so one is not enough. */
  private static final int LEAST_DEFAULTS = 2;

  /** Those further up wait for more, so that the withholder's own parent acts first. */
  private static final int DEFAULTS_AT_ROOT = 5;

  /** A true twin is barred after the first (V18). */
  private static final int DOUBLINGS_TO_CONVICT = 3;

  private static final long NAMING_GAP_US = 60 * SECOND;

  private final Station station;
  private final String group;
  private final Probation probation;
  private int failures;

  /** For each child, how many flushes in a row have waited in vain for its tail. */
  private Map<Channel, Integer> defaults = Map.of();

  private final Map<Channel, Integer> doublings = new HashMap<>();
  private final Set<String> named = new HashSet<>();
  private long namedUs = Agenda.LONG_AGO;

  Spoilers(Station station, String group, Probation probation) {
    this.station = station;
    this.group = group;
    this.probation = probation;
  }

  /** At the root: an attempt has all its answers, and those names keep them from making a view. */
  void onAnswers(RollCall attempt, Set<String> offending) {
    failures = offending.isEmpty() ? 0 : failures + 1;
    if (failures >= FAILURES_TO_NAME) {
      // These have signed their own false answers.
      offending.stream().filter(attempt::isVouchedFor).forEach(this::name);
    }
  }

  /** A new call has come, at that depth. The last flush is null if its view has reached all. */
  void review(@Nullable Flush flush, int depth, @Nullable View view) {
    Map<Channel, Integer> counts = new HashMap<>();
    for (RollCall.Branch branch :
        flush == null ? List.<RollCall.Branch>of() : flush.idleBranches()) {
      Channel child = branch.link();
      boolean guilty =
          probation.hasShunned(child)
              && view != null
              && view.followers().coveredBy(child).cardinality() < branch.size();
      if (flush != null && flush.isOwedBy(child)) {
        int count = defaults.getOrDefault(child, 0) + 1;
        counts.put(child, count);
        guilty |=
            count >= Math.max(LEAST_DEFAULTS, branch.size() == 1 ? 0 : DEFAULTS_AT_ROOT - depth);
      }
      if (guilty) {
        probation.shun(child, false);
        name(child.name());
      }
    }
    defaults = counts;
  }

  /** Whether that child has listed its own name twice for longer than a true twin lasts. */
  boolean keepsDoubling(Channel child, boolean doubled) {
    doublings.keySet().removeIf(link -> link.isDown() || (link == child && !doubled));
    return doubled && doublings.merge(child, 1, Integer::sum) >= DOUBLINGS_TO_CONVICT;
  }

  /** It has listed somebody in an audit without a true voucher, or keeps doubling its own. */
  void convict(Channel child) {
    probation.shun(child, true);
    name(child.name());
  }

  private void name(String device) {
    if (station.nowUs() - namedUs >= NAMING_GAP_US) {
      namedUs = station.nowUs();
      named.clear();
    }
    if (named.add(device)) {
      station.effects.spoiler(group, device);
    }
  }
}
