package harrow.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** L17: long frames of several groups, from the sender's queues to the peer's buffer. */
class NestedFramesTest {
  private final GroupQueues queues = new GroupQueues();
  private final Fragments peer = new Fragments();
  private final Random random = new Random(1);
  private final List<byte[]> heard = new ArrayList<>();

  @Test
  void allArriveWholeAndInTheirGroupsOrder() {
    queues.onPeerNests();
    List<byte[]> said = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      said.add(say(random.nextInt(12), Link.MAX_FRAME_BYTES >> random.nextInt(10)));
      carry(random.nextInt(200));
    }
    carry(Integer.MAX_VALUE);

    said.sort((one, other) -> one[0] - other[0]);
    heard.sort((one, other) -> one[0] - other[0]);
    assertThat(heard.stream().map(Arrays::hashCode))
        .isEqualTo(said.stream().map(Arrays::hashCode).toList());
  }

  @Test
  void aRunOfShorterOnesDoesNotStarveALongOne() {
    queues.onPeerNests();
    byte[] roster = say(0, 100_000);
    for (int i = 0; i < 50; i++) {
      say(1, 20_000);
    }

    carry(2 * roster.length / Fragments.BYTES);

    assertThat(heard).map(each -> each.length).startsWith(20_000).contains(roster.length);
  }

  @Test
  void aPeerOfAnEarlierBuildGetsOneAtATime() {
    say(0, 100_000);
    say(1, 20_000);

    carry(Integer.MAX_VALUE);

    assertThat(heard).map(each -> each.length).containsExactly(100_000, 20_000);
  }

  private byte[] say(int group, int length) {
    byte[] frame = new byte[length];
    random.nextBytes(frame);
    frame[0] = (byte) group;
    queues.add("group-" + group, new GroupQueues.Waiting(frame, Urgency.ROUTINE, null));
    return frame;
  }

  private void carry(int fragments) {
    for (int i = 0; i < fragments && queues.bytes() > 0; i++) {
      if (peer.take(queues.next().frame()) instanceof byte[] whole) {
        heard.add(whole);
      }
    }
  }
}
