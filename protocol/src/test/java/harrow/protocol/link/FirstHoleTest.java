package harrow.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.api.Test;

class FirstHoleTest {
  private static final int CHUNKS = 400;
  private static final int CHUNK_BYTES = 100;

  private static final Outbound.Fates UNHEEDED =
      new Outbound.Fates() {
        @Override
        public void onArrived(Outbound.Sent sent) {}

        @Override
        public void onLost(Outbound.Sent sent) {}
      };

  private static final int SHRUNK_WINDOW = 10 * CHUNK_BYTES;

  private final Outbound lane = new Outbound(Lane.MESSAGES);

  @Test
  void isFilledThoughChunksBeyondTheReceiptTakeUpTheWindow() {
    loseEveryOtherChunk(CHUNKS / 2);

    assertThat(lane.isReady(SHRUNK_WINDOW)).isTrue();
    assertThat(lane.nextRepair(CHUNK_BYTES).chunk.number()).isZero();
    assertThat(lane.isReady(SHRUNK_WINDOW)).as("the other holes wait for the window").isFalse();
  }

  @Test
  void aWindowOfHolesIsFilledOnceThoseChunksHaveLeftTheNetwork() {
    loseEveryOtherChunk(CHUNKS);

    int repairs = 0;
    while (lane.isReady(SHRUNK_WINDOW)) {
      assertThat(lane.nextRepair(CHUNK_BYTES).chunk.number()).isEqualTo(2L * repairs++);
    }

    assertThat(repairs).isEqualTo(SHRUNK_WINDOW / CHUNK_BYTES);
  }

  /** Each is sent at the time of its number, and the peer has echoed a packet of that time. */
  private void loseEveryOtherChunk(long echoedUs) {
    BitSet everyOther = new BitSet();
    for (int number = 0; number < CHUNKS; number++) {
      lane.add(new byte[CHUNK_BYTES], Urgency.MESSAGES, 0);
      lane.nextNew(CHUNK_BYTES).sentUs = number;
      everyOther.set(number, number % 2 == 1);
    }
    Receipt receipt = Receipt.of(0, everyOther);
    assertThat(receipt.complete()).isFalse();
    lane.acknowledge(receipt, echoedUs, UNHEEDED);
  }
}
