package harrow.bridge;

import io.netty.handler.codec.mqtt.MqttReasonCodes.SubAck;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One client's filters. */
final class Subscriptions {
  private static final int MOST = 1024;

  private final Map<String, MqttSubscriptionOption> byFilter = new HashMap<>();

  /** Returns why this bridge can never serve a filter. */
  static Optional<SubAck> unsupported(String filter) {
    String first = Topics.firstLevel(filter);
    if (first.equals("$share")) {
      return Optional.of(SubAck.SHARED_SUBSCRIPTIONS_NOT_SUPPORTED);
    }
    // A wildcard at the first level would have to join every group that there could be.
    if (Topics.hasWildcard(first) || (first.startsWith("$") && !first.equals(Topics.RESERVED))) {
      return Optional.of(SubAck.TOPIC_FILTER_INVALID);
    }
    return Optional.empty();
  }

  boolean has(String filter) {
    return byFilter.containsKey(filter);
  }

  SubAck add(String filter, MqttSubscriptionOption option) {
    if (byFilter.size() >= MOST && !has(filter)) {
      return SubAck.QUOTA_EXCEEDED;
    }
    byFilter.put(filter, option);
    return option.qos().value() == 0 ? SubAck.GRANTED_QOS_0 : SubAck.GRANTED_QOS_1;
  }

  boolean remove(String filter) {
    return byFilter.remove(filter) != null;
  }

  List<MqttSubscriptionOption> matching(String topic) {
    return byFilter.entrySet().stream()
        .filter(entry -> Topics.matches(entry.getKey(), topic))
        .map(Map.Entry::getValue)
        .toList();
  }

  boolean needs(String group) {
    return byFilter.keySet().stream()
        .flatMap(f -> Topics.groupOf(f).stream())
        .anyMatch(group::equals);
  }
}
