package harrow.hunt;

import static harrow.hunt.Finding.Rule.UNTOLD;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.hunt.History.Entry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Nothing that a node holds stays untold. A follower may wait while records move somewhere or
 * faults come and go, but not for plain traffic or changes of view to end.
 */
final class UntoldJudge {
  /** Audits find this before the store's last resort ends a wait, so that counts as a failure. */
  static final long PATIENCE_US = 120 * SECOND;

  private record Copy(String device, String label) {}

  private final Set<Copy> listed = new HashSet<>();
  private final Set<Copy> told = new HashSet<>();
  private final Map<String, Integer> followers = new HashMap<>();
  private long movedUs;

  void judge(History history, List<Finding> findings) {
    for (Entry<?> entry : history.entries()) {
      switch (entry.fact()) {
        case Fact.Following _ -> followers.put(entry.device(), entry.client());
        case Fact.Told it when it.reader() == Fact.Reader.FOLLOWER -> {
          told.add(new Copy(entry.device(), it.label()));
          movedUs = entry.atUs();
        }
        case Fact.Change _, Fact.Remark _ when entry.client() == 0 -> movedUs = entry.atUs();
        case Fact.Value _ -> movedUs = entry.atUs();
        case Fact.Listed it -> {
          List<Copy> copies =
              it.labels().stream().map(label -> new Copy(entry.device(), label)).toList();
          movedUs = listed.addAll(copies) ? entry.atUs() : movedUs;
          if (entry.atUs() - movedUs >= PATIENCE_US
              && followers.get(entry.device()) instanceof Integer follower
              && history.isOpen(follower, entry)) {
            copies.stream()
                .filter(told::add)
                .forEach(
                    copy -> findings.add(UNTOLD.of("%s at %d s", copy, entry.atUs() / SECOND)));
          }
        }
        default -> {}
      }
    }
  }
}
