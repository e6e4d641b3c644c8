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
import harrow.client.Payload;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.BinaryProperty;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import io.netty.handler.codec.mqtt.MqttProperties.StringProperty;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * How a publication travels in a group. One to the group's own topic goes bare, so that MQTT
 * clients and {@code harrow chat} understand each other. Any other goes as JSON that starts with
 * {@code {"mqtt":TOPIC}}.
 */
final class Envelope {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String OPENING = "{\"mqtt\":";
  private static final String MARK = "[once ";
  private static final Map<String, Integer> STRINGS =
      Map.of("content_type", CONTENT_TYPE, "response_topic", RESPONSE_TOPIC);
  private static final Map<String, Integer> NUMBERS =
      Map.of("format", PAYLOAD_FORMAT_INDICATOR, "expiry_s", PUBLICATION_EXPIRY_INTERVAL);

  /** Centuries, and far from overflowing. */
  private static final long MOST_AGE_MS = 1L << 44;

  /** What {@link Stamped} or {@link Again} may add to a retained publication's envelope. */
  static final int AGAIN_BYTES = 192 + 56 * Lineage.MOST_AUTHORS;

  /** What a message of the group means to a bridge. */
  sealed interface Content permits Publication, Stamped, Ask, Digest, Again, Undo {}

  /** A retained publication from a bridge. A second copy bears the same stamp. */
  record Stamped(
      Publication publication, Stamp stamp, Optional<Occasion> occasion, boolean stopWill)
      implements Content {
    /**
     * A will is dated by when it fell due, but expires as if published then (MQTT 5, 3.1.3.2.4).
     */
    Stamped asWillAt(long publishedMs) {
      return new Stamped(
          publication.spared(publishedMs - stamp.madeMs()), stamp, occasion, stopWill);
    }

    /** Its client has not died, but was dropped by its bridge's stop. */
    Stamped asStopWill() {
      return new Stamped(publication, stamp, occasion, true);
    }
  }

  /** Begins a new round of {@link Reconciliation}, whose number is this message's. */
  record Ask(Stamp stamp) implements Content {}

  /**
   * Stands for the retained values that a bridge held when the round began.
   *
   * @param droppedAgeMs the age then of the youngest that it knows was dropped for room
   */
  record Digest(long round, String digest, Stamp stamp, OptionalLong droppedAgeMs)
      implements Content {}

  /**
   * A retained value for those who missed it, with its age when the round began.
   *
   * @param elsewhere whether its topic {@link Retained#isHeldElsewhere}
   * @param sparedMs how long after its date its expiry began to count
   */
  record Again(
      long round,
      Publication publication,
      Lineage lineage,
      long ageMs,
      boolean elsewhere,
      long sparedMs)
      implements Content {}

  /** A bridge's own values, up to a stamp, were delivered late and must give way to this one. */
  record Undo(Stamp upTo, Again by) implements Content {}

  private Envelope() {}

  static Payload wrap(Publication publication) {
    Payload body = Payload.of(publication.body());
    if (publication.topic().equals(publication.group())
        && !publication.retain()
        && publication.properties().isEmpty()
        && publication.origin().isEmpty()
        && !isEnvelope(body)
        && !looksMarked(publication.body())) {
      return body;
    }
    return new Payload.Text(describe(publication).toString());
  }

  /** Returns it as a group would deliver it, without the properties that are not passed on. */
  static Publication asCarried(Publication sent) {
    ObjectNode json = JSON.createObjectNode();
    writeProperties(sent.properties(), json);
    return new Publication(
        sent.topic(), sent.body(), sent.qos(), sent.retain(), readProperties(json), sent.origin());
  }

  static Payload wrap(Stamped stamped) {
    ObjectNode json = describe(stamped.publication());
    json.put("stamp", stamped.stamp().toString());
    if (stamped.stopWill()) {
      json.put("stop_will", true);
    }
    stamped
        .occasion()
        .ifPresent(occasion -> {
          json.put("view", occasion.view());
          occasion.replaced().forEach(s -> json.withArrayProperty("replaced").add(s.toString()));
        });
    return new Payload.Text(json.toString());
  }

  static Payload wrap(Again again) {
    return new Payload.Text(describe(again).toString());
  }

  static Payload wrap(Undo undo) {
    return new Payload.Text(describe(undo.by()).put("undoes", undo.upTo().toString()).toString());
  }

  private static ObjectNode describe(Again again) {
    ObjectNode json = describe(again.publication());
    json.put("again", again.lineage().stamp().toString()).put("age_ms", again.ageMs());
    json.put("round", again.round());
    if (again.sparedMs() != 0 && again.publication().expiryS().isPresent()) {
      json.put("spared_ms", again.sparedMs());
    }
    if (again.elsewhere()) {
      json.put("elsewhere", true);
    }
    again.lineage().replaced().forEach(s -> json.withArrayProperty("replaced").add(s.toString()));
    return json;
  }

