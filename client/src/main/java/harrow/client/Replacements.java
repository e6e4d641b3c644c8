package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Knows a keyed message that comes after its replacement. Only the listener's thread uses it. */
final class Replacements {
  /** Overflow forgets the key that has been quiet for longest. */
  private static final int MAX_KEYS = 4096;

  private record Slot(String group, String author, String key) {}

  /** They have no payloads. */
  private final SequencedMap<Slot, KeptMessage> latest = new LinkedHashMap<>();

  /** Takes any event that is about to be told. */
  boolean isOutdated(JsonNode event) {
    return event.has("key") && event.has("id") && isOutdated(KeptWire.message(event));
  }

  /** An unproved message may be forged, and so replaces nothing. */
  boolean isOutdated(KeptMessage message) {
    if (message.key().isEmpty()) {
      return false;
    }
    Slot slot = new Slot(message.group(), message.from(), message.key().get());
    if (latest.get(slot) instanceof KeptMessage last && last.replaces(message)) {
      return true;
    }
    if (message.proved()) {
      latest.putLast(slot, message.withoutPayload());
      if (latest.size() > MAX_KEYS) {
        latest.pollFirstEntry();
      }
    }
    return false;
  }

  /** No live message is overtaken by one of a later view, and an author may have been reissued. */
  void onView(String group) {
    latest.keySet().removeIf(slot -> slot.group.equals(group));
  }
}
