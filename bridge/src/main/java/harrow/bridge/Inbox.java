package harrow.bridge;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;

/** Publications on their way to one client, sent as fast as its socket and its window allow. */
final class Inbox {
  private static final long MOST_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 256;
  private static final int LAST_PACKET_ID = 65_535;

  private record Entry(Publication publication, int qos, boolean retain, long sinceMs) {
    long bytes() {
      return (long) ENTRY_BYTES + publication.packetBytes(qos);
    }
  }

  private final Channel channel;
  private final LongSupplier clock;
  private final int window;
  private final int mostPacketBytes;
  private final Queue<Entry> waiting = new ArrayDeque<>();
  private final Set<Integer> unacknowledged = new HashSet<>();
  private long bytes;
  private int lastId;

  /** Takes the properties of the client's CONNECT. */
  Inbox(Channel channel, MqttProperties limits, LongSupplier clock) {
    this.channel = channel;
    this.clock = clock;
    this.window = limit(limits, MqttProperties.RECEIVE_MAXIMUM, LAST_PACKET_ID);
    this.mostPacketBytes = limit(limits, MqttProperties.MAXIMUM_PACKET_SIZE, Integer.MAX_VALUE);
  }

  private static int limit(MqttProperties limits, int id, int otherwise) {
    return limits.getProperty(id) instanceof IntegerProperty limit && limit.value() > 0
        ? limit.value()
        : otherwise;
  }

  /** Returns false if the client is too far behind, and must be dropped rather than miss one. */
  boolean add(Publication publication, int qos, boolean retain) {
    if (publication.packetBytes(qos) > mostPacketBytes) {
      return true; // MQTT-3.1.2-25: discard it, as though it had been sent.
    }
    Entry entry =
        new Entry(
            publication, qos, retain, publication.expiryS().isPresent() ? clock.getAsLong() : 0);
    waiting.add(entry);
    bytes += entry.bytes();
    drain();
    return bytes <= MOST_BYTES;
  }

  void acknowledged(int packetId) {
    unacknowledged.remove(packetId);
    drain();
  }

  void drain() {
    while (!waiting.isEmpty() && channel.isWritable() && unacknowledged.size() < window) {
      Entry entry = waiting.remove();
      bytes -= entry.bytes();
      Publication publication = entry.publication();
      if (publication.expiryS().isPresent()) {
        Optional<Publication> left = publication.after(clock.getAsLong() - entry.sinceMs());
        if (left.isEmpty()) {
          continue;
        }
        publication = left.get();
      }
      var _ =
          channel.writeAndFlush(
              MqttMessageBuilders.publish()
                  .topicName(publication.topic())
                  .payload(Unpooled.wrappedBuffer(publication.body()))
                  .qos(MqttQoS.valueOf(entry.qos()))
                  .retained(entry.retain())
                  .properties(publication.properties())
                  .messageId(entry.qos() == 0 ? 0 : takePacketId())
                  .build());
    }
  }

  private int takePacketId() {
    do {
      lastId = lastId % LAST_PACKET_ID + 1;
    } while (!unacknowledged.add(lastId));
    return lastId;
  }
}
