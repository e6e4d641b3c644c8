package harrow.bridge;

import static io.netty.handler.codec.mqtt.MqttProperties.CONTENT_TYPE;
import static io.netty.handler.codec.mqtt.MqttProperties.CORRELATION_DATA;
import static io.netty.handler.codec.mqtt.MqttProperties.PAYLOAD_FORMAT_INDICATOR;
import static io.netty.handler.codec.mqtt.MqttProperties.PUBLICATION_EXPIRY_INTERVAL;
import static io.netty.handler.codec.mqtt.MqttProperties.RESPONSE_TOPIC;
import static io.netty.handler.codec.mqtt.MqttProperties.USER_PROPERTY;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.client.KeptMessage;
import harrow.client.Payload;
import harrow.client.Value;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.BinaryProperty;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import io.netty.handler.codec.mqtt.MqttProperties.StringProperty;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a publication travels in a group. One to the group's own topic goes bare, so that MQTT
 * clients and {@code harrow chat} understand each other. Any other goes as JSON that starts with
 * {@code {"mqtt":TOPIC}}.
 */
final class Envelope {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final byte[] OPENING = "{\"mqtt\":".getBytes(UTF_8);

  /** Receivers would take this for a resend's mark, and strip it or drop the message. */
  private static final byte[] MARK = "[once ".getBytes(UTF_8);

  private static final Map<String, Integer> STRINGS =
      Map.of("content_type", CONTENT_TYPE, "response_topic", RESPONSE_TOPIC);
  private static final Map<String, Integer> NUMBERS =
      Map.of("format", PAYLOAD_FORMAT_INDICATOR, "expiry_s", PUBLICATION_EXPIRY_INTERVAL);

  /** Short text stays text for those who read envelopes, though its escapes waste this much. */
  private static final int TOLERATED_BYTES = 256;

  private static final Pattern ID = Pattern.compile("([\\w-]{1,32}):(\\d{1,18})");
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int RUN_BYTES = 6;

  /** Names a publication, and each copy of it. Those of one run are numbered in their order. */
  record Id(String run, long number) {}

  /** The time for which it was kept is 0 unless that is shorter than its expiry. */
  record Opened(Publication publication, Optional<Id> id, long keepS) {}

  private Envelope() {}

  static String newRun() {
    byte[] run = new byte[RUN_BYTES];
    RANDOM.nextBytes(run);
    return Base64.getUrlEncoder().encodeToString(run);
  }

  static Payload wrap(Publication publication, Id id, int roomBytes) {
    return wrap(publication, id, roomBytes, 0);
  }

  /** If the JSON would exceed the room, the body follows it unencoded on a second line. */
  static Payload wrap(Publication publication, Id id, int roomBytes, long keepS) {
    byte[] bytes = publication.body();
    Payload body = Payload.of(bytes);
    if (mayGoBare(publication)) {
      return body;
    }
    ObjectNode json = JSON.createObjectNode().put("mqtt", publication.topic());
    if (body instanceof Payload.Text(String text) && !isShorterInBase64(bytes)) {
      json.put("text", text);
    } else {
      json.put("data", bytes);
    }
    String whole = describe(publication, id, keepS, json);
    if (ByteBufUtil.utf8Bytes(whole) <= roomBytes) {
      return new Payload.Text(whole);
    }
    json.removeAll().put("mqtt", publication.topic()).put("raw", true);
    byte[] header = (describe(publication, id, keepS, json) + '\n').getBytes(UTF_8);
    return Payload.of(
        ByteBuffer.allocate(header.length + bytes.length).put(header).put(bytes).array());
  }

  /** At QoS 2 it needs its id. */
  static boolean mayGoBare(Publication publication) {
    return publication.topic().equals(publication.group())
        && publication.qos() < 2
        && !publication.retain()
        && publication.properties().isEmpty()
        && publication.origin().isEmpty()
        && !startsWith(publication.body(), OPENING)
        && !startsWith(publication.body(), MARK);
  }

  /** JSON adds five bytes to each control character, and base64 a third to the whole. */
  private static boolean isShorterInBase64(byte[] body) {
    int controls = 0;
    for (byte each : body) {
      controls +=
          each >= 0 && each < ' ' && !(each == '\n' || each == '\r' || each == '\t') ? 1 : 0;
    }
    return 5 * controls > Math.max(body.length / 3, TOLERATED_BYTES);
  }

  private static String describe(Publication publication, Id id, long keepS, ObjectNode json) {
    json.put("qos", publication.qos());
    if (keepS > 0 && keepS < publication.expiryS().orElse(0)) {
      json.put("keep_s", keepS);
    }
    if (publication.retain()) {
      json.put("retain", true);
    }
    if (!publication.origin().isEmpty()) {
      json.put("origin", publication.origin());
    }
    writeProperties(publication.properties(), json);
    return json.put("id", id.run() + ":" + id.number()).toString();
  }

  /** Returns those of the properties that subscribers are sent. */
  static MqttProperties passedOn(MqttProperties properties) {
    if (properties.isEmpty()) {
      return MqttProperties.NO_PROPERTIES;
    }
    ObjectNode json = JSON.createObjectNode();
    writeProperties(properties, json);
    return readProperties(json);
  }

