package harrow.bridge;

import static java.util.stream.Collectors.toSet;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.zip.CRC32;

/** Takes one connection's publications, and answers each once it is confirmed or has failed. */
final class Publisher {
  private final Connection connection;
  private final Session session;
  private final Subscriber subscriber;
  private final Broker broker;

  /**
   * In MQTT 3.1.1 a refusal ends the connection, but only in its turn. The client then sends it
   * again, so nothing that it has published since may go ahead.
   */
  private boolean refusing;

  /** In MQTT 3.1.1, the verdicts that are awaited, in the order of their publications. */
  private final Set<CompletableFuture<Verdict>> awaited = new LinkedHashSet<>();

  Publisher(Connection connection, Session session, Subscriber subscriber, Broker broker) {
    this.connection = connection;
    this.session = session;
    this.subscriber = subscriber;
    this.broker = broker;
  }

  void publish(MqttPublishMessage message) {
    var header = message.variableHeader();
    String topic = header.topicName();
    if (header.properties().getProperty(MqttProperties.TOPIC_ALIAS) != null) {
      connection.end(Disconnect.TOPIC_ALIAS_INVALID, "topic aliases are not supported");
    } else if (!Topics.isName(topic)) {
      connection.end(Disconnect.TOPIC_NAME_INVALID, "not a topic name: " + topic);
    } else if (!Publication.areSound(header.properties())) {
      connection.end(
          Disconnect.MALFORMED_PACKET, "a property holds what MQTT disallows, such as a newline");
    } else {
      accept(
          new Publication(
              topic,
              ByteBufUtil.getBytes(message.payload()),
              message.fixedHeader().qosLevel().value(),
              message.fixedHeader().isRetain(),
              Envelope.passedOn(header.properties()),
              subscriber.shunsOwn(topic) || connection.greeting().isBridge() ? session.origin : ""),
          header.packetId(),
          message.fixedHeader().isDup());
    }
  }

  private void accept(Publication publication, int packetId, boolean again) {
    if (publication.qos() == 0) {
      var _ = broker.publish(session.clientId, publication, _ -> {});
      return;
    }
    int content = contentOf(publication);
    Consumer<Verdict> answer = verdict -> answer(publication.qos(), packetId, verdict);
    if (session.open.get(packetId) instanceof Session.Open first
        && first.content() == content
        && ((again && !session.repeating) || publication.qos() == 2)) {
      // A second copy gets the answer of the first (MQTT-4.3.3-10).
      broker.outbox(session.clientId).add(publication, first.verdict(), answer);
      return;
    }
    session.repeating = again && (session.repeating || publication.qos() == 1);
    var open = new Session.Open(content, new CompletableFuture<>());
    session.open.put(packetId, open);
    var _ =
        route(publication, answer)
            .thenAccept(given -> {
              if (!given.succeeded()) {
                session.open.remove(packetId, open);
              }
              open.verdict().complete(given);
            });
  }

  /** A client that has forgotten its session may use an open packet id for something else. */
  private static int contentOf(Publication publication) {
    CRC32 body = new CRC32();
    body.update(publication.body());
    return Objects.hash(publication.topic(), publication.qos(), body.getValue());
  }

  private CompletableFuture<Verdict> route(Publication publication, Consumer<Verdict> answer) {
    if (refusing && !broker.local().covers(publication.topic())) {
      var refusal = CompletableFuture.completedFuture(Verdict.BEHIND_A_REFUSAL);
      broker.outbox(session.clientId).add(publication, refusal, answer);
      return refusal;
    }
    if (connection.greeting().isV5()) {
      return broker.publish(session.clientId, publication, answer);
    }
    var verdict = broker.publish(session.clientId, publication, Outgoing.Kind.CHAINED, answer);
    awaited.add(verdict);
    var _ = verdict.thenAccept(given -> onVerdict(verdict, given));
    return verdict;
  }

  private void onVerdict(CompletableFuture<Verdict> verdict, Verdict given) {
    if (!given.succeeded() && awaited.contains(verdict)) {
      refusing = true;
      Set<CompletableFuture<Verdict>> later =
          awaited.stream().dropWhile(each -> !each.equals(verdict)).skip(1).collect(toSet());
      later.forEach(awaited::remove);
      broker.withdraw(later, Verdict.BEHIND_A_REFUSAL);
    }
    awaited.remove(verdict);
  }

  private void answer(int qos, int packetId, Verdict verdict) {
    if (!connection.isServed()) {
      return;
    }
    if (qos == 1) {
      session.open.remove(packetId);
    }
    if (connection.greeting().isV5() || verdict.succeeded()) {
      MqttMessageType type = qos == 1 ? MqttMessageType.PUBACK : MqttMessageType.PUBREC;
      connection.write(Packets.reply(type, packetId, verdict.code().byteValue()));
    } else {
      connection.drop(
          "MQTT 3.1.1 has no other way to refuse a publication"
              + (verdict.code() == PubAck.NOT_AUTHORIZED ? "; --local keeps a topic here" : ""));
    }
  }

  /** A PUBREL. */
  void release(int packetId) {
    var code =
        session.open.remove(packetId) == null
            ? MqttReasonCodes.PubComp.PACKET_IDENTIFIER_NOT_FOUND
            : MqttReasonCodes.PubComp.SUCCESS;
    connection.write(Packets.reply(MqttMessageType.PUBCOMP, packetId, code.byteValue()));
  }
}
