package harrow.cli.archive;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.Stamp;
import harrow.client.Value;
import harrow.store.kept.MessageId;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The values and kept messages that a record has, so that a recorder writes none again. It grows
 * with the node's keys, so an export does without it.
 */
final class Recorded {
  /** Overflow forgets the first, which may then get a second line. An export merges the two. */
  private static final int MAX_STAMPS = 16;

  /** A message that is not proved must not stand in for the true one with its id. */
  private record Feed(String author, long nonce, boolean isProved) {}

  private final Map<Feed, Spans> kept = new HashMap<>();

  /** For each key and author, the stamps that were recorded last, in that order. */
  private final Map<List<String>, List<Stamp>> values = new HashMap<>();

  /** The line is null if it is damaged. */
  void take(@Nullable ObjectNode line) {
    if (line != null) {
      switch (line.path("event").asText()) {
        case "kept" -> onKept(line);
        case "value" -> onValue(line);
        default -> {}
      }
    }
  }

  private void onKept(ObjectNode line) {
    MessageId id;
    try {
      id = MessageId.parse(line.path("id").asText());
    } catch (IllegalArgumentException damaged) {
      return;
    }
    Feed feed = new Feed(id.author(), id.nonce(), line.path("proved").asBoolean());
    kept.computeIfAbsent(feed, _ -> new Spans()).add(id.seq());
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
