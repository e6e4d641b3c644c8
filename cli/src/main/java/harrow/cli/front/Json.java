package harrow.cli.front;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import java.util.Locale;
import java.util.stream.Collectors;

/** The output of {@code --json}: one object to a line, with the field names of the socket. */
public final class Json {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addMixIn(Event.Message.class, Undated.class)
          .registerModule(
              new SimpleModule().addSerializer(Member.class, ToStringSerializer.instance));

  /** A message's date is on this process's own clock, which means nothing to a reader. */
  @JsonIgnoreProperties({
    "dateMs",
    "date_ms",
    "sureDateMs",
    "sure_date_ms",
    "earliestDateMs",
    "earliest_date_ms"
  })
  private interface Undated {}

  private Json() {}

  public static ObjectNode of(Record value) {
    return MAPPER.valueToTree(value);
  }

  /** The same JSON, with an escape for all that a terminal would act on. Jackson leaves some. */
  public static String line(ObjectNode json) {
    return Words.UNPRINTABLE
        .matcher(json.toString())
        .replaceAll(found ->
            found.group().chars().mapToObj("\\\\u%04x"::formatted).collect(Collectors.joining()));
  }

  /** JSON is UTF-8 whatever the locale. */
  public static void print(ObjectNode json) {
    System.out.writeBytes((line(json) + "\n").getBytes(UTF_8));
  }

  public static ObjectNode event(Event event) {
    ObjectNode json = tagged("event", event);
    if (event instanceof Event.Forgery forgery && forgery.seq() == 0) {
      json.remove("seq");
    }
    if (!(event instanceof Event.Message message)) {
      return json;
    }
    if (!message.presumed()) {
      json.remove("presumed");
    }
    json.remove("payload");
    return withPayload(json, message.payload());
  }

  static ObjectNode withPayload(ObjectNode json, Payload payload) {
    return switch (payload) {
      case Payload.Text(String text) -> json.put("text", text);
      case Payload.Data(byte[] bytes) -> json.put("data", bytes);
    };
  }

  public static ObjectNode outcome(Outcome outcome) {
    ObjectNode json = tagged("result", outcome);
    if (outcome instanceof Outcome.Confirmed confirmed) {
      json.put("reached", confirmed.reached().size()).put("alone", confirmed.alone());
      json.set("missing", MAPPER.valueToTree(confirmed.missing()));
    }
    return json;
  }

  private static ObjectNode tagged(String tag, Object value) {
    String kind = value.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    return MAPPER.createObjectNode().put(tag, kind).setAll(MAPPER.<ObjectNode>valueToTree(value));
  }
}
