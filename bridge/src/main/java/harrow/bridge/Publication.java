package harrow.bridge;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.StringPair;
import java.util.List;

/**
 * An MQTT application message.
 *
 * @param origin the publisher's bridge and client id if it asked not to hear itself, or else empty
 */
record Publication(
    String topic, byte[] body, int qos, boolean retain, MqttProperties properties, String origin)
    implements Envelope.Content {

  String group() {
    return Topics.firstLevel(topic);
  }

  /** Whether these properties can be passed on without making a subscriber hang up. */
  static boolean areSound(MqttProperties properties) {
    return properties.listAll().stream().allMatch(p -> isSound(p.propertyId(), p.value()));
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

  /** Returns the size of its MQTT 5 PUBLISH packet, or at most a few bytes more. */
  int packetBytes(int atQos) {
    int listed = properties.listAll().stream().mapToInt(p -> 1 + valueBytes(p.value())).sum();
    int rest = valueBytes(topic) + 2 * atQos + lengthBytes(listed) + listed + body.length;
    return 1 + lengthBytes(rest) + rest;
  }

  private static int valueBytes(Object value) {
    return switch (value) {
      case String text -> 2 + ByteBufUtil.utf8Bytes(text);
      case byte[] bytes -> 2 + bytes.length;
      case StringPair pair -> 1 + valueBytes(pair.key) + valueBytes(pair.value);
      case List<?> pairs -> pairs.stream().mapToInt(Publication::valueBytes).sum();
      default -> Integer.BYTES;
    };
  }

  private static int lengthBytes(int length) {
    return length < 128 ? 1 : 1 + lengthBytes(length >> 7);
  }
}
