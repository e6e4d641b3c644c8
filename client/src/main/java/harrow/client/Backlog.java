package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Leaves what a stopping node has read from its disk to that node's next run, since this one would
 * not hear the acknowledgements. Only the listener's thread uses it.
 *
 * <p>Its {@code left} comes behind all that, but it removes its socket's file as it says so.
 */
final class Backlog {
  private final Path socket;
  private final BiConsumer<String, Runnable> afterAnAnswer;
  private final Consumer<JsonNode> consumers;

  /** It is bounded by what the node had queued when it was asked. */
  private final List<JsonNode> held = new ArrayList<>();

  private boolean runsWithoutFile;

  /**
   * @param afterAnAnswer asks the node anything about a group, and runs a task if it answers
   */
  Backlog(Path socket, BiConsumer<String, Runnable> afterAnAnswer, Consumer<JsonNode> consumers) {
    this.socket = socket;
    this.afterAnAnswer = afterAnAnswer;
    this.consumers = consumers;
  }

  void take(JsonNode event) {
    if (held.isEmpty() && (runsWithoutFile || Files.exists(socket))) {
      consumers.accept(event);
      return;
    }
    held.add(event);
    if (held.size() == 1) {
      afterAnAnswer.accept(Wire.text(event, "group"), this::release);
    }
  }

  /** An answer that comes before {@code left} shows that somebody else has removed the file. */
  private void release() {
    runsWithoutFile |= !held.isEmpty();
    held.forEach(consumers);
    held.clear();
  }

  /** The next join is told again. */
  void onLeft(String group) {
    held.removeIf(event -> Wire.text(event, "group").equals(group));
  }

  void onReconnected() {
    held.clear();
    runsWithoutFile = false;
  }
}
