package harrow.bridge;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * The values that a client has sent again on one connection, and that have been put anew. Its later
 * copies on their topics must be put anew too, even at QoS 2, or the earlier value would have the
 * highest stamp.
 */
final class RepeatedValues {
  private final Set<String> topics = new HashSet<>();

  /** They bound the topics. */
  private final BitSet packetIds = new BitSet();

  void add(String topic, int packetId) {
    if (!packetIds.get(packetId)) {
      packetIds.set(packetId);
      topics.add(topic);
    }
  }

  /** Whether one of them has been put since the first copy of that packet. */
  boolean precede(String topic, int packetId) {
    return topics.contains(topic) && !packetIds.get(packetId);
  }

  /** The client has gone on to new publications. */
  void clear() {
    topics.clear();
    packetIds.clear();
  }
}
