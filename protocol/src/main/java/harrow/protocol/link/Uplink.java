package harrow.protocol.link;

import harrow.protocol.congestion.Budget;
import harrow.protocol.liveness.NetworkHealth;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;

/** What all of a node's far links share, because they all leave its site by the same way. */
final class Uplink {
  /** Second copies are worth sending for so long after the last loss. */
  private static final long LOSS_MEMORY_US = 6 * Promised.HEAL_US;

  /** What a handshake costs each way, with the packets that follow it. */
  static final int DIAL_BYTES = 500;

  /**
   * Dials that may well be in vain take one part in this many of the rate, a few at a time. A whole
   * group may be dialling the same site, whose uplink must carry all the replies.
   */
  private static final int SPARE_DIAL_PARTS = 256;

  private static final int SPARE_DIALS = 2;

  final Budget budget = new Budget();
  final NetworkHealth health = NetworkHealth.betweenSites();
  private int busyLinks;
  private int silentLinks;
  private long lostUs;
  private long dialsPaidUs = Agenda.LONG_AGO;
  private long roundTripUs = Promised.LONGEST_RTT_US / 2;

  Uplink(long nowUs) {
    lostUs = nowUs;
  }

  /** Once a poll: how many links have lately sent, and how many wait for an overdue answer. */
  void count(int busy, int silent) {
    busyLinks = busy;
    silentLinks = silent;
  }

  long gapUs() {
    return budget.gapUs(Math.max(1, busyLinks));
  }

  long probeGapUs() {
    return budget.probeGapUs(silentLinks);
  }

  /** It follows a rise at once, since a queue here lies ahead of every link. */
  void onRoundTrip(long sampleUs) {
    roundTripUs += (sampleUs - roundTripUs) / (sampleUs > roundTripUs ? 2 : 16);
  }

  /** The best guess for a path that has yet to be measured. */
  long roundTripUs() {
    return roundTripUs;
  }

  boolean takeSpareDial(long nowUs) {
    long costUs = (long) (SPARE_DIAL_PARTS * DIAL_BYTES * Agenda.SECOND / budget.knownRate());
    long paidUs = Math.max(dialsPaidUs, nowUs) + costUs;
    boolean allowed = paidUs - nowUs <= Math.max(SPARE_DIALS * costUs, Agenda.SECOND);
    dialsPaidUs = allowed ? paidUs : dialsPaidUs;
    return allowed;
  }

  void onLoss(long nowUs) {
    lostUs = nowUs;
  }

  boolean isLossy(long nowUs) {
    return nowUs - lostUs < LOSS_MEMORY_US;
  }
}
