package harrow.protocol.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Aead;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.station.Agenda;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** B67 and B68: whose turn it is under a flood. */
class SequencerTest {
  private static final byte[] SEALED = new byte[952];

  private final Log log = new Log(0);
  private final Sequencer sequencer = new Sequencer(new Agenda(0), log, 3);

  @Test
  void equalSendersGetEqualSharesWhoeverCameFirst() {
    flood(0);
    flood(1);

    poll();

    assertThat(log.batch(0, 24, Integer.MAX_VALUE))
        .filteredOn(entry -> entry.sender() == 1)
        .hasSize(12);
  }

  /** They look like pieces of one long message. */
  @Test
  void aSenderOfWholePiecesDoesNotKeepTheTurn() {
    byte[] piece = new byte[1 + Envelopes.PIECE_BYTES + Aead.TAG_BYTES];
    LongStream.rangeClosed(1, 100).forEach(n -> sequencer.submit(new Entry(0, n, piece)));
    sequencer.submit(new Entry(1, 1, SEALED));

    sequencer.poll(Limit.NONE, Limit.NONE, Limit.NONE);

    assertThat(log.batch(0, 17, Integer.MAX_VALUE)).anyMatch(entry -> entry.sender() == 1);
  }

  @Test
  void anUrgentMessageNeedsNoRoomButAFloodOfThemDoes() {
    flood(0);
    poll();
    long full = log.end();

    LongStream.rangeClosed(1, 100)
        .forEach(n -> sequencer.submit(new Entry(0, Priority.URGENT, n, SEALED)));
    poll();

    assertThat(log.end() - full).isBetween(1L, 5L);
    assertThat(log.get(full + 1).priority()).isEqualTo(Priority.URGENT);
  }

  private void flood(int sender) {
    LongStream.rangeClosed(1, 1000).forEach(n -> sequencer.submit(new Entry(sender, n, SEALED)));
  }

  private void poll() {
    sequencer.poll(24_000, 24_000, Limit.NONE);
  }
}
