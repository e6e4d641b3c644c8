package harrow.bridge;

import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The last retained message that this bridge saw on each topic. Overflow drops the oldest. */
final class Retained {
  private static final long MOST_BYTES = 8 << 20;
  private static final int ENTRY_BYTES = 256;

  private record Kept(Publication publication, long bytes, long sinceS) {}

  private final SequencedMap<String, Kept> byTopic = new LinkedHashMap<>();
  private long bytes;

  /** An empty body clears its topic. */
  void keep(Publication publication, long nowS) {
    Kept old = byTopic.remove(publication.topic());
    bytes -= old == null ? 0 : old.bytes();
    if (publication.body().length > 0) {
      Kept kept = new Kept(publication, (long) ENTRY_BYTES + publication.packetBytes(1), nowS);
      byTopic.put(publication.topic(), kept);
      bytes += kept.bytes();
    }
    while (bytes > MOST_BYTES) {
      bytes -= byTopic.pollFirstEntry().getValue().bytes();
    }
  }

  List<Publication> matching(String filter, long nowS) {
    List<Publication> found = new ArrayList<>();
    for (Kept kept : byTopic.values()) {
      Publication publication = kept.publication();
      if (!Topics.matches(filter, publication.topic())) {
        continue;
      }
      if (publication.properties().getProperty(MqttProperties.PUBLICATION_EXPIRY_INTERVAL)
          instanceof IntegerProperty expiry) {
        long leftS = Integer.toUnsignedLong(expiry.value()) - (nowS - kept.sinceS());
        if (leftS > 0) {
          found.add(expiringIn(leftS, publication));
        }
      } else {
        found.add(publication);
      }
    }
    return found;
  }

  private static Publication expiringIn(long seconds, Publication old) {
    MqttProperties properties = new MqttProperties();
    old.properties().listAll().forEach(properties::add);
    properties.add(new IntegerProperty(MqttProperties.PUBLICATION_EXPIRY_INTERVAL, (int) seconds));
    return new Publication(old.topic(), old.body(), old.qos(), true, properties, old.origin());
  }
}
