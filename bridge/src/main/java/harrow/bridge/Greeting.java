package harrow.bridge;

import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_ACCEPTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED;

import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringProperty;
import java.util.Optional;

/**
 * A CONNECT that has been let in.
 *
 * @param clientId its own, or one that the bridge has assigned
 * @param isBridge see {@link BridgeFlag}
 */
record Greeting(MqttConnectMessage connect, String clientId, boolean isBridge) {
  /** MQTT 5's "for ever", which is 136 years. */
  private static final long NEVER_S = 0xFFFF_FFFFL;

  boolean isV5() {
    return connect.variableHeader().version() == 5;
  }

  boolean isClean() {
    return connect.variableHeader().isCleanSession();
  }

  MqttProperties properties() {
    return connect.variableHeader().properties();
  }

  Optional<LastWill> will() {
    return LastWill.of(clientId, connect);
  }

  boolean isAdmittedBy(Passwords passwords) {
    return passwords.admit(connect.payload().userName(), connect.payload().passwordInBytes());
  }

  long sessionExpiryS() {
    return Packets.number(properties(), MqttProperties.SESSION_EXPIRY_INTERVAL)
        .orElse(isV5() || isClean() ? 0 : NEVER_S);
  }

  MqttMessage acceptance(boolean sessionPresent) {
    MqttProperties limits = new MqttProperties();
    limits.add(new IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, Bridge.MOST_PACKET_BYTES));
    limits.add(new IntegerProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER_AVAILABLE, 0));
    limits.add(new IntegerProperty(MqttProperties.SHARED_SUBSCRIPTION_AVAILABLE, 0));
    if (connect.payload().clientIdentifier().isEmpty()) {
      limits.add(new StringProperty(MqttProperties.ASSIGNED_CLIENT_IDENTIFIER, clientId));
    }
    return MqttMessageBuilders.connAck()
        .returnCode(CONNECTION_ACCEPTED)
        // MQTT 3.1 has no such flag.
        .sessionPresent(sessionPresent && connect.variableHeader().version() > 3)
        .properties(limits)
        .build();
  }

  /** The CONNACK for a will that can never go out. */
  MqttMessage refusal(Verdict will) {
    return MqttMessageBuilders.connAck()
        .returnCode(
            isV5()
                ? MqttConnectReturnCode.valueOf(will.code().byteValue())
                : CONNECTION_REFUSED_NOT_AUTHORIZED)
        .build();
  }
}
