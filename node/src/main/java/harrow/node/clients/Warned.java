package harrow.node.clients;

import harrow.protocol.api.Event;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The absent devices that one client knows of, because a gap has named them or it saw them go. Any
 * other that the node comes to miss is owed a gap, however late the node learns of it.
 */
final class Warned {
  /**
   * Nodes that meet have one view within this time (promise 6). A joiner's registration can run
   * ahead of that view, and only then is it sure to be away.
   */
  private static final long MEETING_US = 10_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final Set<String> known = new HashSet<>();
  private final Map<String, Long> suspectedUs = new HashMap<>();

  /** Until then the node is learning who was away before the client came, and nothing waits. */
  private long catchesUpUntilUs = NEVER;

  /** Those that it has seen go meanwhile, and so were not away before it came. */
  private final Set<String> met = new HashSet<>();

  /** The view at the last review. Until that changes, only time can make another gap due. */
  private Event.@Nullable View reviewed;

  private long dueUs = NEVER;

  void add(Collection<String> devices) {
    known.addAll(devices);
    met.addAll(devices);
  }

  /** Returns those of whom the client must be told now. */
  @SuppressWarnings("ReferenceEquality")
  List<String> review(Event.View view, long nowUs) {
    if (view == reviewed && nowUs < dueUs) {
      return List.of();
    }
    List<String> missing = view.absence().missing();
    Set<String> away = new HashSet<>(missing);
    known.retainAll(away);
    suspectedUs.keySet().removeIf(device -> !away.contains(device) || known.contains(device));
    boolean hasCompany = view.members().size() > 1;
    boolean atOnce = reviewed == null || (hasCompany && nowUs < catchesUpUntilUs);
    List<String> due = new ArrayList<>();
    for (String device : missing) {
      if (!known.contains(device)
          && ((atOnce && !met.contains(device))
              || nowUs >= suspectedUs.computeIfAbsent(device, _ -> nowUs) + MEETING_US)) {
        due.add(device);
        known.add(device);
        suspectedUs.remove(device);
      }
    }
    reviewed = view;
    dueUs = suspectedUs.isEmpty() ? NEVER : Collections.min(suspectedUs.values()) + MEETING_US;
    if (nowUs >= catchesUpUntilUs) {
      met.clear();
    }
    if (view.absence().complete()) {
      catchesUpUntilUs = Math.min(catchesUpUntilUs, nowUs);
    } else if (hasCompany) {
      catchesUpUntilUs = Math.min(catchesUpUntilUs, nowUs + MEETING_US);
    }
    return due;
  }

  /** When to review again, though nothing has changed. */
  long dueUs() {
    return dueUs;
  }
}
