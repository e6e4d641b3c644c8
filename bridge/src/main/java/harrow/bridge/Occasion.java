package harrow.bridge;

import java.util.List;

/**
 * Where its bridge stood when a retained value was published. The value may be delivered or read
 * much later, and this still dates it.
 *
 * @param view the group's view then, or empty if the bridge was not in the group
 * @param round the {@link Reconciliation} in that view
 * @param afterMs how long after the beginning of that round
 * @param replaced the stamp of the value that the bridge served on the topic, if any
 */
record Occasion(String view, long round, long afterMs, List<Stamp> replaced) {
  String roundId() {
    return view + "/" + round;
  }
}
