package harrow.protocol.ordering;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.ArrayDeque;

/**
 * Times some of one view's entries from their numbering until all have acknowledged them, and gives
 * the {@link Limit} the rate meanwhile. This is BBR's estimate of the delivery rate.
 */
final class RateSampler {
  private static final long SPACING_US = Promised.FADE_US / 10;

  /** Beyond this many, no more entries are timed until one has been acknowledged. */
  private static final int MAX_MARKS = 64;

  /**
   * The log had carried so much at that time.
   *
   * @param acknowledged how much of it had been acknowledged
   * @param acknowledgedUs since when
   * @param numberingUs how long it had taken to number the rest
   */
  private record Mark(
      long atUs,
      long carried,
      long acknowledged,
      long acknowledgedUs,
      long numberingUs,
      double allowed) {}

  private final Log log;
  private final Limit limit;
  private final ArrayDeque<Mark> marks = new ArrayDeque<>(2);
  private long acknowledged;
  private long acknowledgedUs;

  /** About when the last entry that is acknowledged was numbered. */
  private long numberedUs;

  RateSampler(Log log, Limit limit) {
    this.log = log;
    this.limit = limit;
  }

  /** Takes the samples that have ended. It must be called before anything more is numbered. */
  void poll(long nowUs) {
    long previousUs = acknowledgedUs;
    if (log.acknowledgedWeight() > acknowledged) {
      acknowledged = log.acknowledgedWeight();
      acknowledgedUs = nowUs;
    }
    while (!marks.isEmpty() && marks.element().carried <= acknowledged) {
      Mark mark = marks.remove();
      // Acknowledgements that come in a lump are no faster than their entries were numbered.
      long tookUs = Math.max(1, Math.max(nowUs - mark.acknowledgedUs, mark.numberingUs));
      limit.onAcknowledged(nowUs - mark.atUs, nowUs - previousUs);
      limit.onSample(
          (mark.carried - mark.acknowledged) * (double) Agenda.SECOND / tookUs,
          nowUs - mark.atUs,
          mark.allowed);
      numberedUs = mark.atUs;
    }
    if (acknowledged == log.carried()) {
      acknowledgedUs = numberedUs = nowUs;
    }
  }

  /** For how long the oldest entry that is being timed has been unacknowledged. */
  long oldestUs(long nowUs) {
    return marks.isEmpty() ? 0 : nowUs - marks.element().atUs;
  }

  /**
   * The view is numbered no further, so no sample will end. One that is late already counts, or a
   * group whose views end sooner than its slowest member answers would never learn of that member.
   */
  void onEnded(long nowUs) {
    if (marks.peek() instanceof Mark oldest) {
      limit.onViewEnded(nowUs - oldest.atUs, oldest.allowed);
    }
    marks.clear();
  }

  void onNumbered(long nowUs) {
    if (marks.isEmpty()
        || (nowUs - marks.getLast().atUs >= SPACING_US && marks.size() < MAX_MARKS)) {
      marks.add(
          new Mark(
              nowUs,
              log.carried(),
              acknowledged,
              acknowledgedUs,
              nowUs - numberedUs,
              limit.provenRate()));
    }
  }
}
