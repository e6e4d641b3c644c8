package harrow.protocol.liveness;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;

/**
 * What a node's links have lately survived, pooled because one link sees too little. Where loss or
 * long outages are common, a silence is less likely to be a cut, and a false verdict would add load
 * just where there is trouble. This is the idea of Lifeguard's local health.
 */
public final class NetworkHealth {
  /** The odds that chance alone takes all the probes on which a verdict rests. */
  private static final double FALSE_VERDICT = 1e-5;

  private static final int MIN_PROBES = 3;
  private static final int MAX_PROBES = 12;
  private static final double LOSS_WEIGHT = 1 / 128.0;

  /** An outage loses many in a row, and says no more about chance than this many would. */
  private static final int MOST_IN_A_ROW = 3;

  private static final long HABIT_US = 6 * Promised.HEAL_US;

  private double loss = Promised.WORST_LOSS;

  /** The same over more packets, so that two losses close together do not put a verdict off. */
  private double steadyLoss = Promised.WORST_LOSS;

  private final Peak habit = new Peak(HABIT_US);
  private long frozeUs = Agenda.LONG_AGO;
  private Outage worst = Outage.NONE;

  /** A packet has come, after so many that were missing; -1 if it is one of those. */
  public void onPacket(int skipped) {
    loss += (Math.min(skipped, MOST_IN_A_ROW) - loss) * LOSS_WEIGHT;
    steadyLoss += (loss - steadyLoss) * LOSS_WEIGHT / 2;
  }

  /** A peer has answered again after an outage that long, and before any verdict. */
  public void onOutage(long nowUs, long lengthUs) {
    if (lengthUs > 0) {
      remember(nowUs, new Outage(Math.min(lengthUs, Outage.MAX_OUTAGE_US), nowUs));
    }
  }

  /**
   * A machine of this site was away and came back, whether or not it was given up meanwhile. If no
   * patience would have saved it, it teaches nothing.
   */
  public void onFreeze(long nowUs, Outage freeze) {
    if (freeze.lengthUs() <= Outage.MAX_OUTAGE_US) {
      remember(nowUs, freeze);
      noteHabit(freeze);
    }
  }

  /** One long freeze may be chance. Another, soon after but apart from it, shows a habit. */
  private void noteHabit(Outage freeze) {
    if (freeze.lengthUs() > Promised.FADE_US) {
      long apartUs = freeze.endedUs() - frozeUs;
      if (apartUs > Promised.SPLIT_US && apartUs < HABIT_US) {
        habit.add(freeze.endedUs(), 2 * Outage.MAX_OUTAGE_US);
      }
      frozeUs = Math.max(frozeUs, freeze.endedUs());
    }
  }

  private void remember(long nowUs, Outage outage) {
    if (outage.allowanceUs(nowUs) > worst.allowanceUs(nowUs)) {
      worst = outage;
    }
  }

  /** The outage that asks for the most patience. */
  public Outage worstOutage() {
    return worst;
  }

  /** The longest outage to ride out. */
  public long outageUs(long nowUs) {
    return Math.max(
        Math.clamp(habit.us(nowUs), Promised.FADE_US, Outage.MAX_OUTAGE_US),
        worst.allowanceUs(nowUs));
  }

  /** How many probes must time out. Each can be lost either way. */
  public int probes() {
    return probesAt(loss);
  }

  /**
   * How many beats must be missing. Each crosses the path once, but those that chance takes may
   * fall on either side of the fade.
   */
  public int beats() {
    int lost = 0;
    for (double odds = 1; (lost + 1) * odds > FALSE_VERDICT && lost < MAX_PROBES; lost++) {
      odds *= Math.max(0, steadyLoss);
    }
    return Math.max(MIN_PROBES, lost) + 1;
  }

  /**
   * How many probes must time out on each of so many silent links, while nobody at all is heard. No
   * more loss than the promises allow has a part in that, and chance must have taken every link's.
   */
  public int probesInBlackout(int links) {
    return Math.max(
        MIN_PROBES,
        Math.ceilDiv(probesAt(Math.min(loss, Promised.WORST_LOSS)), Math.max(1, links)));
  }

  private static int probesAt(double loss) {
    int probes = 0;
    for (double odds = 1; odds > FALSE_VERDICT && probes < MAX_PROBES; probes++) {
      odds *= 2 * Math.max(0, loss);
    }
    return Math.max(MIN_PROBES, probes);
  }
}
