package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Aead;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** B67 and B68: whose turn it is, and how far the numbering runs ahead, under a flood. */
class SequencerTest {
  private static final byte[] SEALED = new byte[952];

  private final Log log = new Log(0);
  private final Sequencer sequencer = new Sequencer(log, 3, 0);

  @Test
  void equalSendersGetEqualSharesWhoeverCameFirst() {
    flood(0);
    flood(1);

    poll(0);

    assertThat(log.batch(0, 20, Integer.MAX_VALUE))
        .filteredOn(entry -> entry.sender() == 1)
        .hasSize(10);
  }

  /** They look like pieces of one long message. */
  @Test
  void aSenderOfWholePiecesDoesNotKeepTheTurn() {
    byte[] piece = new byte[1 + Envelopes.PIECE_BYTES + Aead.TAG_BYTES];
    LongStream.rangeClosed(1, 100).forEach(n -> sequencer.submit(new Entry(0, n, piece)));
    sequencer.submit(new Entry(1, 1, SEALED));
    sequencer.assume(Integer.MAX_VALUE);

    poll(0);

    assertThat(log.batch(0, 17, Integer.MAX_VALUE)).anyMatch(entry -> entry.sender() == 1);
  }

  @Test
  void anUrgentMessageNeedsNoRoomButAFloodOfThemDoes() {
    flood(0);
    poll(0);
    long full = log.end();

    LongStream.rangeClosed(1, 100)
        .forEach(n -> sequencer.submit(new Entry(0, Priority.URGENT, n, SEALED)));
    poll(MS);

    assertThat(log.end() - full).isBetween(1L, 5L);
    assertThat(log.get(full + 1).priority()).isEqualTo(Priority.URGENT);
  }

  /** All that was numbered takes 6 s to become stable, and most of it does in the last moment. */
  @Test
  void acknowledgementsThatComeInALumpAreNotTakenForSpeed() {
    flood(0);
    poll(0);
    poll(MS);
    log.dropUpTo(1);
    poll(SECOND);
    long first = log.weight();
    long end = log.end();

    log.dropUpTo(2);
    poll(6900 * MS);
    log.dropUpTo(end);
    poll(7 * SECOND);

    assertThat(log.weight()).isLessThanOrEqualTo(first);
  }

  /** The network carries 20 messages a second, and each takes a second at least to be stable. */
  @Test
  void aLastingFloodIsNumberedLittleAheadOfUrgentMessages() {
    flood(0);
    flood(1);
    long[] ends = new long[600];
    long stable = 0;
    long most = 0;
    for (int tenth = 0; tenth < ends.length; tenth++) {
      stable = Math.min(stable + 2, tenth < 10 ? 0 : ends[tenth - 10]);
      log.dropUpTo(stable);
      sequencer.submit(new Entry(2, Priority.URGENT, 1 + tenth / 50, SEALED));
      poll(tenth * 100 * MS);
      ends[tenth] = log.end();
      most = Math.max(most, log.end() - stable);
    }

    assertThat(most).as("messages ahead of what is stable").isLessThan(60);
    assertThat(stable).isGreaterThan(1100);
  }

  private void flood(int sender) {
    LongStream.rangeClosed(1, 1000).forEach(n -> sequencer.submit(new Entry(sender, n, SEALED)));
  }

  private void poll(long nowUs) {
    sequencer.poll(nowUs, 600 * MS, Long.MAX_VALUE);
  }
}
