package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Leaves what a stopping node has read from its disk to that node's next run, since this one would
 * not hear the acknowledgements. Only the listener's thread gives it events.
 *
 * <p>Its {@code left} comes behind all that, but it removes its socket's file as it says so.
 */
final class Backlog {
  private final Path socket;
  private final BiConsumer<String, Runnable> afterAnAnswer;
  private final Consumer<JsonNode> consumers;

  /** It is bounded by what the node had queued when it was asked. */
  private final List<JsonNode> held = new ArrayList<>();

  /** The socket's file as it was when the node last answered, since the next node makes another. */
  private volatile String served;

  /**
   * @param afterAnAnswer asks the node anything about a group, and runs a task if it answers
   */
  Backlog(Path socket, BiConsumer<String, Runnable> afterAnAnswer, Consumer<JsonNode> consumers) {
    this.socket = socket;
    this.afterAnAnswer = afterAnAnswer;
    this.consumers = consumers;
    served = fileNow();
  }

  /** Whether the node of this connection has stopped, however far the listener is behind. */
  boolean hasNodeStopped() {
    return !served.equals(fileNow());
  }

  private String fileNow() {
    try {
      BasicFileAttributes file = Files.readAttributes(socket, BasicFileAttributes.class);
      return Objects.toString(file.fileKey()) + file.lastModifiedTime().toMillis();
    } catch (IOException _) {
      return "";
    }
  }

  void take(JsonNode event) {
    if (held.isEmpty() && !hasNodeStopped()) {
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
    served = held.isEmpty() ? served : fileNow();
    held.forEach(consumers);
    held.clear();
  }

  /** The next join is told again. */
  void onLeft(String group) {
    held.removeIf(event -> Wire.text(event, "group").equals(group));
  }

  void onReconnected() {
    held.clear();
    served = fileNow();
  }
}
