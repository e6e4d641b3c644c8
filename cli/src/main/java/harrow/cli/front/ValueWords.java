package harrow.cli.front;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.Payload;
import harrow.client.StoreEvent;
import harrow.client.Value;
import java.time.Duration;

/** Values and their conflicts, for people and as JSON. */
public final class ValueWords {
  private ValueWords() {}

  public static String line(StoreEvent.Live live) {
    return Ink.BOLD.on(Words.sender(live.message())) + " " + saying(live.value());
  }

  public static String line(Value value) {
    if (value.unknown()) {
      return Words.plain(value.key() + " is unknown, until an earlier member is in reach");
    }
    return value
        .revoked()
        .map(device -> Words.plain(value.key() + " is cleared, since " + device + " was revoked"))
        .orElseGet(() -> Ink.BOLD.on(value.author() + ":") + " " + saying(value));
  }

  /** It goes under the line of its key's value. */
  public static String line(StoreEvent.Conflict conflict, Value winner) {
    String kind = winner.revoked().isPresent() ? "earlier, and may be out of date," : "conflict";
    return "  " + Ink.WARN.on(kind) + " from " + line(conflict.loser());
  }

  private static String saying(Value value) {
    return Words.plain(value.key())
        + (value.cleared() ? " is cleared" : " = " + Words.payload(value.payload()))
        + (value.freshFor().filter(Duration::isZero).isPresent() && !value.cleared()
            ? Ink.WARN.on(" (may have expired)")
            : "")
        + (value.presumed() ? Ink.WARN.on(" (presumed will)") : "");
  }

  public static ObjectNode json(StoreEvent.Live live) {
    return fields(Json.event(live.message()), live.value());
  }

  public static ObjectNode json(Value value) {
    return json("value", value);
  }

  public static ObjectNode json(StoreEvent.Conflict conflict) {
    return json("conflict", conflict.loser()).put("winner", conflict.winner().text());
  }

  private static ObjectNode json(String event, Value value) {
    ObjectNode json =
        JsonNodeFactory.instance.objectNode().put("event", event).put("group", value.group());
    return switch (value.payload()) {
      case Payload.Text(String text) -> fields(json, value).put("text", text);
      case Payload.Data data -> fields(json, value).put("data", data.bytes());
    };
  }

  private static ObjectNode fields(ObjectNode json, Value value) {
    json.put("key", value.key())
        .put("stamp", value.stamp().text())
        .put("author", value.author())
        .put("cleared", value.cleared());
    value.revoked().ifPresent(device -> json.put("revoked", device));
    if (value.unknown()) {
      json.put("unknown", true);
    }
    if (value.presumed()) {
      json.put("presumed", true);
    }
    value.expiresIn().ifPresent(left -> json.put("expires_ms", left.toMillis()));
    value.freshFor().ifPresent(left -> json.put("fresh_ms", left.toMillis()));
    return json;
  }
}