  /** Any member can send anything, so what is not a sound envelope for its group is a bare body. */
  static Opened unwrap(String group, Payload payload) {
    return open(payload.bytes())
        .filter(opened -> opened.publication().group().equals(group))
        .orElseGet(() -> bare(group, payload));
  }

  /** A value is retained on the topic that is its key, whether or not it is in an envelope. */
  static Opened unwrap(Value value) {
    Opened opened =
        open(value.payload().bytes())
            .filter(each -> each.publication().topic().equals(value.key()))
            .orElseGet(() -> bare(value.key(), value.payload()));
    Publication publication = opened.publication().retained(true).presumed(value.presumed());
    return new Opened(value.cleared() ? publication.withoutBody() : publication, opened.id(), 0);
  }

  /** Its expiry has run on for as long as it was kept. If that has passed, the result is empty. */
  static Optional<Publication> unwrap(KeptMessage message) {
    Opened opened = unwrap(message.group(), message.payload());
    Publication publication =
        opened
            .publication()
            .retained(false)
            .from(message.from(), message.proved())
            .surelyFresh(!message.freshFor().isZero());
    if (publication.expiryS().isEmpty()) {
      return Optional.of(publication);
    }
    long expiryS = publication.expiryS().getAsLong();
    long ageS = (opened.keepS() > 0 ? opened.keepS() : expiryS) - message.expiresIn().toSeconds();
    return ageS > expiryS || (ageS == expiryS && message.expiresIn().isZero())
        ? Optional.empty()
        : Optional.of(publication.expiringIn(Math.max(1, expiryS - Math.max(0, ageS))));
  }

  private static Opened bare(String topic, Payload payload) {
    return new Opened(
        new Publication(topic, payload.bytes(), 1, false, MqttProperties.NO_PROPERTIES, ""),
        Optional.empty(),
        0);
  }

  private static Optional<Opened> open(byte[] bytes) {
    if (!startsWith(bytes, OPENING)) {
      return Optional.empty();
    }
    try {
      JsonNode json = JSON.readTree(bytes);
      Publication publication =
          new Publication(
              json.path("mqtt").asText(),
              body(json, bytes),
              Math.clamp(json.path("qos").asInt(1), 0, 2),
              json.path("retain").asBoolean(),
              readProperties(json),
              json.path("origin").asText());
      return Topics.isName(publication.topic()) && Publication.areSound(publication.properties())
          ? Optional.of(
              new Opened(publication, id(json.path("id").asText()), json.path("keep_s").asLong()))
          : Optional.empty();
    } catch (IOException | IllegalArgumentException unsound) {
      return Optional.empty();
    }
  }

  private static byte[] body(JsonNode json, byte[] bytes) {
    if (json.path("raw").asBoolean()) {
      int newline = Unpooled.wrappedBuffer(bytes).bytesBefore((byte) '\n');
      return Arrays.copyOfRange(bytes, newline < 0 ? bytes.length : newline + 1, bytes.length);
    }
    return json.has("data") ? base64(json.get("data")) : json.path("text").asText().getBytes(UTF_8);
  }

  private static Optional<Id> id(String text) {
    Matcher parts = ID.matcher(text);
    return parts.matches()
        ? Optional.of(new Id(parts.group(1), Long.parseLong(parts.group(2))))
        : Optional.empty();
  }

  private static boolean startsWith(byte[] bytes, byte[] prefix) {
    return Arrays.equals(bytes, 0, Math.min(bytes.length, prefix.length), prefix, 0, prefix.length);
  }

  private static void writeProperties(MqttProperties properties, ObjectNode json) {
    STRINGS.forEach((field, id) -> {
      if (properties.getProperty(id) instanceof StringProperty string) {
        json.put(field, string.value());
      }
    });
    NUMBERS.forEach((field, id) -> {
      if (properties.getProperty(id) instanceof IntegerProperty number) {
        json.put(field, Integer.toUnsignedLong(number.value()));
      }
    });
    if (properties.getProperty(CORRELATION_DATA) instanceof BinaryProperty correlation) {
      json.put("correlation", correlation.value());
    }
    for (var property : properties.getProperties(USER_PROPERTY)) {
      if (property.value() instanceof StringPair pair) {
        json.withArrayProperty("user").addArray().add(pair.key).add(pair.value);
      }
    }
  }

  private static MqttProperties readProperties(JsonNode json) {
    MqttProperties properties = new MqttProperties();
    STRINGS.forEach((field, id) -> {
      if (json.has(field)) {
        properties.add(new StringProperty(id, json.get(field).asText()));
      }
    });
    NUMBERS.forEach((field, id) -> {
      if (json.has(field)) {
        properties.add(new IntegerProperty(id, (int) json.get(field).asLong()));
      }
    });
    if (json.has("correlation")) {
      properties.add(new BinaryProperty(CORRELATION_DATA, base64(json.get("correlation"))));
    }
    for (JsonNode pair : json.path("user")) {
      properties.add(new UserProperty(pair.path(0).asText(), pair.path(1).asText()));
    }
    return properties;
  }

  private static byte[] base64(JsonNode text) {
    return Base64.getDecoder().decode(text.asText());
  }
}
