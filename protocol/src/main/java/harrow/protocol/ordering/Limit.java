package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;

/**
 * The admission limit (O8): the weight that a group's narrowest path carries within a bounded time,
 * which is called the horizon. The sequencer leaves no more than this unacknowledged, and tells it
 * to the senders, who share it ({@link Admission}).
 *
 * <p>It is a delay-based window, as in FAST TCP. The rate is measured from the numbering to the
 * last member's acknowledgement, so it includes every link, processor and other group on the way.
 * While that takes less than the horizon the limit grows, and otherwise it shrinks. What has been
 * learned outlasts a view.
 */
final class Limit {
  /** What senders are told while the network is ample and nothing waits for it. */
  static final long NONE = 1L << 30;

  /** One piece of a long message, which takes the thinnest uplink half a second. */
  static final int LEAST_WEIGHT = Envelopes.PIECE_BYTES;

  /** A rate is believed for this long, since others may then have come to share the path. */
  private static final long MEMORY_US = Promised.HEAL_US;

  /**
   * On an ample path it is believed until an entry is late, or for this long. A split takes senders
   * away, and says nothing of what the group can carry when its heal brings them all back.
   */
  private static final long AMPLE_MEMORY_US = 120 * SECOND;

  /** On a congested path the numbering is paced at this much of the rate, so that it can grow. */
  private static final double PACING_GAIN = 4 / 3.0;

  /** The same while no queue shows, as when the congestion was a spell of loss that is over. */
  private static final double STARTUP_GAIN = 2;

  private static final long BURST_US = Promised.FADE_US / 2;

  /** Senders are told half of the limit when one part in this many of it waits for a number. */
  private static final int QUEUE_PARTS = 4;

  /**
   * On an ample path the delay is that of processors, whose batching and other work a lower limit
   * would not shorten. So the horizon is as long as a split's deadline allows: what is on its way
   * drains during the verdict, and the rest of the time is left for the roll call.
   */
  private static final long AMPLE_HORIZON_US = Promised.SPLIT_US - 4 * Promised.FADE_US;

  /** A slow processor shows on no link, so where that may be the limit only this is presumed. */
  static final double CAUTIOUS_RATE = 2 * Promised.LEAST_UPLINK_RATE;

  /** These are the entries that a busy group times in a few round trips. */
  private static final int STALLS_AVERAGED = 32;

  /**
   * What the sequencer's own links show.
   *
   * @param rate the bytes a second of the narrowest uplink among its own and its children's
   * @param presumed how much of that this group may count on before it has measured anything
   * @param ample whether all those uplinks are known to be wide
   * @param congested whether one has lately been full
   */
  record Path(long roundTripUs, double rate, double presumed, boolean ample, boolean congested) {
    static final Path UNKNOWN = new Path(0, Promised.LEAST_UPLINK_RATE, 0, false, false);

    Path presuming(double other) {
      return new Path(roundTripUs, rate, other, ample, congested);
    }

    Path withCongestion(boolean on) {
      return new Path(roundTripUs, rate, presumed, ample, on);
    }

    Path presumingAtMost(double most) {
      return presuming(Math.min(presumed, most));
    }

    /** The path when there is a sign that its uplinks are not what limits it. */
    Path doubted() {
      return presumingAtMost(CAUTIOUS_RATE);
    }
  }

  private final Agenda agenda;
  private Path path = Path.UNKNOWN;
  private double measured;

  /** Whether that is from before a site came. Its uplink may become known only a view later. */
  private boolean isInherited;

  /** Whether the last entry that was timed met hardly any queue. */
  private boolean isPrompt;

  private long measuredUs = LONG_AGO;
  private double witnessed;
  private long witnessedUs = LONG_AGO;
  private long lateUs = LONG_AGO;
  private long overrunUs = LONG_AGO;
  private long pressedUs = LONG_AGO;
  private long queuedUs = LONG_AGO;
  private long urgentUs = LONG_AGO;
  private long paidUpUs = LONG_AGO;

  /** How long the acknowledgements stall for an entry, in the mean. */
  private long stallUs;

  Limit(Agenda agenda) {
    this.agenda = agenda;
  }

  void setPath(Path latest) {
    path = latest.ample && isRecent(pressedUs) ? latest.withCongestion(false) : latest;
    measured = isInherited ? Math.min(measured, path.rate) : measured;
  }

