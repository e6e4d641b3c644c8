package harrow.lab.attacker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Traces a key back to the random secrets that went into it. */
final class Lineage {
  private final Map<Value, List<Value>> parents = new HashMap<>();
  private final Set<Value> draws = new HashSet<>();

  Lineage(Transcript transcript) {
    transcript.taps.forEach(tap -> draws.addAll(tap.draws()));
    transcript.operations.forEach((operation, result) -> {
      List<Value> above = parents.computeIfAbsent(result, _ -> new ArrayList<>());
      above.addAll(operation.needs(transcript.secrets));
      if (operation instanceof Operation.Agree(_, Value point)
          && transcript.scalarsByPoint.containsKey(point)) {
        above.add(transcript.scalarsByPoint.get(point));
      }
    });
  }

  Set<Value> leavesOf(Value key) {
    Set<Value> ancestors = new HashSet<>();
    ArrayDeque<Value> next = new ArrayDeque<>(List.of(key));
    while (!next.isEmpty()) {
      Value value = next.remove();
      if (ancestors.add(value)) {
        next.addAll(parents.getOrDefault(value, List.of()));
      }
    }
    ancestors.retainAll(draws);
    return ancestors;
  }
}
