package harrow.bridge;

import harrow.client.Outcome;
import harrow.client.Send;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Answers each group's joins in the order in which they were asked. A future wakes its dependents
 * last first, which would reverse the publications of clients that waited for the same join.
 */
final class OrderedJoins implements Groups {
  private record Join(
      CompletableFuture<Optional<String>> answer, CompletableFuture<Optional<String>> told) {}

  private final Groups groups;
  private final Map<String, Queue<Join>> waiting = new HashMap<>();

  OrderedJoins(Groups groups) {
    this.groups = groups;
  }

  @Override
  public CompletableFuture<Optional<String>> join(String group) {
    Join join = new Join(groups.join(group), new CompletableFuture<>());
    Queue<Join> queue = waiting.computeIfAbsent(group, _ -> new ArrayDeque<>());
    queue.add(join);
    var _ = join.answer().thenRun(() -> tell(group, queue));
    return join.told();
  }

  @Override
  public CompletableFuture<Outcome> send(Send send) {
    return groups.send(send);
  }

  private void tell(String group, Queue<Join> queue) {
    while (!queue.isEmpty() && queue.element().answer().isDone()) {
      Join first = queue.remove();
      first.told().complete(first.answer().join());
    }
    if (queue.isEmpty()) {
      waiting.remove(group, queue);
    }
  }
}
