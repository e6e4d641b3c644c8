package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Will;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.util.Optional;
import java.util.UUID;

/**
 * A client's will, as its CONNECT gave it.
 *
 * @param claim names the client to the nodes, which let no will go over a later claim of its name.
 *     Different sites may use one client id, so the will's topic is part of it.
 */
record LastWill(String clientId, Publication publication, long delayS, String claim) {
  static Optional<LastWill> of(String clientId, MqttConnectMessage connect) {
    var header = connect.variableHeader();
    var payload = connect.payload();
    if (!header.isWillFlag()) {
      return Optional.empty();
    }
    Publication publication =
        new Publication(
            payload.willTopic(),
            payload.willMessageInBytes(),
            header.willQos(),
            header.isWillRetain(),
            Envelope.passedOn(payload.willProperties()),
            "");
    byte[] name = (clientId + '\0' + payload.willTopic()).getBytes(UTF_8);
    return Optional.of(
        new LastWill(
            clientId,
            publication,
            Packets.number(payload.willProperties(), MqttProperties.WILL_DELAY_INTERVAL).orElse(0),
            UUID.nameUUIDFromBytes(name).toString()));
  }

  Verdict checkSize() {
    return Outgoing.checkSize(publication, forNode().payload(), roomBytes());
  }

  /** The node stores even a will that is not retained, so the store's limit holds. */
  private int roomBytes() {
    return Outgoing.storeRoomBytes(publication.topic(), Optional.of(claim));
  }

  /** Returns it in the form in which a node keeps it. */
  Will forNode() {
    Will will =
        Will.of(Envelope.wrap(publication, new Envelope.Id(Envelope.newRun(), 1), roomBytes()));
    if (!publication.retain()) {
      return will;
    }
    Will value = will.at(publication.topic());
    return publication.isEmpty()
        ? value.clearing()
        : publication.lifetime().map(value::expiringAfter).orElse(value);
  }
}
