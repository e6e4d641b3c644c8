package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The JSON of kept messages. */
final class KeptWire {
  private KeptWire() {}

  static ObjectNode request(String op, String group) {
    return Wire.request(op).put("group", group).putNull("ref");
  }

  /** Rounded up. */
  static long seconds(Duration keep) {
    return keep.minusNanos(1).toSeconds() + 1;
  }

  static KeptMessage message(JsonNode json) {
    return new KeptMessage(
        Wire.text(json, "group"),
        Wire.text(json, "id"),
        Member.parse(Wire.text(json, "from")).name(),
        json.path("proved").asBoolean(),
        sent(json),
        json.has("received_ms")
            ? Instant.ofEpochMilli(json.get("received_ms").asLong())
            : Instant.now(),
        json.path("late").asBoolean(),
        Duration.ofMillis(json.path("expires_ms").asLong()),
        Optional.ofNullable(json.get("key")).map(JsonNode::asText),
        Optional.ofNullable(json.get("file")).map(KeptWire::file),
        Wire.payload(json),
        Wire.texts(json, "replaces"),
        Wire.texts(json, "conflicts"),
        json.path("unordered").asBoolean(),
        Duration.ofMillis(json.path("fresh_ms").asLong()));
  }

  static Instant sent(JsonNode json) {
    return Instant.ofEpochMilli(json.path("sent_ms").asLong());
  }

  /** Its place in its author's order. An earlier build gives only the wall clock. */
  static long order(JsonNode json) {
    return json.path("order").asLong(1000 * json.path("sent_ms").asLong());
  }

  static KeptFile file(JsonNode json) {
    return new KeptFile(
        Wire.text(json, "name"), json.path("bytes").asLong(), Wire.text(json, "sha256"));
  }

  /** Returns nothing for an event that is of no interest to a listener or a follower. */
  static Optional<KeptEvent> event(JsonNode json) {
    String group = Wire.text(json, "group");
    String cursor = Wire.text(json, "cursor");
    return Optional.ofNullable(
        switch (Wire.text(json, "event")) {
          case "kept", "logged" -> new KeptEvent.Arrived(message(json), cursor);
          case "gap" -> gap(group, json);
          case "log_end" -> new KeptEvent.UpToDate(group, cursor);
          case "keeping_failed", "error" -> new KeptEvent.Failed(group, Wire.text(json, "reason"));
          default -> null;
        });
  }

  static KeptEvent.Expired gap(String group, JsonNode json) {
    return new KeptEvent.Expired(
        group, Wire.texts(json, "devices"), Wire.text(json, "cursor"), Wire.text(json, "reason"));
  }

  static Status.Disk disk(JsonNode json) {
    return new Status.Disk(
        Wire.text(json, "group"),
        json.path("kept_messages").asLong(),
        json.path("kept_bytes").asLong(),
        json.path("value_bytes").asLong(),
        json.path("sole_holder").asBoolean(),
        Wire.text(json, "failure"),
        json.path("keep_chat_s").asLong());
  }

  static Receipts receipts(JsonNode json) {
    Map<String, Long> fileBytes = new TreeMap<>();
    json.path("file_bytes")
        .properties()
        .forEach(each -> fileBytes.put(each.getKey(), each.getValue().asLong()));
    return new Receipts(
        Wire.text(json, "group"),
        Wire.text(json, "id"),
        Wire.texts(json, "stored"),
        Wire.texts(json, "waiting"),
        Collections.unmodifiableMap(fileBytes));
  }

  /** Why a request has come to nothing, if that is what the answer says. */
  static Optional<HarrowException> failure(@Nullable JsonNode answer) {
    if (answer == null) {
      return Optional.of(new HarrowException(Session.GONE));
    }
    if (Wire.text(answer, "event").equals("log_end") && answer.has("failure")) {
      return Optional.of(
          new HarrowException("some may be missing: " + Wire.text(answer, "failure")));
    }
    return Set.of("error", "outcome").contains(Wire.text(answer, "event"))
        ? Optional.of(new HarrowException(Wire.text(answer, "reason")))
        : Optional.empty();
  }
}
