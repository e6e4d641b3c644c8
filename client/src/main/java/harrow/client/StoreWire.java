package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** The JSON of the store's requests and events. */
final class StoreWire {
  private StoreWire() {}

  static ObjectNode put(Put put, long originMs) {
    ObjectNode json =
        Wire.request("put")
            .put("group", put.group())
            .putNull("ref")
            .put("key", put.key())
            .put("hold_ms", TimeUnit.MILLISECONDS.convert(put.hold()));
    put.view().ifPresent(view -> json.put("view", view));
    put.stamp().ifPresent(stamp -> json.put("stamp", stamp.text()));
    put.date().ifPresent(date -> json.put("date_ms", date.atMs() - originMs));
    put.date().flatMap(Put.Date::after).ifPresent(stamp -> json.put("after", stamp.text()));
    put.chain().ifPresent(name -> json.put("chain", name));
    put.claim().ifPresent(name -> json.put("claim", name));
    return content(json, put.clear(), put.expiry(), put.priority(), put.payload());
  }

  static ObjectNode claim(String group, String name, Optional<Will> will) {
    ObjectNode json = Wire.request("claim").put("group", group).putNull("ref").put("name", name);
    will.flatMap(Will::key).ifPresent(key -> json.put("key", key));
    return will.map(w -> content(json, w.clear(), w.expiry(), w.priority(), w.payload()))
        .orElse(json);
  }

  static ObjectNode release(String group, String name, boolean fire) {
    return Wire.request("release")
        .put("group", group)
        .putNull("ref")
        .put("name", name)
        .put("fire", fire);
  }

  /** The payload goes last, so that the node can name the request even if the line is too long. */
  private static ObjectNode content(
      ObjectNode json,
      boolean clear,
      Optional<Duration> expiry,
      Priority priority,
      Payload payload) {
    json.put("clear", clear).put("priority", priority.name().toLowerCase(Locale.ROOT));
    expiry.ifPresent(time -> json.put("expiry_s", time.minusNanos(1).toSeconds() + 1));
    return Wire.withPayload(json, payload);
  }

  /** Returns nothing for an event that is not a watcher's. */
  static Optional<StoreEvent> event(JsonNode json) {
    String group = Wire.text(json, "group");
    return Optional.ofNullable(
        switch (Wire.text(json, "event")) {
          case "snapshot_begin" -> new StoreEvent.SnapshotBegin(group);
          case "value" -> new StoreEvent.Changed(value(json));
          case "conflict" ->
              new StoreEvent.Conflict(value(json), new Stamp(Wire.text(json, "winner")));
          case "snapshot_end" -> new StoreEvent.SnapshotEnd(group);
          case "caught_up" -> new StoreEvent.CaughtUp(group);
          case "dropped" -> new StoreEvent.Dropped(group, Wire.text(json, "key"), stamp(json));
          case "watch_failed" -> new StoreEvent.Failed(group, Wire.text(json, "reason"));
          default -> null;
        });
  }

  static Value value(JsonNode json) {
    return new Value(
        Wire.text(json, "group"),
        Wire.text(json, "key"),
        stamp(json),
        Wire.text(json, "author"),
        json.path("cleared").asBoolean(),
        Wire.payload(json),
        Optional.ofNullable(json.get("expires_ms")).map(ms -> Duration.ofMillis(ms.asLong())),
        Optional.ofNullable(json.get("revoked")).map(JsonNode::asText),
        Optional.ofNullable(json.get("expires_ms"))
            .map(_ -> Duration.ofMillis(json.path("fresh_ms").asLong())),
        json.path("presumed").asBoolean(),
        json.path("unknown").asBoolean());
  }

  static Stamp stamp(JsonNode json) {
    return new Stamp(Wire.text(json, "stamp"));
  }
}
