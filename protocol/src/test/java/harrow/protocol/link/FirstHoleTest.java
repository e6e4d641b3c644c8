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

  @Test
  void isFilledThoughChunksBeyondTheReceiptTakeUpTheWindow() {
    Outbound lane = new Outbound(false);
    BitSet everyOther = new BitSet();
    for (int number = 0; number < CHUNKS; number++) {
      lane.add(new byte[CHUNK_BYTES], Urgency.MESSAGES, 0);
      lane.nextNew(CHUNK_BYTES);
      everyOther.set(number, number % 2 == 1);
    }
    Receipt receipt = Receipt.of(0, everyOther);
    assertThat(receipt.complete()).isFalse();
    lane.acknowledge(receipt, Long.MAX_VALUE, UNHEEDED);

    int shrunkWindow = 10 * CHUNK_BYTES;
    assertThat(lane.isReady(shrunkWindow)).isTrue();
    assertThat(lane.nextRepair(CHUNK_BYTES).chunk.number()).isZero();
    assertThat(lane.isReady(shrunkWindow)).as("the other holes wait for the window").isFalse();
  }
}
