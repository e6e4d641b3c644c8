package harrow.bridge;

import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One client's filters. */
final class Subscriptions {
  /** A dashboard may take a filter for each value that it shows. Overflow refuses the newest. */
  private static final int MOST = 100_000;

  private static final long MOST_BYTES = 16 << 20;
  static final String LIMIT = "a client may hold 100,000 filters, of 16 MiB in all";

  private final Map<String, MqttSubscriptionOption> exact = new LinkedHashMap<>();
  private final Map<String, MqttSubscriptionOption> wildcards = new LinkedHashMap<>();

  /** For each filter that this connection has made, how many values had been told by then. */
  private final Map<String, Long> toldBefore = new HashMap<>();

  private long bytes;
  private long revision;

  boolean has(String filter) {
    return tableOf(filter).containsKey(filter);
  }

  /** Returns false if there is no room. */
  boolean add(String filter, MqttSubscriptionOption option) {
    if (!has(filter)) {
      if (exact.size() + wildcards.size() >= MOST || bytes + filter.length() > MOST_BYTES) {
        return false;
      }
      bytes += filter.length();
    }
    tableOf(filter).put(filter, option);
    revision++;
    return true;
  }

  boolean remove(String filter) {
    boolean had = tableOf(filter).remove(filter) != null;
    toldBefore.remove(filter);
    bytes -= had ? filter.length() : 0;
    revision++;
    return had;
  }

  void noteMade(String filter, long valuesTold) {
    toldBefore.put(filter, valuesTold);
  }

  /** The filter has been offered every value that was told after so many. */
  long toldBefore(String filter) {
    return toldBefore.getOrDefault(filter, Long.MAX_VALUE);
  }

  /** Nothing of QoS 0 was kept for the client while it was away. */
  void onReconnected() {
    toldBefore.clear();
  }

  /** Grows with every change. */
  long revision() {
    return revision;
  }

  Map<String, MqttSubscriptionOption> copy() {
    return entries().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  long bytes() {
    return bytes;
  }

  List<MqttSubscriptionOption> matching(String topic) {
    List<MqttSubscriptionOption> options = new ArrayList<>();
    if (exact.get(topic) instanceof MqttSubscriptionOption option) {
      options.add(option);
    }
    wildcards.forEach((filter, option) -> {
      if (Topics.matches(filter, topic)) {
        options.add(option);
      }
    });
    return options;
  }

  /** Returns the QoS of each filter that has not declined retained messages. */
  Map<String, Integer> wantingRetained() {
    return entries()
        .filter(each ->
            each.getValue().retainHandling()
                != MqttSubscriptionOption.RetainedHandlingPolicy.DONT_SEND_AT_SUBSCRIBE)
        .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().qos().value()));
  }

  boolean needs(String group) {
    return entries().anyMatch(each -> Topics.needs(each.getKey(), group));
  }

  private Stream<Map.Entry<String, MqttSubscriptionOption>> entries() {
    return Stream.concat(exact.entrySet().stream(), wildcards.entrySet().stream());
  }

  private Map<String, MqttSubscriptionOption> tableOf(String filter) {
    return Topics.hasWildcard(filter) ? wildcards : exact;
  }
}
