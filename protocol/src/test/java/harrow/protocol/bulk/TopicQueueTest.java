package harrow.protocol.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.bulk.Piece.Topic;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** L21: no topic keeps another waiting for ever. */
class TopicQueueTest {
  private final TopicQueue queue = new TopicQueue();

  @Test
  void eachTopicAdvancesAndFilesAndReceiptsTakeLittle() {
    for (Topic topic : Topic.values()) {
      add(topic, 1000);
    }
    Map<Topic, Integer> taken = new EnumMap<>(Topic.class);
    for (int i = 0; i < 1000; i++) {
      taken.merge(take(), 1, Integer::sum);
    }

    assertThat(taken).hasSize(Topic.values().length);
    assertThat(taken.get(Topic.FILE_REPLY)).isBetween(5, taken.get(Topic.REPLY) / 4);
    assertThat(taken.get(Topic.POLL)).isBetween(5, taken.get(Topic.PRESSING_POLL) / 4);
  }

  @Test
  void aShortMessageDoesNotWaitForALongReply() {
    add(Topic.REPLY, 200);
    take();
    add(Topic.PRESSING_ANSWER, 1);

    assertThat(take()).isEqualTo(Topic.PRESSING_ANSWER);
    assertThat(queue.size()).isEqualTo(199);
  }

  private void add(Topic topic, int pieces) {
    byte[] piece = Piece.cut(topic, 1, new byte[500]).getFirst();
    queue.addLast(topic.code(), Collections.nCopies(pieces, piece));
  }

  private Topic take() {
    return Piece.read(queue.take()).topic();
  }
}
