package harrow.protocol.station;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

/**
 * Says which groups are quiet enough for every message to be signed (O7). A node spends about 1% of
 * a core on that. While all of its traffic fits, all of it is signed. Beyond that, each group that
 * is within an equal share still is.
 */
public final class SigningBudget {
  /** A check takes 55 µs, so these take 1% of a core. */
  private static final double CHECKS_A_SECOND = 180;

  /** The time constant of the averages. A burst is signed as far as this long would pay for. */
  private static final double MEMORY_US = SECOND / 2.0;

  private static final double ALLOWANCE = CHECKS_A_SECOND * MEMORY_US / SECOND;

  /**
   * On a congested path a signature's bytes cost more than its check: they add a quarter to a small
   * message. There a message is signed only if its group is a small part of the node's traffic, or
   * has been silent for this long.
   */
  private static final long SILENCE_US = 10 * SECOND;

  /** Congestion that has ended because signing has must not bring signing back at once. */
  private static final long CONGESTION_US = 60 * SECOND;

  /** A count of messages that decays exponentially. */
  private static final class Average {
    double count;
    long atUs = LONG_AGO;

    double at(long nowUs) {
      if (nowUs - atUs >= Agenda.MS) {
        count *= StrictMath.exp((atUs - nowUs) / MEMORY_US);
        atUs = nowUs;
      }
      return count;
    }
  }

  private final Agenda agenda;
  private final Average ofNode = new Average();
  private int groups = 1;
  private long congestedUs = LONG_AGO;

  SigningBudget(Agenda agenda) {
    this.agenda = agenda;
  }

  public void shareAmong(int count) {
    groups = Math.max(1, count);
  }

  /** This node's uplink, or some link of one of its trees, is congested. */
  public void onCongestion() {
    congestedUs = agenda.nowUs();
  }

  public Meter newMeter() {
    return new Meter();
  }

  /** One group's traffic. */
  public final class Meter {
    private final Average ofGroup = new Average();

    private long countedUs = LONG_AGO;
    private boolean followsSilence;

    /** Counts a message that was sent or received. */
    public void count() {
      followsSilence = agenda.nowUs() - countedUs >= SILENCE_US;
      countedUs = agenda.nowUs();
      ofNode.count = ofNode.at(agenda.nowUs()) + 1;
      ofGroup.count = ofGroup.at(agenda.nowUs()) + 1;
    }

    public boolean affordsSigning() {
      return isWithin(ALLOWANCE)
          && (agenda.nowUs() - congestedUs >= CONGESTION_US || followsSilence || isMinor());
    }

    /** The signatures of all such groups together add a few percent to the traffic at most. */
    private boolean isMinor() {
      return ofGroup.at(agenda.nowUs()) * 4 * Math.max(4, groups) <= ofNode.at(agenda.nowUs());
    }

    /** Messages bunch on their way, so a receiver allows twice what their senders do. */
    public boolean affordsChecking() {
      return isWithin(2 * ALLOWANCE);
    }

    private boolean isWithin(double allowance) {
      return ofNode.at(agenda.nowUs()) <= allowance
          || ofGroup.at(agenda.nowUs()) <= allowance / groups
          || followsSilence;
    }
  }
}
