package harrow.protocol.ordering;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Level;
import harrow.protocol.station.Station;

/**
 * Says when the sequencer's next round of numbering is, as a log's group commit does (O20).
 *
 * <p>A member pays for each frame, turn and acknowledgement far more than for each message in them.
 * What is numbered together stays together on every hop, so one wait here saves those at all
 * members.
 */
final class Rounds {
  /** No member ever rests for longer, so each still has about one frame of a group in a poll. */
  private static final long LONGEST_US = Agenda.TICK_US + Level.FULL.cycleUs();

  /** Beyond this the frames are full. A piece of a long message therefore never waits. */
  private static final int FULL_WEIGHT = Envelopes.PIECE_BYTES;

  private final Agenda agenda;
  private final Backpressure backpressure;
  private long endedUs = Agenda.LONG_AGO;

  Rounds(Station station, Backpressure backpressure) {
    agenda = station.agenda;
    this.backpressure = backpressure;
  }

  /** All that was waiting has just been numbered. */
  void onEnded() {
    endedUs = agenda.nowUs();
  }

  /**
   * Whether what waits should wait for more. A round is no longer than the tree's round trip, so a
   * sender that waits for each outcome is never held by its own last message.
   */
  boolean holdsBack(Sequencer sequencer, long spanUs) {
    int weight = sequencer.waitingWeight();
    return weight > 0
        && weight < FULL_WEIGHT
        && !sequencer.hasUrgent()
        && (agenda.isTimeDear() || backpressure.hasPressedChild())
        && !agenda.due(endedUs + Math.min(spanUs, LONGEST_US));
  }
}
