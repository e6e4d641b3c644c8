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

  /** The time constants of the averages. A burst is signed as far as this long would pay for. */
  private static final double GROUP_MEMORY_US = SECOND / 2.0;

  private static final double NODE_MEMORY_US = SECOND / 6.0;

  /** Traffic that was well over its limit has only paused, as at a split, if it is back so soon. */
  private static final long PAUSE_US = Promised.SPLIT_US / 2;

  private static final double WELL_OVER = 1.5;

  /** Messages bunch on their way, so a receiver allows this many times what their senders do. */
  private static final int BUNCHING = 2;

  /** However many groups there are, each may break a silence with so many messages. */
  private static final int LEAST_BURST = 3;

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
    final double memoryUs;
    double count;
    long atUs = LONG_AGO;
    long wellOverUs = LONG_AGO;

    Average(double memoryUs) {
      this.memoryUs = memoryUs;
    }

    double at(long nowUs) {
      if (nowUs - atUs >= Agenda.MS) {
        count *= StrictMath.exp((atUs - nowUs) / memoryUs);
        atUs = nowUs;
      }
      return count;
    }

    /** What it comes to at so many a second. */
    double levelOf(double rate) {
      return rate * memoryUs / SECOND;
    }

    void add(long nowUs, double mostRate) {
      count = at(nowUs) + 1;
      wellOverUs = count > WELL_OVER * levelOf(mostRate) + 1 ? nowUs : wellOverUs;
    }
  }

  private final Agenda agenda;
  private final Average ofNode = new Average(NODE_MEMORY_US);
  private int groups = 1;
  private long congestedUs = LONG_AGO;

  SigningBudget(Agenda agenda) {
    this.agenda = agenda;
  }

  /** How many signed messages may come in so long, but no more than would pass for a flood. */
  public static long checksIn(long us) {
    return (long) (CHECKS_A_SECOND * Math.min(us, 1.5 * NODE_MEMORY_US) / SECOND);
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
    private final Average ofGroup = new Average(GROUP_MEMORY_US);
    private long beganUs = LONG_AGO;

    private long countedUs = LONG_AGO;
    private boolean followsSilence;

    /** Counts a message that was sent or received. */
    public void count() {
      followsSilence = agenda.nowUs() - countedUs >= SILENCE_US;
      countedUs = agenda.nowUs();
      beganUs = followsSilence ? countedUs : beganUs;
      ofNode.add(countedUs, CHECKS_A_SECOND);
      ofGroup.add(countedUs, CHECKS_A_SECOND / groups);
    }

    public boolean affordsSigning() {
      long pausedUs = agenda.nowUs() - PAUSE_US;
      boolean quiet =
          followsSilence
              || (ofNode.wellOverUs < pausedUs && nodeIsWithin(CHECKS_A_SECOND))
              || (ofGroup.wellOverUs < pausedUs && isWithinShareOf(CHECKS_A_SECOND));
      return quiet
          && (agenda.nowUs() - congestedUs >= CONGESTION_US || followsSilence || isMinor());
    }

    /** This group's part of the node's latest messages. It may pass 1 when all have stopped. */
    public double part() {
      double node = Math.max(1, ofNode.at(agenda.nowUs()));
      return ofGroup.at(agenda.nowUs()) * NODE_MEMORY_US / (GROUP_MEMORY_US * node);
    }

    /** The signatures of all such groups together add a few percent to the traffic at most. */
    private boolean isMinor() {
      return ofGroup.at(agenda.nowUs()) * 4 * Math.max(4, groups)
          <= ofNode.at(agenda.nowUs()) * GROUP_MEMORY_US / NODE_MEMORY_US;
    }

    public boolean affordsChecking() {
      return followsSilence
          || nodeIsWithin(BUNCHING * CHECKS_A_SECOND)
          || isWithinShareOf(BUNCHING * CHECKS_A_SECOND);
    }

    private boolean nodeIsWithin(double rate) {
      return ofNode.at(agenda.nowUs()) <= ofNode.levelOf(rate);
    }

    /** All groups may break their silences at once, so at first they share the room for a burst. */
    private boolean isWithinShareOf(double rate) {
      double level = ofGroup.levelOf(rate / groups);
      double earned =
          Math.max(LEAST_BURST, level / groups) + level * (agenda.nowUs() - beganUs) / SECOND;
      return ofGroup.at(agenda.nowUs()) <= Math.min(level, earned);
    }
  }
}
