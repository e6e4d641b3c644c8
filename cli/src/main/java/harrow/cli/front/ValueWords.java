package harrow.cli.front;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.StoreEvent;
import harrow.client.Value;

/** The live message of a put, for people and as JSON. */
public final class ValueWords {
  private ValueWords() {}

  public static String line(StoreEvent.Live live) {
    Value value = live.value();
    return Ink.BOLD.on(Words.sender(live.message()))
        + " "
        + Words.plain(value.key())
        + (value.cleared() ? " is cleared" : " = " + Words.payload(value.payload()));
  }

  public static ObjectNode json(StoreEvent.Live live) {
    Value value = live.value();
    ObjectNode json =
        Json.event(live.message())
            .put("key", value.key())
            .put("stamp", value.stamp().text())
            .put("author", value.author())
            .put("cleared", value.cleared());
    value.expiresIn().ifPresent(left -> json.put("expires_ms", left.toMillis()));
    return json;
  }
}
