package harrow.protocol.revocation;

import harrow.protocol.station.Agenda;

/**
 * One asking of all the peers that a node is out of touch with (R7). Their silence counts only once
 * each has been asked several times and the last question is overdue, so the loss of a few packets
 * does not pass for a peer that is off. The repeats fit in the wait for the first answer.
 */
final class Round {
  /** With the first question, a peer is taken to be off after six packets in a row are lost. */
  static final int REPEATS = 5;

  final long askedUs;

  private final long patienceUs;
  private final long gapUs;
  private final long roundTripUs;
  private int repeatsLeft = REPEATS;
  private long repeatUs;
  private long overdueUs;

  /**
   * @param patienceUs how long the first question is waited for
   * @param roundTripUs the least for which each of the others is
   */
  Round(long nowUs, long patienceUs, long roundTripUs) {
    this.roundTripUs = roundTripUs;
    this.patienceUs = patienceUs;
    askedUs = nowUs;
    gapUs = Math.max(Agenda.MS, (patienceUs - roundTripUs) / (REPEATS + 1));
    repeatUs = nowUs + gapUs;
    overdueUs = nowUs + patienceUs;
  }

  /** Whether it has been repeated, or still can be and be overdue before it is so old. */
  boolean canEndWithin(long ageUs, long nowUs) {
    return repeatsLeft < REPEATS || nowUs + patienceUs < askedUs + ageUs;
  }

  /** Returns whether the question is to be repeated now, which the caller must then do. */
  boolean takeRepeat(Agenda agenda) {
    if (repeatsLeft == 0 || !agenda.due(repeatUs)) {
      return false;
    }
    repeatsLeft--;
    repeatUs = Math.max(repeatUs + gapUs, agenda.nowUs() + 1);
    overdueUs = Math.max(overdueUs, agenda.nowUs() + roundTripUs);
    agenda.wakeAt(repeatsLeft > 0 ? repeatUs : overdueUs);
    return true;
  }

  boolean isOverdue(Agenda agenda) {
    return repeatsLeft == 0 && agenda.due(overdueUs);
  }
}