  /**
   * The same, while the oldest entry has been unacknowledged for that long. A burst raises the
   * known rates of the uplinks that it overflows, so no more is presumed while it is overdue. An
   * ample path that is overdue has a bottleneck that its links do not show. Where nodes batch, an
   * entry is not overdue within the horizon.
   */
  void setPath(Path latest, long unacknowledgedUs) {
    long dueUs = 2 * latest.roundTripUs + (latest.ample ? 2 * Promised.FADE_US : 0);
    if (unacknowledgedUs <= (latest.ample && isRecent(pressedUs) ? horizonUs() : dueUs)) {
      setPath(latest);
    } else {
      setPath(latest.ample ? latest.doubted() : latest.presumingAtMost(path.presumed));
    }
  }

  /**
   * An entry took that long to be acknowledged by all, who meanwhile kept up that rate. If the
   * limit was not in full use they might have kept up more, so it falls only in proportion to the
   * delay.
   *
   * @param allowed the rate that was allowed when the entry was numbered
   */
  void onSample(double weightPerSecond, long delayUs, double allowed) {
    isInherited = false;
    isPrompt = 2 * delayUs < horizonUs();
    if (delayUs > horizonUs()) {
      measured = Math.max(weightPerSecond, allowed * horizonUs() / delayUs);
      measuredUs = lateUs = agenda.nowUs();
    } else {
      // Many groups may be starting on one thin path, and each has seen it empty.
      onCarried(
          path.ample
              ? weightPerSecond
              : Math.min(weightPerSecond, 2.0 * weightAt(allowed) * SECOND / horizonUs()));
    }
  }

  /**
   * A view has ended with an entry unacknowledged for that long. If that is late, its flush will be
   * too, and the next views must leave less to flush. Only an ample path's horizon outlasts a
   * verdict, so on any other this may be a crash's doing.
   */
  void onViewEnded(long delayUs, double allowed) {
    if (isAmple() && delayUs > Math.max(horizonUs(), AMPLE_HORIZON_US)) {
      onSample(0, delayUs, allowed);
      overrunUs = agenda.nowUs();
    }
  }

  /**
   * An entry that took that long was acknowledged after so long a silence. Acknowledgements are
   * cumulative, so a repair on the way to any member stalls them all, whereas a queue keeps them
   * coming. BBR likewise allows for their aggregation.
   */
  void onAcknowledged(long delayUs, long silenceUs) {
    long sampleUs =
        Math.clamp(Math.min(silenceUs, delayUs - path.roundTripUs), 0, 3 * path.roundTripUs);
    stallUs += (sampleUs - stallUs) / STALLS_AVERAGED;
  }

  /** The group has kept up that rate, on time. It replaces a higher one before that lapses. */
  void onCarried(double weightPerSecond) {
    if (weightPerSecond >= measured || agenda.nowUs() - measuredUs > memoryUs() * 2 / 3) {
      measured = weightPerSecond;
      measuredUs = agenda.nowUs();
    }
  }

  /**
   * A view that this member did not number has carried that rate. Should it number a later one, on
   * an ample path, it need not go by the last view alone, which a fault has stalled.
   */
  void onWitnessed(double weightPerSecond) {
    if (weightPerSecond >= witnessed || agenda.nowUs() - witnessedUs > AMPLE_MEMORY_US) {
      witnessed = weightPerSecond;
      witnessedUs = agenda.nowUs();
    }
  }

  /** Entries have been waiting for a number for longer than a burst or a fade explains. */
  void onStandingQueue() {
    queuedUs = agenda.nowUs();
  }

  boolean hasStandingQueue() {
    return isRecent(queuedUs);
  }

  /**
   * The sequencer is batching for its processor, so an ample path's delay is of that kind too. This
   * is remembered: a shorter horizon would leave it idle, which would keep the horizon short.
   */
  void onPressed() {
    pressedUs = agenda.nowUs();
  }

  void onUrgent() {
    urgentUs = agenda.nowUs();
  }

  /** Nothing is measured while views follow each other quickly, so that time does not count. */
  void onNewView() {
    measuredUs = isRecent(measuredUs) ? agenda.nowUs() : measuredUs;
    if (isAmple() && agenda.nowUs() - witnessedUs < AMPLE_MEMORY_US) {
      onCarried(witnessed);
    }
    witnessedUs = LONG_AGO;
  }

  /** A site has come that has no part in what was measured. */
  void onNewSite() {
    isInherited = true;
    setPath(path);
  }

