package harrow.lab.direct;

import harrow.lab.record.RekeyCost;
import java.util.Map;
import java.util.TreeMap;

/** Turns readings of one node's counters into totals after time 0, and the cost of its views. */
final class CounterReadings {
  private final Map<String, Long> totals = new TreeMap<>();
  private Map<String, Long> last = Map.of();
  private Map<String, Long> atLastView = Map.of();
  private RekeyCost cost = RekeyCost.NONE;
  private boolean started;

  /** The first reading is that of time 0. */
  void read(Map<String, Long> counters) {
    if (started) {
      counters.forEach(
          (name, value) -> totals.merge(name, value - last.getOrDefault(name, 0L), Long::sum));
    } else {
      atLastView = counters;
      started = true;
    }
    last = counters;
    if (sinceLastView("views") > 0) {
      cost =
          cost.plus(
              RekeyCost.of(
                  sinceLastView("views"),
                  sinceLastView("rekey_dh"),
                  sinceLastView("rekey_signature_checks"),
                  sinceLastView("rekey_packets")));
      atLastView = counters;
    }
  }

  /** The node's next life counts from nothing. */
  void restart() {
    last = Map.of();
    atLastView = Map.of();
    started = true;
  }

  RekeyCost cost() {
    return cost;
  }

  Map<String, Long> totals() {
    return totals;
  }

  private long sinceLastView(String name) {
    return last.getOrDefault(name, 0L) - atLastView.getOrDefault(name, 0L);
  }
}
