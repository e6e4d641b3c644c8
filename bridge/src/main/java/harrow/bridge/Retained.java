package harrow.bridge;

import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/** The last retained message that this bridge knows on each topic. Overflow drops the oldest. */
final class Retained {
  private static final long MOST_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 256;

  /**
   * A topic's value. An empty body has cleared the topic, and is kept so that a bridge which missed
   * it cannot bring the old value back.
   *
   * @param sinceMs when it was published, on this bridge's clock
   * @param round the {@link Reconciliation} in which it was delivered or dated here, if any
   */
  record Value(Publication publication, Lineage lineage, long sinceMs, String round) {
    String topic() {
      return publication.topic();
    }

    /** Whether it is the other, or has won against it. */
    boolean knows(Value other) {
      return lineage.covers(other.lineage.stamp());
    }

    Value dated(long atMs) {
      return new Value(publication, lineage, atMs, round);
    }

    /** Returns the winner, which has replaced the other. A tie goes to this one. */
    Value against(Value other) {
      boolean overtakes =
          other.hasReplaced(this) || (!hasReplaced(other) && other.sinceMs > sinceMs);
      return overtakes ? other.replacing(this) : replacing(other);
    }

    boolean hasReplaced(Value other) {
      return lineage.hasReplaced(other.lineage);
    }

    boolean isCopyOf(Value other) {
      return lineage.stamp().equals(other.lineage.stamp());
    }

    /**
     * No bridge dates a value too early, so of two dates for one value the earlier is the truer.
     */
    Value replacing(Value loser) {
      long earliestMs = isCopyOf(loser) ? Math.min(sinceMs, loser.sinceMs) : sinceMs;
      return new Value(publication, lineage.replacing(loser.lineage), earliestMs, round);
    }

    /** Returns it with the time that it has left, or nothing if it has expired. */
    Optional<Publication> servedAt(long nowMs) {
      if (publication.properties().getProperty(MqttProperties.PUBLICATION_EXPIRY_INTERVAL)
          instanceof IntegerProperty expiry) {
        long leftS = Integer.toUnsignedLong(expiry.value()) - (nowMs - sinceMs) / 1000;
        return leftS > 0 ? Optional.of(expiringIn(leftS, publication)) : Optional.empty();
      }
      return Optional.of(publication);
    }

    long bytes() {
      return (long) ENTRY_BYTES + lineage.summary().length() + publication.packetBytes(1);
    }
  }

  private final SequencedMap<String, Value> byTopic = new LinkedHashMap<>();
  private long bytes;

  void keep(Value value) {
    remove(value.publication().topic());
    byTopic.put(value.publication().topic(), value);
    bytes += value.bytes();
    while (bytes > MOST_BYTES) {
      bytes -= byTopic.pollFirstEntry().getValue().bytes();
    }
  }

  void remove(String topic) {
    Value old = byTopic.remove(topic);
    bytes -= old == null ? 0 : old.bytes();
  }

  Optional<Value> on(String topic) {
    return Optional.ofNullable(byTopic.get(topic));
  }

  List<Value> of(String group) {
    return byTopic.values().stream().filter(v -> v.publication().group().equals(group)).toList();
  }

  List<Value> matching(String filter) {
    return byTopic.values().stream()
        .filter(value -> Topics.matches(filter, value.topic()))
        .toList();
  }

  private static Publication expiringIn(long seconds, Publication old) {
    MqttProperties properties = new MqttProperties();
    old.properties().listAll().forEach(properties::add);
    properties.add(new IntegerProperty(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, (int) seconds));
    return new Publication(old.topic(), old.body(), old.qos(), true, properties, old.origin());
  }
}