  static Payload wrap(String group, Ask ask) {
    ObjectNode json = JSON.createObjectNode().put("mqtt", group).put("retained_ask", true);
    // By this a bridge from before asks knows that it is no publication.
    json.put("retained_digest", "");
    return new Payload.Text(json.put("stamp", ask.stamp().toString()).toString());
  }

  static Payload wrap(String group, Digest digest) {
    ObjectNode json = JSON.createObjectNode().put("mqtt", group).put("round", digest.round());
    json.put("retained_digest", digest.digest()).put("stamp", digest.stamp().toString());
    digest.droppedAgeMs().ifPresent(ageMs -> json.put("dropped_age_ms", ageMs));
    return new Payload.Text(json.toString());
  }

  private static ObjectNode describe(Publication publication) {
    ObjectNode json = JSON.createObjectNode().put("mqtt", publication.topic());
    switch (Payload.of(publication.body())) {
      case Payload.Text(String text) -> json.put("text", text);
      case Payload.Data(byte[] bytes) -> json.put("data", bytes);
    }
    json.put("qos", publication.qos());
    if (publication.retain()) {
      json.put("retain", true);
    }
    if (!publication.origin().isEmpty()) {
      json.put("origin", publication.origin());
    }
    writeProperties(publication.properties(), json);
    return json;
  }

  /** Any member can send anything, so what is not a sound envelope for its group is a bare body. */
  static Content unwrap(String group, Payload payload) {
    Publication bare =
        new Publication(group, payload.bytes(), 1, false, MqttProperties.NO_PROPERTIES, "");
    if (!isEnvelope(payload)) {
      return bare;
    }
    try {
      JsonNode json = JSON.readTree(payload.bytes());
      String topic = json.path("mqtt").asText();
      if (!Topics.isName(topic) || !Topics.firstLevel(topic).equals(group)) {
        return bare;
      }
      if (json.has("retained_ask")) {
        return new Ask(stamp(json.path("stamp")));
      }
      long round = json.path("round").asLong();
      if (json.has("retained_digest")) {
        // A bridge from before stamps gives only its id.
        Stamp stamp =
            json.has("stamp")
                ? stamp(json.get("stamp"))
                : new Stamp(json.path("bridge").asText(), 0);
        return new Digest(
            round, json.get("retained_digest").asText(), stamp, age(json, "dropped_age_ms"));
      }
      Publication publication =
          new Publication(
              topic,
              json.has("data")
                  ? base64(json.get("data"))
                  : json.path("text").asText().getBytes(UTF_8),
              Math.clamp(json.path("qos").asInt(1), 0, 1),
              json.path("retain").asBoolean(),
              readProperties(json),
              json.path("origin").asText());
      if (!Publication.areSound(publication.properties())) {
        return bare;
      }
      List<Stamp> replaced =
          json.path("replaced")
              .valueStream()
              .limit(Lineage.MOST_AUTHORS)
              .map(Envelope::stamp)
              .toList();
      if (json.has("again")) {
        // A value may have been published while the ask that began its round was on its way.
        Again again =
            new Again(
                round,
                publication,
                new Lineage(stamp(json.get("again")), replaced),
                Math.clamp(json.path("age_ms").asLong(), -MOST_AGE_MS, MOST_AGE_MS),
                json.path("elsewhere").asBoolean(),
                Math.clamp(json.path("spared_ms").asLong(), -MOST_AGE_MS, MOST_AGE_MS));
        return json.has("undoes") ? new Undo(stamp(json.get("undoes")), again) : again;
      }
      Optional<Occasion> occasion =
          Optional.ofNullable(json.get("view")).map(view -> new Occasion(view.asText(), replaced));
      return json.has("stamp")
          ? new Stamped(
              publication, stamp(json.get("stamp")), occasion, json.path("stop_will").asBoolean())
          : publication;
    } catch (IOException | IllegalArgumentException unsound) {
      return bare;
    }
  }

  private static OptionalLong age(JsonNode json, String field) {
    return json.has(field)
        ? OptionalLong.of(Math.clamp(json.get(field).asLong(), 0, MOST_AGE_MS))
        : OptionalLong.empty();
  }

  private static Stamp stamp(JsonNode text) {
    return Stamp.parse(text.asText());
  }

  private static boolean isEnvelope(Payload payload) {
    return payload instanceof Payload.Text(String text) && text.startsWith(OPENING);
  }

  /** Receivers would take it for a resend's mark, and strip it or drop the message. */
  private static boolean looksMarked(byte[] body) {
    return new String(body, 0, Math.min(body.length, MARK.length()), UTF_8).equals(MARK);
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
