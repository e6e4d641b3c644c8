package harrow.node.store;

import harrow.store.Kept;
import harrow.store.Replicas;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Queues what the store says, for the thread that drives the node. */
public record Deferred(Consumer<Consumer<Replicas.Outputs>> queue) implements Replicas.Outputs {
  @Override
  public void send(String group, long neighbour, int topic, List<byte[]> pieces) {
    queue.accept(outputs -> outputs.send(group, neighbour, topic, pieces));
  }

  @Override
  public void detour(String group, Set<String> members) {
    queue.accept(outputs -> outputs.detour(group, members));
  }

  @Override
  public void changed(String group) {
    queue.accept(outputs -> outputs.changed(group));
  }

  @Override
  public void kept(String group, Kept.Summary summary) {
    queue.accept(outputs -> outputs.kept(group, summary));
  }

  @Override
  public void sized(String group, long bytes) {
    queue.accept(outputs -> outputs.sized(group, bytes));
  }

  @Override
  public void failing(String group, @Nullable String reason) {
    queue.accept(outputs -> outputs.failing(group, reason));
  }

  @Override
  public void hasOthersClocks(String group, long membership) {
    queue.accept(outputs -> outputs.hasOthersClocks(group, membership));
  }

  @Override
  public void hasClocks(String group, long membership) {
    queue.accept(outputs -> outputs.hasClocks(group, membership));
  }
}
