package harrow.protocol.link;

import harrow.protocol.congestion.Budget;
import harrow.protocol.liveness.NetworkHealth;
import harrow.protocol.liveness.Peak;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.EnumMap;
import java.util.Map;

/** What all of a node's far links share, because they all leave its site by the same way. */
final class Uplink {
  /** Second copies are worth sending for so long after the last loss. */
  private static final long LOSS_MEMORY_US = 6 * Promised.HEAL_US;

  /** Longer than any outage that is ridden out (L9). */
  private static final long BLACKOUT_US = 3 * Promised.FADE_US;

  /** One peer may stall, and a second with it on the same machine. */
  private static final int TOO_MANY_TO_STALL = 3;

  /** What a handshake costs each way, with the packets that follow it. */
  static final int DIAL_BYTES = 500;

  /** For so long after an end has stalled, it is thought likely to stall again. */
  static final long STALL_MEMORY_US = Promised.SPLIT_US;

  /** This node's own pauses. Its peers may well run on the same machine, or on others like it. */
  final Peak ownStalls = new Peak(STALL_MEMORY_US);

  final SharedQueue inbound = new SharedQueue();
  final SharedQueue outbound = new SharedQueue();
  final Budget budget = new Budget();
  final NetworkHealth health = new NetworkHealth();

  /** For peers that ignore their sessions. Most are cut off, so only our own uplink pays. */
  final DialAllowance redials = new DialAllowance(budget, 64);

  /** For peers that seem to be there, and to have no use for their sessions (S17). */
  final DialAllowance hintedDials = new DialAllowance(budget, 16);

  /** For peers that may be needed. A whole group may dial one site, which pays for the replies. */
  final DialAllowance firstDials = new DialAllowance(budget, 512);

  /** For the directory's frames that are passed on for other nodes (V15). */
  final Share hints = new Share(budget);

  /** For all that goes to bystanders, in place of the budget (L15). */
  final Share bystanders = new Share(budget);

  /** For the replies to handshakes that the budget does not pay for (S10). */
  final ReplyLimiter replies = new ReplyLimiter(budget);

  /**
   * For trying every missing member (T8), while the uplink has other work and while it has none.
   */
  private final DialAllowance busyCanvass = new DialAllowance(budget, 4);

  private final DialAllowance idleCanvass = new DialAllowance(budget, 1);

  /** Near links feed it too. */
  final ClockSlip slip = new ClockSlip();

  final SecondOpinion onQueues = new SecondOpinion();
  final SecondOpinion onLosses = new SecondOpinion();

  private final Map<Background, Share> leastShares = new EnumMap<>(Background.class);

  private boolean cutOff;
  private boolean blackout;

  /** When something that ranks above bulk last waited for the budget (O14). */
  long claimedUs = Agenda.LONG_AGO;

  /** When a long path last turned short (D5). */
  long shortenedUs = Agenda.LONG_AGO;

  private int busyLinks;
  private int silentLinks;

  /** The most that have been silent at once since a far peer was last heard. */
  private int mostSilent;

  /** How many of the watched have been given up since then. */
  private int givenUp;

  private long lostUs;
  private long urgentUs = Agenda.LONG_AGO;
  private long heardUs = Agenda.LONG_AGO;
  private long heardNearbyUs = Agenda.LONG_AGO;
  private long roundTripUs = Promised.LONGEST_RTT_US / 2;

  Uplink(long nowUs) {
    lostUs = nowUs;
  }

  /**
   * Whenever all far links are polled: how many links have lately sent, and how many wait for an
   * overdue answer.
   */
  void count(int busy, int silent) {
    busyLinks = busy;
    silentLinks = silent;
    mostSilent = Math.max(mostSilent, silent);
  }

  /** A far link's answer is overdue, which the next count will show. */
  void onSilence() {
    silentLinks = Math.max(1, silentLinks);
  }

  /** Whether the links' timeouts depend on those counts just now. */
  boolean isStrained() {
    return silentLinks > 0 || budget.controller.isLimited();
  }

  /**
   * How long a question and its answer may queue. What enters a growing queue waits the longest.
   */
  long queuesUs(long nowUs) {
    long inUs = inbound.us(nowUs);
    long outUs = outbound.us(nowUs);
    return inUs + outUs + Math.max(inUs, outUs);
  }

  /** What that kind may send however full the uplink is (L21). */
  Share leastShare(Background kind) {
    return leastShares.computeIfAbsent(kind, _ -> new Share(budget, kind.parts));
  }

  int busyLinks() {
    return busyLinks;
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

  /** A packet has come from beyond the site. */
  void onHeard(long nowUs) {
    heardUs = nowUs;
    cutOff = blackout = false;
    mostSilent = givenUp = 0;
  }

  /** A watched far peer has been given up for its silence. */
  void onVerdict() {
    givenUp++;
  }

  /** A packet has come from within the site. */
  void onHeardNearby(long nowUs) {
    heardNearbyUs = nowUs;
  }

  /**
   * L9: whether the uplink is what has failed, and not a machine at either end. All far peers are
   * silent, more than can stall together, while this node goes on hearing its own site. That has
   * lasted longer than any outage, or the quickest links have already shown that it is no fade.
   */
  boolean hasFailed(long nowUs) {
    return mostSilent >= TOO_MANY_TO_STALL
        && (nowUs - heardUs > BLACKOUT_US || givenUp >= TOO_MANY_TO_STALL - 1)
        && heardNearbyUs > heardUs + Promised.FADE_US;
  }

  /** True once in each spell in which no far peer has been heard for longer than any outage. */
  boolean entersBlackout(long nowUs) {
    boolean enters = !blackout && nowUs - heardUs > BLACKOUT_US;
    blackout |= enters;
    return enters;
  }

  /** L9: loss takes some packets, so it does not explain why no far peer at all is heard. */
  int probes(long nowUs) {
    return nowUs - heardUs > BLACKOUT_US ? health.probesInBlackout(silentLinks) : health.probes();
  }

  /** A watched link is still waiting for the answer to a question that it asked at that time. */
  void onWaiting(long nowUs, long askedUs) {
    cutOff |=
        nowUs - Math.max(heardUs, askedUs) > Promised.DEEPEST_QUEUE_US + Promised.LONGEST_RTT_US;
  }

  /**
   * L9: how much of a measured round trip to wait for. A queue delays packets but keeps them
   * coming, so it does not explain why no far peer at all has been heard for longer than it lasts.
   */
  long patienceFor(long roundTripUs) {
    return cutOff ? Math.min(roundTripUs, Promised.LONGEST_RTT_US) : roundTripUs;
  }

  /** Whether one of so many nodes of this site may try one more of those that they miss. */
  boolean mayCanvass(long nowUs, int nodes) {
    boolean idle = nowUs - heardUs > Promised.SPLIT_US / 2;
    return budget.hasSpare() && (idle ? idleCanvass : busyCanvass).take(nowUs, nodes);
  }

  /** A frame of a view change has been queued for a far peer. */
  void onUrgent(long nowUs) {
    urgentUs = nowUs;
  }

  /** Whether no view change can still have a deadline to meet. */
  boolean isCalm(long nowUs) {
    return nowUs - urgentUs > Promised.SPLIT_US;
  }

  void onLoss(long nowUs) {
    lostUs = nowUs;
  }

  boolean isLossy(long nowUs) {
    return nowUs - lostUs < LOSS_MEMORY_US;
  }
}
