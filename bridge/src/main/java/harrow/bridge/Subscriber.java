package harrow.bridge;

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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Answers one connection's SUBSCRIBEs and UNSUBSCRIBEs. */
final class Subscriber {
  private final Connection connection;
  private final Session session;
  private final Broker broker;

  /** The filters whose groups are being joined, in the order in which they will be answered. */
  private final Queue<MqttTopicSubscription> awaited = new ArrayDeque<>();

  // A SUBSCRIBE may wait for a join, and a later UNSUBSCRIBE must not overtake it.
  private CompletableFuture<Void> lastRequest = CompletableFuture.completedFuture(null);

  Subscriber(Connection connection, Session session, Broker broker) {
    this.connection = connection;
    this.session = session;
    this.broker = broker;
  }

  void subscribe(MqttSubscribeMessage message) {
    List<MqttTopicSubscription> wanted =
        message.payload().topicSubscriptions().stream().map(this::asMeant).toList();
    var header = message.idAndPropertiesVariableHeader();
    if (wanted.isEmpty() || !wanted.stream().allMatch(s -> Topics.isFilter(s.topicFilter()))) {
      connection.end(Disconnect.MALFORMED_PACKET, "a SUBSCRIBE needs valid topic filters");
    } else if (header.properties().getProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER) != null) {
      connection.end(Disconnect.SUBSCRIPTION_IDENTIFIERS_NOT_SUPPORTED, "it set a subscription id");
    } else {
      awaited.addAll(wanted);
      var refusals = wanted.stream().map(s -> refusal(s.topicFilter())).toList();
      lastRequest =
          CompletableFuture.allOf(refusals.toArray(CompletableFuture[]::new))
              .runAfterBoth(
                  lastRequest,
                  () -> answer(header.messageId(), refusals.stream().map(r -> r.join()).toList()));
    }
  }

  private MqttTopicSubscription asMeant(MqttTopicSubscription asked) {
    var option = asked.option();
    return connection.greeting().isBridge()
        ? new MqttTopicSubscription(
            asked.topicFilter(),
            new MqttSubscriptionOption(option.qos(), true, true, option.retainHandling()))
        : asked;
  }

  private CompletableFuture<Optional<SubAck>> refusal(String filter) {
    String first = Topics.firstLevel(filter);
    if (first.equals("$share")) {
      return CompletableFuture.completedFuture(
          refuse(filter, SubAck.SHARED_SUBSCRIPTIONS_NOT_SUPPORTED, "it cannot be shared"));
    }
    if (broker.local().covers(filter)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    boolean anyGroup = Topics.hasWildcard(first);
    // Such a filter is of use without the group, but must not begin while the node is away.
    boolean optional = anyGroup || broker.local().sharesFirstLevel(filter);
    return (anyGroup ? broker.groups().stream() : Topics.groupOf(filter).stream())
        .map(group -> broker.join(group).thenApply(joined -> judge(filter, joined, optional)))
        .reduce((one, other) -> one.thenCombine(other, (a, b) -> a.or(() -> b)))
        .orElse(CompletableFuture.completedFuture(Optional.empty()));
  }

  private Optional<SubAck> judge(String filter, Verdict joined, boolean optional) {
    if (joined.isPassing()) {
      // Clients come back after a lost connection, but take a refusal for final.
      connection.drop("it cannot have " + filter + " yet: " + joined.reason());
      return Optional.of(SubAck.UNSPECIFIED_ERROR);
    }
    return joined.succeeded() || optional
        ? Optional.empty()
        : refuse(filter, SubAck.NOT_AUTHORIZED, joined.reason());
  }

  private Optional<SubAck> refuse(String filter, SubAck code, String reason) {
    broker.refused(session.clientId, "cannot subscribe to", filter, reason);
    return Optional.of(code);
  }

  private void answer(int packetId, List<Optional<SubAck>> refusals) {
    if (!connection.isServed()) {
      return;
    }
    int[] codes = new int[refusals.size()];
    List<MqttTopicSubscription> toCatchUp = new ArrayList<>();
    for (int i = 0; i < codes.length; i++) {
      MqttTopicSubscription one = awaited.remove();
      boolean wantsRetained = wantsRetained(one);
      Optional<SubAck> refusal = refusals.get(i).or(() -> add(one));
      codes[i] = refusal.map(this::codeOf).orElse(one.option().qos().value());
      if (refusal.isEmpty() && wantsRetained) {
        toCatchUp.add(one);
      }
    }
    connection.write(
        new MqttSubAckMessage(
            new MqttFixedHeader(MqttMessageType.SUBACK, false, MqttQoS.AT_MOST_ONCE, false, 0),
            MqttMessageIdVariableHeader.from(packetId),
            new MqttSubAckPayload(codes)));
    for (MqttTopicSubscription one : toCatchUp) {
      session.subscriptions.noteMade(one.topicFilter(), broker.valuesTold());
      session.sendRetained(broker.retained(session, one.topicFilter()), one.option().qos().value());
    }
  }

  private boolean wantsRetained(MqttTopicSubscription one) {
    return switch (one.option().retainHandling()) {
      case SEND_AT_SUBSCRIBE -> true;
      case SEND_AT_SUBSCRIBE_IF_NOT_YET_EXISTS -> !session.subscriptions.has(one.topicFilter());
      case DONT_SEND_AT_SUBSCRIBE -> false;
    };
  }

  private Optional<SubAck> add(MqttTopicSubscription one) {
    return session.subscriptions.add(one.topicFilter(), one.option())
        ? Optional.empty()
        : refuse(one.topicFilter(), SubAck.QUOTA_EXCEEDED, Subscriptions.LIMIT);
  }

  private int codeOf(SubAck refusal) {
    return Byte.toUnsignedInt(
        (connection.greeting().isV5() ? refusal : SubAck.UNSPECIFIED_ERROR).byteValue());
  }

  void unsubscribe(MqttUnsubscribeMessage message) {
    lastRequest =
        lastRequest.thenRun(() -> {
          if (!connection.isServed()) {
            return;
          }
          var ack = MqttMessageBuilders.unsubAck().packetId(message.variableHeader().messageId());
          for (String filter : message.payload().topics()) {
            boolean had = session.subscriptions.remove(filter);
            if (connection.greeting().isV5()) {
              ack.addReasonCode(
                  (had ? UnsubAck.SUCCESS : UnsubAck.NO_SUBSCRIPTION_EXISTED).byteValue());
            }
          }
          connection.write(ack.build());
        });
  }

  /** Whether a SUBSCRIBE has yet to take effect. */
  boolean isWaiting() {
    return !awaited.isEmpty();
  }

  boolean shunsOwn(String topic) {
    return session.subscriptions.matching(topic).stream()
            .anyMatch(MqttSubscriptionOption::isNoLocal)
        || awaited.stream()
            .anyMatch(s -> s.option().isNoLocal() && Topics.matches(s.topicFilter(), topic));
  }

  boolean needs(String group) {
    return session.subscriptions.needs(group)
        || awaited.stream().anyMatch(s -> Topics.needs(s.topicFilter(), group));
  }
}
