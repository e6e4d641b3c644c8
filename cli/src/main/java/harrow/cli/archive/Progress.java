package harrow.cli.archive;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.store.kept.MessageId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far a record has come. It follows from the lines alone, whether they are being written or
 * read back, so no kill can leave it at odds with them.
 */
final class Progress {
  /** A file that is still to be fetched, and when its message expires. */
  record Owed(long bytes, long untilMs) {}

  /** By their messages' ids. */
  final Map<String, Owed> owedFiles = new LinkedHashMap<>();

  String group = "";
  String recorder = "";

  /** Where to follow the kept messages from. */
  String cursor = "";

  /** Whether the recorder was in the group at its last line. */
  boolean isPresent;

  /** The last time at which it surely was, or 0. */
  long presentMs;

  /**
   * All that had reached the node by this time is recorded. A line's own time does not show that,
   * since a recorder that is behind writes old news.
   */
  long wholeMs;

  /** When the last line that can be read was written. */
  Moment last = new Moment(0, 0);

  /** Why it is not in the group. */
  String absence = "";

  /** Since the last start. A damaged line may have been a message, which is then told again. */
  private boolean hasDamage;

  /** The line is null if it is damaged. */
  void take(@Nullable ObjectNode line) {
    if (line == null) {
      hasDamage = true;
      return;
    }
    last = new Moment(line.path("at_ms").asLong(), line.path("nth").asInt());
    String event = line.path("event").asText();
    if (event.equals("start")) {
      absence =
          isPresent
              ? "the recorder was killed, or could not write, or its machine stopped"
              : absence;
      isPresent = hasDamage = false;
      group = line.path("group").asText();
      recorder = line.path("recorder").asText();
    }
    if (!isPresent && event.equals("view")) {
      isPresent = true;
      wholeMs = line.path("at_ms").asLong();
    }
    wholeMs = line.path("asked_ms").asLong(wholeMs);
    presentMs = isPresent ? line.path("at_ms").asLong() : presentMs;
    cursor = hasDamage ? cursor : line.path("cursor").asText(cursor);
    switch (event) {
      case "stop" -> {
        absence = isPresent ? line.path("reason").asText() : absence;
        isPresent = false;
      }
      case "kept" -> onKept(line);
      case "file" -> {
        if (!line.has("owed")) {
          owedFiles.remove(line.path("id").asText());
        }
      }
      default -> {}
    }
  }

  private void onKept(ObjectNode line) {
    MessageId id;
    try {
      id = MessageId.parse(line.path("id").asText());
    } catch (IllegalArgumentException damaged) {
      hasDamage = true;
      return;
    }
    if (line.has("file")) {
      long untilMs = line.path("at_ms").asLong() + line.path("expires_ms").asLong();
      owedFiles.put(id.text(), new Owed(line.at("/file/bytes").asLong(), untilMs));
    }
  }
}
