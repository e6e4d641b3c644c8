package harrow.bridge;

import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttPubReplyMessageVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.OptionalLong;

/** The few things that Netty's codec has no builder or reader for. */
final class Packets {
  private Packets() {}

  /** Returns a numeric property, which MQTT defines as unsigned. */
  static OptionalLong number(MqttProperties properties, int id) {
    return properties.getProperty(id) instanceof IntegerProperty number
        ? OptionalLong.of(Integer.toUnsignedLong(number.value()))
        : OptionalLong.empty();
  }

  /** Returns a PUBACK, PUBREC, PUBREL or PUBCOMP. Only MQTT 5 is sent the reason code. */
  static MqttMessage reply(MqttMessageType type, int packetId, byte reasonCode) {
    MqttQoS flags = type == MqttMessageType.PUBREL ? MqttQoS.AT_LEAST_ONCE : MqttQoS.AT_MOST_ONCE;
    return new MqttMessage(
        new MqttFixedHeader(type, false, flags, false, 0),
        new MqttPubReplyMessageVariableHeader(packetId, reasonCode, MqttProperties.NO_PROPERTIES));
  }

  static int id(MqttMessage reply) {
    return ((MqttMessageIdVariableHeader) reply.variableHeader()).messageId();
  }

  /** Whether a reply's reason code is 0x80 or more. */
  static boolean isFailure(MqttMessage reply) {
    return reply.variableHeader() instanceof MqttPubReplyMessageVariableHeader header
        && header.reasonCode() < 0;
  }
}
