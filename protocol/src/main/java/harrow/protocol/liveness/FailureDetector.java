package harrow.protocol.liveness;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Promised;
import java.util.Arrays;

/**
 * Says when to probe a peer, when to suspect it and when to give it up (the verdict). The states
 * are SWIM's; the evidence is our own packets that the peer has not echoed, so a one-way link is
 * dead.
 *
 * <p>Time alone proves nothing, because this node may have been paused, or too short of bandwidth
 * to ask. A verdict needs probes that were sent after any fade must have ended, and timed out:
 *
 * <pre>
 *   asked:   1     2 3  .   .   .   .   | x x x x
 *                    |--- tolerance ----|       |--- timeout ---| verdict
 * </pre>
 *
 * The first two may have been lost by chance, so the fade is reckoned from the third. While it
 * lasts, probes are sparse. Then come as many as make it unlikely that chance took them all.
 */
public final class FailureDetector {
  /**
   * What the path and the node's health allow just now.
   *
   * @param timeoutUs how long the answer to a probe may take
   * @param ackDelayUs how much longer that to any other packet may
   * @param toleranceUs for how long packets that are sent, or their answers, may vanish harmlessly
   * @param spacingUs the least time between probes
   * @param probes how many must time out after that
   * @param heartbeatUs how long the link may be left without a question
   */
  public record Terms(
      long timeoutUs,
      long ackDelayUs,
      long toleranceUs,
      long spacingUs,
      int probes,
      long heartbeatUs) {}

  private static final int BY_CHANCE = 2;

  /** The tolerance is probed in this many parts, and a peer is suspect after the first. */
  private static final int PARTS = 4;

  /** A peer that is heard but does not answer is given this much longer. Its queue may be ours. */
  private static final long HEARD_GRACE_US = Promised.DEEPEST_QUEUE_US / 2;

  private Terms terms;
  private long[] askedUs = new long[4];
  private int unanswered;
  private long lastAskedUs = LONG_AGO;
  private long heardUs = LONG_AGO;
  private long answeredUs = LONG_AGO;
  private long suspectedUs = NEVER;

  public FailureDetector(Terms terms) {
    this.terms = terms;
  }

  /** Only an answer clears a suspicion. Kinder terms are no news of the peer. */
  public void tune(long nowUs, Terms newTerms) {
    suspectedUs = suspectAtUs() <= nowUs ? suspectAtUs() : NEVER;
    terms = newTerms;
  }

  /** We sent something that the peer must answer. A burst counts once, as it shares one fate. */
  public void onAsked(long nowUs) {
    if (unanswered == 0 || nowUs - askedUs[unanswered - 1] >= terms.spacingUs) {
      if (unanswered == askedUs.length) {
        askedUs = Arrays.copyOf(askedUs, 2 * unanswered);
      }
      askedUs[unanswered++] = nowUs;
      lastAskedUs = nowUs;
    }
  }

  /** Any authentic packet has come from the peer. */
  public void onHeard(long nowUs) {
    heardUs = nowUs;
  }

  /** The peer has echoed what we sent at that time. Returns how long an outage this ends, or 0. */
  public long onAnswered(long nowUs, long sentUs) {
    long outageUs = Math.max(0, nowUs - silentSinceUs() - terms.timeoutUs - terms.ackDelayUs);
    answeredUs = nowUs;
    suspectedUs = NEVER;
    int settled = 0;
    while (settled < unanswered && askedUs[settled] <= sentUs) {
      settled++;
    }
    unanswered -= settled;
    System.arraycopy(askedUs, settled, askedUs, 0, unanswered);
    return outageUs;
  }

  public void forget() {
    suspectedUs = NEVER;
    unanswered = 0;
  }

  /** When the oldest question should have been answered. */
  public long overdueAtUs() {
    return unanswered == 0 ? NEVER : askedUs[0] + terms.timeoutUs + terms.ackDelayUs;
  }

  public long suspectAtUs() {
    return Math.min(
        suspectedUs,
        silentSinceUs() + terms.toleranceUs / PARTS + terms.timeoutUs + terms.ackDelayUs);
  }

  public long deadAtUs() {
    if (unanswered <= BY_CHANCE) {
      return NEVER;
    }
    int last = firstAskedFrom(fadeOverUs()) + terms.probes - 1;
    return last < unanswered ? askedUs[last] + terms.timeoutUs : NEVER;
  }

  public long probeAtUs() {
    long heartbeatAtUs = heartbeatAtUs();
    if (unanswered == 0) {
      return heartbeatAtUs;
    }
    long denseUs = lastAskedUs + terms.spacingUs;
    long sparseUs = lastAskedUs + terms.toleranceUs / PARTS;
    long wantedUs =
        unanswered <= BY_CHANCE
            ? denseUs
            : deadAtUs() == NEVER ? Math.min(sparseUs, fadeOverUs()) : sparseUs;
    // Where heartbeats overlap, a missing one shows long before any answer is overdue.
    long causeUs =
        Math.min(
            overdueAtUs(), Math.max(heardUs + terms.heartbeatUs, askedUs[0]) + terms.heartbeatUs);
    return Math.max(denseUs, Math.min(heartbeatAtUs, Math.max(causeUs, wantedUs)));
  }

  /**
   * One exchange serves both ends. Whoever asked last asks again, and the other leaves it time to.
   * Where the exchange outlasts the interval, each would take itself for the last to ask.
   */
  private long heartbeatAtUs() {
    long exchangeUs = terms.timeoutUs + terms.ackDelayUs;
    if (exchangeUs >= terms.heartbeatUs) {
      return Math.max(lastAskedUs, heardUs) + terms.heartbeatUs;
    }
    boolean askedLast = heardUs - lastAskedUs <= exchangeUs;
    return (askedLast ? lastAskedUs : heardUs + terms.timeoutUs / 2) + terms.heartbeatUs;
  }

  /**
   * When the present outage is likely to have begun. An idle link sees only the end of one, which
   * began at some time between the last answer and the next question.
   */
  public long outageBeganUs() {
    return unanswered == 0
        ? NEVER
        : askedUs[0] - Math.clamp(askedUs[0] - answeredUs, 0, terms.heartbeatUs) / 2;
  }

  private long silentSinceUs() {
    return unanswered > BY_CHANCE ? askedUs[BY_CHANCE] : NEVER;
  }

  /** What is sent from then on was not lost to a fade. Hearing the peer starts a new one. */
  private long fadeOverUs() {
    long sinceUs = silentSinceUs();
    return Math.clamp(heardUs - terms.timeoutUs, sinceUs, sinceUs + HEARD_GRACE_US)
        + terms.toleranceUs;
  }

  private int firstAskedFrom(long timeUs) {
    int index = unanswered;
    while (index > 0 && askedUs[index - 1] >= timeUs) {
      index--;
    }
    return index;
  }

  /** When the oldest open question was asked. */
  public long waitingSinceUs() {
    return unanswered == 0 ? NEVER : askedUs[0];
  }

  public boolean isWaiting() {
    return unanswered > 0;
  }
}
