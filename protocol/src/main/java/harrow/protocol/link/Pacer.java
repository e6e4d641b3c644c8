package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.station.Agenda;

/**
 * One rate for all of a node's far links together (L10). They share an uplink, and forty windows at
 * their smallest would still overrun a thin one. There is no limit until the uplink overflows.
 */
final class Pacer {
  private static final long PERIOD_US = 250 * MS;
  private static final long BURST_US = 40 * MS;
  private static final long CROWDED_US = 700 * MS;
  private static final long OVERFLOW_MEMORY_US = 4 * SECOND;
  private static final long PROBATION_US = 2 * SECOND;
  private static final long JAM_US = 3 * SECOND;
  private static final long STRAIN_MEMORY_US = 10 * SECOND;
  private static final long CAPACITY_MEMORY_US = 20 * SECOND;
  private static final long LONGEST_QUEUE_US = 300 * MS;
  private static final double MIN_RATE = 12_000;
  private static final double NO_LIMIT = 1e9;

  /** Where a loss costs a second, the limit is not sought by a burst: the rate may only so grow. */
  private static final double RAMP = 2.5;

  private static final double FIRST_RAMP_RATE = 90_000;
  private static final double FIRST_UNLABELLED_RATE = 20 * FIRST_RAMP_RATE;
  private static final long RAMP_BURST_US = 120 * MS;

  /** Loss beside a queue that is heavier than this is not the radio's. */
  private static final double OVERFLOW = 0.1;

  private static final double SPILL = 0.4;
  private static final int MIN_LOSSES = 3;
  private static final int MANY_LINKS = 12;

  private final Agenda agenda;
  private final boolean labelled;
  private final Bucket all = new Bucket();
  private final Bucket veryFar = new Bucket();
  private double bytesPerSecond = NO_LIMIT;
  private double capacity = NO_LIMIT;
  private double best;
  private double formerPerSecond;
  private boolean wasQueueing;
  private boolean wasSpilling;
  private long slowedUs = LONG_AGO;

  private long periodUs;
  private long arrivedBytes;
  private int watched;
  private long queueUs;
  private int arrivals;
  private int losses;
  private int echoes;
  private int queuedEchoes;
  private long limitedUs = LONG_AGO;
  private long queuedUs = LONG_AGO;
  private long queuesSinceUs = LONG_AGO;
  private long strainedUs = LONG_AGO;
  private long overflowedUs = LONG_AGO;
  private long firstOverflowUs = LONG_AGO;

  Pacer(Agenda agenda, boolean labelled) {
    this.labelled = labelled;
    this.agenda = agenda;
    periodUs = agenda.nowUs() - BURST_US;
  }

  void echoed(RoundTrip way) {
    echoes++;
    queuedEchoes += way.queuedOutwardsUs() > Window.QUEUE_FORMING_US ? 1 : 0;
    queueUs += (Math.min(way.latestQueueUs(), LONGEST_QUEUE_US) - queueUs) / 4;
    if (way.queueingUs() > Window.QUEUE_FORMING_US) {
      queuesSinceUs = agenda.nowUs() - queuedUs < CROWDED_US ? queuesSinceUs : agenda.nowUs();
      queuedUs = agenda.nowUs();
    }
  }

  void arrived(int bytes) {
    arrivals++;
    arrivedBytes += bytes;
  }

  void lost() {
    losses++;
  }

  /** Whether spare copies cost nothing but bytes: the uplink has not shown its limit lately. */
  boolean hasRoomToSpare() {
    return agenda.nowUs() - strainedUs > STRAIN_MEMORY_US;
  }

  /** Once a poll, before anything is sent. */
  void refill() {
    long nowUs = agenda.nowUs();
    if (nowUs - periodUs
        >= (bytesPerSecond == NO_LIMIT && isOverflowing() ? PERIOD_US / 4 : PERIOD_US)) {
      adjust(nowUs);
    }
    all.fill(nowUs, bytesPerSecond, bytesPerSecond * BURST_US / SECOND);
    double rampPerSecond = Math.max(firstRampRate(), RAMP * best);
    veryFar.fill(nowUs, rampPerSecond, rampPerSecond * RAMP_BURST_US / SECOND);
  }

  /**
   * Without site labels a parent sends to each member itself, and would take seconds to speed up.
   */
  private double firstRampRate() {
    boolean needsMore = !labelled && agenda.nowUs() - overflowedUs > CAPACITY_MEMORY_US;
    return needsMore ? FIRST_UNLABELLED_RATE : FIRST_RAMP_RATE;
  }

