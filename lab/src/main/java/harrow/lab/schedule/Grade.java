package harrow.lab.schedule;

import harrow.lab.network.Conditions;

/** How a link or an uplink stands to the limits within which the deadlines hold, best first. */
public enum Grade {
  WITHIN,
  /** The deadlines are doubled. */
  STRETCHED,
  /** The members behind it are excused. */
  LAPSED;

  private static final double MAX_ROUND_TRIP_MS = 650;
  private static final double MAX_LOSS_PERCENT = 3;
  private static final double STRETCHED_ROUND_TRIP_MS = 1300;
  private static final double STRETCHED_LOSS_PERCENT = 10;
  private static final double MIN_KBIT_S = 64;
  private static final double MIN_KBIT_S_FOR_EACH_GROUP = 2;
  private static final double MAX_QUEUE_MS = 2000;

  static Grade ofLink(Conditions link) {
    double roundTripMs = link.rttMs() + link.jitterMs();
    if (roundTripMs <= MAX_ROUND_TRIP_MS && link.lossPercent() <= MAX_LOSS_PERCENT) {
      return WITHIN;
    }
    return roundTripMs <= STRETCHED_ROUND_TRIP_MS && link.lossPercent() <= STRETCHED_LOSS_PERCENT
        ? STRETCHED
        : LAPSED;
  }

  /** For one direction of an uplink, which this much traffic must cross, for this many groups. */
  static Grade ofUplink(double kbitS, double queueMs, double trafficKbitS, int groups) {
    if (queueMs > MAX_QUEUE_MS || !suffices(2 * kbitS, trafficKbitS, groups)) {
      return LAPSED;
    }
    return suffices(kbitS, trafficKbitS, groups) ? WITHIN : STRETCHED;
  }

  Grade worse(Grade other) {
    return compareTo(other) >= 0 ? this : other;
  }

  private static boolean suffices(double kbitS, double trafficKbitS, int groups) {
    return kbitS >= MIN_KBIT_S
        && kbitS >= MIN_KBIT_S_FOR_EACH_GROUP * groups
        && kbitS > 2 * trafficKbitS;
  }
}
