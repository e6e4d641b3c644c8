package harrow.bridge;

import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.SubAck;
import io.netty.handler.codec.mqtt.MqttReasonCodes.UnsubAck;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubAckPayload;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** The receiving half of a session: SUBSCRIBE, UNSUBSCRIBE, and which publications it is sent. */
final class Subscriber {
  private final Channel channel;
  private final String clientId;
  private final String origin;
  private final boolean v5;
  private final Broker broker;
  private final Groups groups;
  private final BiConsumer<Disconnect, String> end;
  private final Subscriptions subscriptions = new Subscriptions();
  private final Inbox inbox;
  private final List<String> awaitedGroups = new ArrayList<>();
  private final List<MqttTopicSubscription> awaited = new ArrayList<>();
  // A SUBSCRIBE may wait for a join, and a later UNSUBSCRIBE must not overtake it.
  private CompletableFuture<Void> lastRequest = CompletableFuture.completedFuture(null);

  Subscriber(
      Channel channel,
      String clientId,
      MqttConnectMessage connect,
      Broker broker,
      Groups groups,
      BiConsumer<Disconnect, String> end) {
    this.channel = channel;
    this.clientId = clientId;
    this.origin = broker.origin(clientId);
    this.v5 = connect.variableHeader().version() == 5;
    this.broker = broker;
    this.groups = groups;
    this.end = end;
    this.inbox = new Inbox(channel, connect.variableHeader().properties(), broker::nowMs);
  }

  void subscribe(MqttSubscribeMessage message) {
    List<MqttTopicSubscription> wanted = message.payload().topicSubscriptions();
    var header = message.idAndPropertiesVariableHeader();
    if (wanted.isEmpty() || !wanted.stream().allMatch(s -> Topics.isFilter(s.topicFilter()))) {
      end.accept(Disconnect.MALFORMED_PACKET, "a SUBSCRIBE needs valid topic filters");
    } else if (header.properties().getProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER) != null) {
      end.accept(Disconnect.SUBSCRIPTION_IDENTIFIERS_NOT_SUPPORTED, "it set a subscription id");
    } else {
      List<String> needed =
          wanted.stream().flatMap(s -> Topics.groupOf(s.topicFilter()).stream()).toList();
      awaitedGroups.addAll(needed);
      awaited.addAll(wanted);
      var refusals = wanted.stream().map(s -> refusal(s.topicFilter())).toList();
      lastRequest =
          CompletableFuture.allOf(refusals.toArray(CompletableFuture[]::new))
              .runAfterBoth(
                  lastRequest,
                  () -> {
                    needed.forEach(awaitedGroups::remove);
                    wanted.forEach(awaited::remove);
                    grant(
                        header.messageId(), wanted, refusals.stream().map(r -> r.join()).toList());
                  });
    }
  }

  private CompletableFuture<Optional<SubAck>> refusal(String filter) {
    Optional<SubAck> unsupported = Subscriptions.unsupported(filter);
    Optional<String> group = Topics.groupOf(filter);
    if (unsupported.isPresent()) {
      broker.log(clientId + " cannot subscribe to " + filter + ": start it with a group's name");
    }
    if (unsupported.isPresent() || group.isEmpty()) {
      return CompletableFuture.completedFuture(unsupported);
    }
    return groups
        .join(group.get())
        .thenApply(refused -> {
          refused.ifPresent(why -> explain(filter, why));
          return refused.map(_ -> SubAck.NOT_AUTHORIZED);
        });
  }

  private void explain(String filter, String why) {
    if (Groups.PASSING.contains(why)) {
      // Clients come back after a lost connection, but take a refusal for final.
      end.accept(Disconnect.SERVER_SHUTTING_DOWN, "it cannot have " + filter + " yet: " + why);
    } else {
      broker.log(clientId + " cannot subscribe to " + filter + ": " + why);
    }
  }

  private void grant(
      int packetId, List<MqttTopicSubscription> wanted, List<Optional<SubAck>> refusals) {
    if (!channel.isOpen()) {
      return;
    }
    int[] codes = new int[wanted.size()];
    List<MqttTopicSubscription> toCatchUp = new ArrayList<>();
    for (int i = 0; i < codes.length; i++) {
      MqttTopicSubscription one = wanted.get(i);
      boolean wantsRetained =
          switch (one.option().retainHandling()) {
            case SEND_AT_SUBSCRIBE -> true;
            case SEND_AT_SUBSCRIBE_IF_NOT_YET_EXISTS -> !subscriptions.has(one.topicFilter());
            case DONT_SEND_AT_SUBSCRIBE -> false;
          };
      SubAck code =
          refusals.get(i).orElseGet(() -> subscriptions.add(one.topicFilter(), one.option()));
      boolean granted = code == SubAck.GRANTED_QOS_0 || code == SubAck.GRANTED_QOS_1;
      codes[i] = Byte.toUnsignedInt((granted || v5 ? code : SubAck.UNSPECIFIED_ERROR).byteValue());
      if (granted && wantsRetained) {
        toCatchUp.add(one);
      }
    }
    var _ =
        channel.writeAndFlush(
            new MqttSubAckMessage(
                new MqttFixedHeader(MqttMessageType.SUBACK, false, MqttQoS.AT_MOST_ONCE, false, 0),
                MqttMessageIdVariableHeader.from(packetId),
                new MqttSubAckPayload(codes)));
    for (MqttTopicSubscription one : toCatchUp) {
      broker
          .retained(one.topicFilter())
          .forEach(kept -> send(kept, one.option().qos().value(), true));
    }
  }

  void unsubscribe(MqttUnsubscribeMessage message) {
    lastRequest =
        lastRequest.thenRun(() -> {
          var ack = MqttMessageBuilders.unsubAck().packetId(message.variableHeader().messageId());
          for (String filter : message.payload().topics()) {
            UnsubAck code =
                subscriptions.remove(filter) ? UnsubAck.SUCCESS : UnsubAck.NO_SUBSCRIPTION_EXISTED;
            ack.addReasonCode(code.byteValue());
          }
          var _ = channel.writeAndFlush(ack.build());
        });
  }

  /** Sends one copy, at the highest QoS of the subscriptions that want it (MQTT-3.3.4-2). */
  void offer(Publication publication) {
    boolean own = publication.origin().equals(origin);
    List<MqttSubscriptionOption> wanting =
        subscriptions.matching(publication.topic()).stream()
            .filter(option -> !(own && option.isNoLocal()))
            .toList();
    boolean retain =
        publication.retain()
            && wanting.stream().anyMatch(MqttSubscriptionOption::isRetainAsPublished);
    wanting.stream()
        .mapToInt(option -> option.qos().value())
        .max()
        .ifPresent(qos -> send(publication, qos, retain));
  }

  private void send(Publication publication, int qos, boolean retain) {
    if (!inbox.add(publication, Math.min(qos, publication.qos()), retain)) {
      end.accept(Disconnect.QUOTA_EXCEEDED, "it fell too far behind");
    }
  }

  boolean shunsOwn(String topic) {
    return subscriptions.matching(topic).stream().anyMatch(MqttSubscriptionOption::isNoLocal)
        || awaited.stream()
            .anyMatch(s -> s.option().isNoLocal() && Topics.matches(s.topicFilter(), topic));
  }

  boolean needs(String group) {
    return subscriptions.needs(group) || awaitedGroups.contains(group);
  }

  void acknowledged(int packetId) {
    inbox.acknowledged(packetId);
  }

  void drain() {
    inbox.drain();
  }
}