  private void adjust(long nowUs) {
    boolean queueing = isQueueing();
    if (limitedUs >= periodUs || (queueing && queuedEchoes >= MIN_LOSSES)) {
      strainedUs = nowUs;
    }
    double arrivedPerSecond = arrivedBytes * (double) SECOND / (nowUs - periodUs);
    best =
        Math.max(
            (arrivedPerSecond + formerPerSecond) / 2,
            best * Math.max(0, 1 - (nowUs - periodUs) / (double) OVERFLOW_MEMORY_US));
    formerPerSecond = arrivedPerSecond;
    if (isOverflowing()) {
      slowDown(nowUs, Math.max(best, arrivedPerSecond));
    } else if (limitedUs >= periodUs) {
      boolean wary = nowUs - overflowedUs < OVERFLOW_MEMORY_US;
      double growth = queueing ? 0.98 : !wary ? 1.5 : bytesPerSecond < capacity ? 1.15 : 1.05;
      double most =
          nowUs - overflowedUs < CAPACITY_MEMORY_US ? 1.5 * Math.max(best, capacity) : NO_LIMIT;
      bytesPerSecond = Math.max(MIN_RATE, Math.min(bytesPerSecond * growth, most));
    }
    wasQueueing = queueing;
    wasSpilling = isSpilling();
    periodUs = nowUs;
    arrivedBytes = 0;
    arrivals = losses = echoes = queuedEchoes = 0;
  }

  /** A queue on a minority of links is at their far ends, and for their windows to deal with. */
  private boolean isQueueing() {
    return 2 * queuedEchoes > echoes;
  }

  private boolean isOverflowing() {
    return ((isQueueing() || wasQueueing) && hasLost(OVERFLOW)) || (wasSpilling && isSpilling());
  }

  /** Where a site's own links are slow enough to count as far, a majority may never see a queue. */
  private boolean isSpilling() {
    return 8 * queuedEchoes > echoes && hasLost(SPILL);
  }

  private boolean hasLost(double share) {
    return losses >= MIN_LOSSES && losses > share * (losses + arrivals);
  }

  /** The losses that follow a cut in the rate were caused before it, and call for no other. */
  private void slowDown(long nowUs, double carriedPerSecond) {
    firstOverflowUs = nowUs - overflowedUs > CAPACITY_MEMORY_US ? nowUs : firstOverflowUs;
    overflowedUs = nowUs;
    capacity = carriedPerSecond;
    if (nowUs - slowedUs > 2 * PERIOD_US + PERIOD_US / 2) {
      slowedUs = nowUs;
      double floor = bytesPerSecond < NO_LIMIT ? 0.6 * bytesPerSecond : 0;
      bytesPerSecond =
          Math.max(MIN_RATE, Math.max(floor, Math.min(0.85 * bytesPerSecond, capacity)));
    }
  }

  /** A queue has proved to be none. A limit that was found only just now rested on it. */
  void reconsider() {
    if (agenda.nowUs() - firstOverflowUs < PROBATION_US) {
      bytesPerSecond = capacity = NO_LIMIT;
      overflowedUs = firstOverflowUs = LONG_AGO;
    }
  }

  /** Whether the uplink has overflowed lately, and not for the first time just now. */
  boolean isKnownToBeThin() {
    return agenda.nowUs() - overflowedUs < CAPACITY_MEMORY_US
        && agenda.nowUs() - firstOverflowUs >= PROBATION_US;
  }

  boolean hasOverflowed() {
    return agenda.nowUs() - overflowedUs < 2 * PERIOD_US;
  }

  void watching(int farLinks) {
    watched = farLinks;
  }

  /** Whether so many far links are watched that a cut will soon be noticed on one of them (L15). */
  boolean isShared() {
    return labelled && watched >= MANY_LINKS;
  }

  /** The queue that the last few packets on far links have met, if any has lately been long. */
  long queueUs() {
    return isCrowded() ? queueUs * 3 / 2 : 0;
  }

  double capacity() {
    return capacity;
  }

  boolean allows(RoundTrip way, boolean urgent) {
    if (!all.allows(false)) {
      limitedUs = agenda.nowUs();
    }
    return all.allows(urgent) && (!way.isVeryFar() || veryFar.allows(urgent));
  }

  void spend(RoundTrip way, int bytes) {
    all.spend(bytes);
    veryFar.spend(way.isVeryFar() ? bytes : 0);
  }

  /** How much a link should be given at a time, so that what is urgent finds no long queue. */
  int portion(RoundTrip way) {
    if (way.isFar() && isFull()) {
      return Stream.BACKLOG_BYTES;
    }
    return way.isVeryFar()
        ? (int) Math.max(Stream.BACKLOG_BYTES, RAMP * best * 2 * TICK_US / SECOND)
        : Integer.MAX_VALUE;
  }

  /** Whether there is any sign of a queue, so that what is not needed should not be sent. */
  boolean isCrowded() {
    return agenda.nowUs() - Math.max(queuedUs, limitedUs) < CROWDED_US;
  }

  /** Whether queues have stood for longer than any view change keeps them. */
  boolean isJammed() {
    return agenda.nowUs() - queuedUs < CROWDED_US && queuedUs - queuesSinceUs > JAM_US;
  }

  /** Whether we have more to send than the uplink has lately shown that it takes. */
  boolean isFull() {
    return agenda.nowUs() - limitedUs < PERIOD_US
        && agenda.nowUs() - Math.max(overflowedUs, queuedUs) < OVERFLOW_MEMORY_US;
  }
}
