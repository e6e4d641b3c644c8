package harrow.cli.archive;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.Stamp;
import harrow.client.Value;
import harrow.store.kept.MessageId;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far a record has come. It follows from the lines alone, whether they are being written or
 * read back, so no kill can leave it at odds with them.
 */
final class Progress {
  /** Overflow forgets the first, which may then get a second line. An export merges the two. */
  private static final int MAX_STAMPS = 16;

  /** A message that is not proved must not stand in for the true one with its id. */
  private record Feed(String author, long nonce, boolean isProved) {}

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

  private final Map<Feed, Spans> kept = new HashMap<>();

  /** For each key and author, the stamps that were recorded last, in that order. */
  private final Map<List<String>, List<Stamp>> values = new HashMap<>();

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
      case "value" -> onValue(line);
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
    Feed feed = new Feed(id.author(), id.nonce(), line.path("proved").asBoolean());
    kept.computeIfAbsent(feed, _ -> new Spans()).add(id.seq());
    if (line.has("file")) {
      long untilMs = line.path("at_ms").asLong() + line.path("expires_ms").asLong();
      owedFiles.put(id.text(), new Owed(line.at("/file/bytes").asLong(), untilMs));
    }
  }

  /** A live put that is not proved may be anybody's, and so must not stand in for the true one. */
  private void onValue(ObjectNode line) {
    if (line.path("proved").asBoolean()) {
      List<Stamp> stamps =
          values.computeIfAbsent(
              List.of(line.path("key").asText(), line.path("from").asText()),
              _ -> new ArrayList<>(1));
      Stamp stamp = new Stamp(line.path("stamp").asText());
      stamps.remove(stamp);
      stamps.add(stamp);
      if (stamps.size() > MAX_STAMPS) {
        stamps.removeFirst();
      }
    }
  }

  /**
   * A node tells all its values at each join. One with a lower stamp may yet come as a conflict.
   */
  boolean has(Value value) {
    return values
        .getOrDefault(List.of(value.key(), value.author()), List.of())
        .contains(value.stamp());
  }

  /** A node whose disk was restored or emptied tells its messages again. */
  boolean has(String messageId, boolean isProved) {
    MessageId id = MessageId.parse(messageId);
    return has(id, true) || has(id, isProved);
  }

  private boolean has(MessageId id, boolean isProved) {
    return kept.get(new Feed(id.author(), id.nonce(), isProved)) instanceof Spans numbers
        && numbers.contains(id.seq());
  }
}
