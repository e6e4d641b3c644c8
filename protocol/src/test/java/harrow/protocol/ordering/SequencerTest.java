package harrow.protocol.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Aead;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.station.Agenda;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** O21. In each round one sender offers as much as nine others, and half of all can go. */
  @ParameterizedTest
  @CsvSource({"true, 40, 55", "false, 0, 25"})
  void theBusiestSenderKeepsItsPartOfABacklogOnlyWhereAgeCounts(boolean on, int least, int most) {
    Sequencer crowded = new Sequencer(new Agenda(0), log, 10);
    crowded.setHeedsAge(on);
    for (int round = 0; round < 50; round++) {
      for (int other = 1; other <= 9; other++) {
        crowded.submit(new Entry(0, 9 * round + other, SEALED));
        crowded.submit(new Entry(other, round + 1, SEALED));
      }
    }

    crowded.poll(450_000, 450_000, Limit.NONE);

    List<Entry> numbered = log.batch(0, log.end(), Integer.MAX_VALUE);
    long busiests = numbered.stream().filter(entry -> entry.sender() == 0).count();
    assertThat((int) (100 * busiests / numbered.size())).isBetween(least, most);
  }

  @Test
  void aLateComerPassesAFloodEvenWhereAgeCounts() {
    sequencer.setHeedsAge(true);
    flood(0);
    sequencer.submit(new Entry(1, 1, SEALED));

    poll();

    assertThat(log.batch(0, 24, Integer.MAX_VALUE)).anyMatch(entry -> entry.sender() == 1);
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