  /** The weight a second that the limit stands for. */
  double rate() {
    return rateOr(path.presumed);
  }

  /** The same without what is presumed of an ample path, which a late entry disproves. */
  double provenRate() {
    return rateOr((path.ample ? path.doubted() : path).presumed);
  }

  /**
   * Whether the uplinks have room to spare, so that what is measured is all that must be heeded.
   */
  boolean isAmple() {
    return path.ample && !path.congested;
  }

  /** Whether they have, and all that was offered lately has been numbered promptly. */
  boolean keepsUp() {
    return isAmple() && !hasStandingQueue();
  }

  boolean isCongested() {
    return path.congested;
  }

  /** How much may be numbered and not yet acknowledged by all. */
  long weight() {
    return weightAt(rate());
  }

  /**
   * The same for bulk, which is not worth a late key and so goes by what is measured alone, over a
   * short horizon.
   */
  long bulkWeight() {
    return 1
        + (long)
            (rateOr(0) * Math.min(horizonUs(), Promised.FADE_US + 4 * path.roundTripUs) / SECOND);
  }

  /** The same while keys are on their way, for which a congested path must be kept clear. */
  long weightBesideKeys() {
    return path.congested ? weight() / 4 : weight();
  }

  /**
   * What the senders are to share, while so much of theirs waits here. That delays no key, so until
   * the network has been found wanting they are given the benefit of the doubt. Where there are
   * urgent messages they still have a limit: a flood would overflow the way in, and those would be
   * lost too.
   */
  long forSenders(long unnumbered) {
    boolean wanting = isRecent(lateUs) || hasStandingQueue();
    long weight = wanting ? weight() : weightAt(rateOr(path.rate));
    if (wanting || path.congested) {
      return Math.max(1, weight * weight / (weight + QUEUE_PARTS * unnumbered));
    }
    return path.ample && !isRecent(urgentUs) ? NONE : weight;
  }

  /** How much may be numbered just now. Acknowledgements come in lumps, and a burst would queue. */
  long pacedRoom() {
    long freeUs = BURST_US - Math.max(0, paidUpUs - agenda.nowUs());
    return path.congested ? (long) (pacingGain() * freeUs * weight() / horizonUs()) : NONE;
  }

  void onNumbered(long weight) {
    if (path.congested) {
      paidUpUs =
          Math.max(paidUpUs, agenda.nowUs())
              + (long) (weight * horizonUs() / (pacingGain() * weight()));
    }
  }

  private double pacingGain() {
    return isPrompt ? STARTUP_GAIN : PACING_GAIN;
  }

  /** Until an entry has been late, the path is presumed to carry at least that. */
  private double rateOr(double presumed) {
    boolean isBelieved = agenda.nowUs() - measuredUs < memoryUs();
    return Math.max(isBelieved ? measured : 0, isRecent(lateUs) ? 0 : presumed);
  }

  private long memoryUs() {
    return isAmple() ? AMPLE_MEMORY_US : MEMORY_US;
  }

  private long weightAt(double rate) {
    return Math.min(NONE, LEAST_WEIGHT + (long) (rate * horizonUs() / SECOND));
  }

  /**
   * It takes up to two round trips for an entry to be acknowledged, and as many again allow for
   * loss. The rest is longer than a verdict takes, so that a cut alone stops no numbering. On a
   * congested path that would all be queue, ahead of the keys, while repairs take longer. If there
   * are urgent messages to wait in that queue, or in one that could form, only the repairs that are
   * seen are allowed for. With no allowance they would pass for a queue, and the limit would shrink
   * however little the path carried.
   */
  private long horizonUs() {
    long congestedUs = Promised.FADE_US + 5 * path.roundTripUs;
    if (isRecent(urgentUs) && (path.congested || !path.ample)) {
      return Math.min(congestedUs, Math.max(Promised.FADE_US, 2 * stallUs) + 2 * path.roundTripUs);
    }
    long calmUs = 3 * Promised.FADE_US + 4 * path.roundTripUs;
    boolean isPatient = path.ample && !isRecent(urgentUs) && !isRecent(overrunUs);
    return path.congested ? congestedUs : isPatient ? Math.max(calmUs, AMPLE_HORIZON_US) : calmUs;
  }

  private boolean isRecent(long thenUs) {
    return agenda.nowUs() - thenUs < MEMORY_US;
  }
}
