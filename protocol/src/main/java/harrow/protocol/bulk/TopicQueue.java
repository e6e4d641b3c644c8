package harrow.protocol.bulk;

import harrow.protocol.bulk.Piece.Topic;
import harrow.protocol.congestion.Budget;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The pieces that wait for one neighbour. Their topics share the link by bytes, in start-time fair
 * queueing (Goyal, Vin and Cheng), so that no stream of one holds up another for ever (L21).
 */
final class TopicQueue {
  /** No reader waits for files or receipts, so their bytes count this many times. */
  private static final int PATIENT_WEIGHT = 8;

  private final NavigableMap<Integer, ArrayDeque<byte[]>> byTopic = new TreeMap<>();

  /** In virtual time: when each topic's last piece ended, and when the last of all began. */
  private final long[] ends = new long[Topic.values().length];

  private long now;
  private int size;

  int size() {
    return size;
  }

  int sizeOf(int topic) {
    return byTopic.get(topic) instanceof ArrayDeque<byte[]> pieces ? pieces.size() : 0;
  }

  void addLast(int topic, List<byte[]> pieces) {
    pieces.forEach(piece -> queueOf(topic).addLast(piece));
    size += pieces.size();
  }

  void addFirst(int topic, List<byte[]> pieces) {
    pieces.reversed().forEach(piece -> queueOf(topic).addFirst(piece));
    size += pieces.size();
  }

  /** Drops the last of that topic's pieces, all but so many. */
  void trim(int topic, int most) {
    while (sizeOf(topic) > most) {
      queueOf(topic).removeLast();
      onRemoved(topic);
    }
  }

  void clear() {
    byTopic.clear();
    size = 0;
  }

  /** Among topics that are equally due, the first goes first. */
  byte[] take() {
    int topic =
        byTopic.keySet().stream().min(Comparator.comparingLong(this::startOf)).orElseThrow();
    byte[] piece = queueOf(topic).removeFirst();
    onRemoved(topic);
    now = startOf(topic);
    boolean isPatient = Piece.isOfReceipts(topic) || topic == Topic.FILE_REPLY.code();
    ends[topic] =
        now + (long) (piece.length + Budget.HEADER_BYTES) * (isPatient ? PATIENT_WEIGHT : 1);
    return piece;
  }

  private long startOf(int topic) {
    return Math.max(now, ends[topic]);
  }

  private ArrayDeque<byte[]> queueOf(int topic) {
    return byTopic.computeIfAbsent(topic, _ -> new ArrayDeque<>());
  }

  private void onRemoved(int topic) {
    size--;
    if (sizeOf(topic) == 0) {
      byTopic.remove(topic);
    }
  }
}
