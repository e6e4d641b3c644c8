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
  private static final long OVERFLOW_MEMORY_US = 4 * SECOND;
  private static final long PROBATION_US = 2 * SECOND;
  private static final long STRAIN_MEMORY_US = 10 * SECOND;
  private static final long CAPACITY_MEMORY_US = 20 * SECOND;
  private static final double MIN_RATE = 12_000;
  private static final double NO_LIMIT = 1e9;

  private static final int MANY_LINKS = 12;

  final Gauge gauge;
  final Ramp ramp = new Ramp();
  private final Agenda agenda;
  private final boolean labelled;
  private final Bucket all = new Bucket();

  private double bytesPerSecond = NO_LIMIT;
  private double capacity = NO_LIMIT;
  private long slowedUs = LONG_AGO;
  private long limitedUs = LONG_AGO;
  private long strainedUs = LONG_AGO;
  private long overflowedUs = LONG_AGO;
  private long firstOverflowUs = LONG_AGO;
  private int watched;

  Pacer(Agenda agenda, boolean labelled) {
    this.labelled = labelled;
    this.agenda = agenda;
    gauge = new Gauge(agenda, agenda.nowUs() - BURST_US);
  }

  /** Whether spare copies cost nothing but bytes: the uplink has not shown its limit lately. */
  boolean hasRoomToSpare() {
    return agenda.nowUs() - strainedUs > STRAIN_MEMORY_US;
  }

  /** Once a poll, before anything is sent. */
  void refill() {
    long nowUs = agenda.nowUs();
    boolean surprised = bytesPerSecond == NO_LIMIT && gauge.isOverflowing();
    if (gauge.ageUs() >= (surprised ? PERIOD_US / 4 : PERIOD_US)) {
      adjust(nowUs, gauge.read());
    }
    all.fill(nowUs, bytesPerSecond, bytesPerSecond * BURST_US / SECOND);
    ramp.refill(nowUs, gauge.bestPerSecond(), nowUs - overflowedUs <= CAPACITY_MEMORY_US);
  }

  private void adjust(long nowUs, Gauge.Reading period) {
    boolean limited = limitedUs >= period.sinceUs();
    if (limited || period.strained()) {
      strainedUs = nowUs;
    }
    double best = gauge.bestPerSecond();
    if (period.overflowing()) {
      slowDown(nowUs, Math.max(best, period.perSecond()));
    } else if (limited) {
      boolean wary = nowUs - overflowedUs < OVERFLOW_MEMORY_US;
      double growth =
          period.queueing() ? 0.98 : !wary ? 1.5 : bytesPerSecond < capacity ? 1.15 : 1.05;
      double most =
          nowUs - overflowedUs < CAPACITY_MEMORY_US ? 1.5 * Math.max(best, capacity) : NO_LIMIT;
      bytesPerSecond = Math.max(MIN_RATE, Math.min(bytesPerSecond * growth, most));
    }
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
    return isCrowded() ? gauge.queueUs() * 3 / 2 : 0;
  }

  double capacity() {
    return capacity;
  }

  boolean allows(RoundTrip way, boolean urgent) {
    if (!all.allows(false)) {
      limitedUs = agenda.nowUs();
    }
    return all.allows(urgent) && (!way.isVeryFar() || ramp.bucket.allows(urgent));
  }

  void spend(RoundTrip way, int bytes) {
    all.spend(bytes);
    gauge.sent(bytes);
    ramp.bucket.spend(way.isVeryFar() ? bytes : 0);
  }

  /** How much a link should be given at a time, so that what is urgent finds no long queue. */
  int portion(RoundTrip way) {
    if (way.isFar() && isFull()) {
      return Stream.BACKLOG_BYTES;
    }
    return way.isVeryFar()
        ? Math.max(Stream.BACKLOG_BYTES, ramp.bytesIn(2 * TICK_US))
        : Integer.MAX_VALUE;
  }

  /** Whether there is any sign of a queue, so that what is not needed should not be sent. */
  boolean isCrowded() {
    return agenda.nowUs() - Math.max(gauge.queuedUs(), limitedUs) < Gauge.CROWDED_US;
  }

  /** Whether we have more to send than the uplink has lately shown that it takes. */
  boolean isFull() {
    return agenda.nowUs() - limitedUs < PERIOD_US
        && agenda.nowUs() - Math.max(overflowedUs, gauge.queuedUs()) < OVERFLOW_MEMORY_US;
  }
}
