package harrow.bridge;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperties;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * An MQTT application message.
 *
 * @param origin the publisher's bridge and client id if it asked not to hear itself, or else empty
 */
record Publication(
    String topic, Body content, int qos, boolean retain, MqttProperties properties, String origin) {
  private static final long MOST_EXPIRY_S = 0xFFFF_FFFFL;
  private static final String UNPROVED = "harrow-unproved";
  private static final String MAY_HAVE_EXPIRED = "harrow-may-have-expired";
  private static final String PRESUMED = "harrow-presumed";
  private static final Set<String> MARKS = Set.of(UNPROVED, MAY_HAVE_EXPIRED, PRESUMED);

  Publication(
      String topic,
      byte[] body,
      int qos,
      boolean retain,
      MqttProperties properties,
      String origin) {
    this(topic, new Body.InHeap(body), qos, retain, properties, origin);
  }

  byte[] body() {
    return content.bytes();
  }

  String group() {
    return Topics.firstLevel(topic);
  }

  /** A retained publication that is empty clears its topic. */
  boolean isEmpty() {
    return content.length() == 0;
  }

  /** Returns the message that tells subscribers that its topic has no value any more. */
  Publication asClearing() {
    return new Publication(topic, Body.EMPTY, qos, true, MqttProperties.NO_PROPERTIES, "");
  }

  Publication retained(boolean flag) {
    return new Publication(topic, content, qos, flag, properties, origin);
  }

  Publication atLeastOnce() {
    return new Publication(topic, content, Math.max(1, qos), retain, properties, origin);
  }

  Publication withoutBody() {
    return withContent(Body.EMPTY);
  }

  Publication withContent(Body other) {
    return new Publication(topic, other, qos, retain, properties, origin);
  }

  Publication withoutOrigin() {
    return new Publication(topic, content, qos, retain, properties, "");
  }

  /** Marks it with the name that it came under, unless that is proved. */
  Publication from(String device, boolean proved) {
    return proved ? this : with(new UserProperty(UNPROVED, device));
  }

  /** Marks it, unless its node can show that it has time left. */
  Publication surelyFresh(boolean isSure) {
    return isSure ? this : with(new UserProperty(MAY_HAVE_EXPIRED, "true"));
  }

  /** Marks it if it is a will that its client may have discarded. */
  Publication presumed(boolean isPresumed) {
    return isPresumed ? with(new UserProperty(PRESUMED, "true")) : this;
  }

  /** Takes those marks off again. */
  Publication unmarked() {
    MqttProperties rest = new MqttProperties();
    for (var property : properties.listAll()) {
      if (property instanceof UserProperties pairs) {
        pairs.value().stream()
            .filter(pair -> !MARKS.contains(pair.key))
            .forEach(pair -> rest.add(new UserProperty(pair.key, pair.value)));
      } else {
        rest.add(property);
      }
    }
    return new Publication(topic, content, qos, retain, rest, origin);
  }

  /** Its Message Expiry Interval. */
  OptionalLong expiryS() {
    return Packets.number(properties, MqttProperties.PUBLICATION_EXPIRY_INTERVAL);
  }

  /** Returns it with the time that it has left, or nothing if it has expired (MQTT-3.3.2-5, -6). */
  Optional<Publication> after(long waitedMs) {
    if (expiryS().isEmpty() || waitedMs < 1000) {
      return Optional.of(this);
    }
    long leftS = expiryS().getAsLong() - waitedMs / 1000;
    return leftS > 0 ? Optional.of(expiringIn(leftS)) : Optional.empty();
  }

  /** How long a node should keep it. A node takes no less than a second. */
  Optional<Duration> lifetime() {
    return expiryS().stream()
        .mapToObj(seconds -> Duration.ofSeconds(Math.max(1, seconds)))
        .findAny();
  }

  Publication expiringIn(long seconds) {
    int expiry = (int) Math.min(seconds, MOST_EXPIRY_S);
    return with(new IntegerProperty(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, expiry));
  }

  /** A user property is added to the others, and any other replaces the one of its kind. */
  Publication with(MqttProperties.MqttProperty<?> property) {
    MqttProperties changed = new MqttProperties();
    properties.listAll().forEach(changed::add);
    changed.add(property);
    return new Publication(topic, content, qos, retain, changed, origin);
  }

  /** Whether these properties can be passed on without making a subscriber hang up. */
  static boolean areSound(MqttProperties properties) {
    return properties.isEmpty()
        || properties.listAll().stream().allMatch(p -> isSound(p.propertyId(), p.value()));
  }

  private static boolean isSound(int id, Object value) {
    return switch (value) {
      case String topic when id == MqttProperties.RESPONSE_TOPIC -> Topics.isName(topic);
      case String text -> Topics.isText(text);
      case StringPair pair -> Topics.isText(pair.key) && Topics.isText(pair.value);
      case List<?> pairs -> pairs.stream().allMatch(pair -> isSound(id, pair));
      case Integer format when id == MqttProperties.PAYLOAD_FORMAT_INDICATOR ->
          format == 0 || format == 1;
      default -> true;
    };
  }

  /** Returns the size of its MQTT 5 PUBLISH packet. */
  int packetBytes(int atQos) {
    int listed =
        properties.isEmpty()
            ? 0
            : properties.listAll().stream()
                .mapToInt(p -> propertyBytes(p.propertyId(), p.value()))
                .sum();
    int rest = valueBytes(topic) + 2 * atQos + lengthBytes(listed) + listed + content.length();
    return 1 + lengthBytes(rest) + rest;
  }

  private static int propertyBytes(int id, Object value) {
    if (value instanceof List<?> pairs) {
      return pairs.stream().mapToInt(pair -> propertyBytes(id, pair)).sum();
    }
    return 1 + (id == MqttProperties.PAYLOAD_FORMAT_INDICATOR ? 1 : valueBytes(value));
  }

  private static int valueBytes(Object value) {
    return switch (value) {
      case String text -> 2 + ByteBufUtil.utf8Bytes(text);
      case byte[] bytes -> 2 + bytes.length;
      case StringPair pair -> valueBytes(pair.key) + valueBytes(pair.value);
      default -> Integer.BYTES;
    };
  }

  private static int lengthBytes(int length) {
    return length < 128 ? 1 : 1 + lengthBytes(length >> 7);
  }
}
