package harrow.bridge;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The retained topics that had values when the bridge last knew. It outlasts a {@link Mirror}, so
 * that the next can tell stored sessions of what was cleared in between. The store's limits bound
 * it.
 */
final class StandingValues {
  private final Set<String> topics = new HashSet<>();
  private long revision;

  void note(Publication latest) {
    boolean changed = latest.isEmpty() ? topics.remove(latest.topic()) : topics.add(latest.topic());
    revision += changed ? 1 : 0;
  }

  boolean has(String topic) {
    return topics.contains(topic);
  }

  /** Grows with every change. */
  long revision() {
    return revision;
  }

  List<String> copy() {
    return List.copyOf(topics);
  }

  void restore(List<String> saved) {
    topics.addAll(saved);
  }
}
