package harrow.protocol.liveness;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.station.Promised;
import java.util.Arrays;

/**
 * Says when to probe a peer, when to suspect it and when to give it up (the verdict). The states
 * are SWIM's. The evidence is packets that the peer owes and that have not come: the beats that it
 * has promised, and the answers to what we have sent.
 *
 * <pre>
 *   owed:   x x x .   .   .   .   | x x x
 *               |--- tolerance ---|       | verdict
 * </pre>
 *
 * A verdict needs more of them missing, on the two sides of a fade, than chance would take. Where
 * beats are frequent they settle that alone. Otherwise probes make the peer owe more, at the cost
 * of a round trip. They are sparse while the fade may last.
 *
 * <p>Time alone proves nothing. A beat is not missed while this node is paused, and a probe counts
 * only if it was sent. Only an echo is an answer, so a one-way link is dead.
 */
public final class FailureDetector {
  /**
   * What the path and the node's health allow just now.
   *
   * @param timeoutUs how long the answer to a probe may take
   * @param oneWayUs how long a packet is under way, since a fade may swallow those too
   * @param ackDelayUs how much longer that to any other packet may
   * @param toleranceUs for how long packets that are sent, or their answers, may vanish harmlessly
   * @param spacingUs the least time between probes
   * @param silentGapUs the most, if the peer's verdict counts on hearing them
   * @param probes how many must time out after that
   * @param heartbeatUs how long the link may be left without a question
   * @param jitterUs by how much one packet may be slower than the one before it
   * @param beats how many must be missing besides those of a fade
   * @param leastSilenceUs no verdict comes sooner than this after the outage must have begun
   * @param detourUs how much longer the answer to the last probe may take, by a new route
   */
  public record Terms(
      long timeoutUs,
      long oneWayUs,
      long ackDelayUs,
      long toleranceUs,
      long spacingUs,
      long silentGapUs,
      int probes,
      long heartbeatUs,
      long jitterUs,
      int beats,
      long leastSilenceUs,
      long detourUs) {}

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
  private long progressUs = LONG_AGO;
  private long suspectedUs = NEVER;

  /** The interval that the peer promised when it was last heard. */
  private long beatUs = NEVER;

  /** How long this node has been paused since then. */
  private long pausedUs;

  /** When we sent the first packet, of any kind, since the last answer came. */
  private long unechoedUs = NEVER;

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

  /** We sent a packet. Even if it needs no answer, the peer's next should echo it. */
  public void onSent(long nowUs) {
    unechoedUs = Math.min(unechoedUs, nowUs);
  }

  /** Any authentic packet has come from the peer. */
  public void onHeard(long nowUs) {
    heardUs = nowUs;
    pausedUs = 0;
  }

  /** From the last packet heard, the peer owes one in each such interval, or never. */
  public void expectBeats(long intervalUs) {
    beatUs = intervalUs;
  }

  /** This node has not been running for so long. Its machine may have held the beats back. */
  public void onPaused(long forUs) {
    pausedUs += forUs;
  }

  /** The peer has echoed what we sent at that time. Returns how long an outage this ends, or 0. */
  public long onAnswered(long nowUs, long sentUs) {
    long outageUs = Math.max(0, nowUs - silentSinceUs() - terms.timeoutUs - terms.ackDelayUs);
    answeredUs = nowUs;
    suspectedUs = unechoedUs = NEVER;
    int settled = 0;
    while (settled < unanswered && askedUs[settled] <= sentUs) {
      settled++;
    }
    unanswered -= settled;
    System.arraycopy(askedUs, settled, askedUs, 0, unanswered);
    return outageUs;
  }

  /**
   * More of what we sent has arrived. Our later questions are in a queue behind it, and not lost.
   */
  public void onProgress(long nowUs) {
    progressUs = nowUs;
  }

  public void forget() {
    suspectedUs = unechoedUs = beatUs = NEVER;
    unanswered = 0;
  }

  /** When the oldest packet that is owed should have come. */
  public long overdueAtUs() {
    long answerUs = unanswered == 0 ? NEVER : askedUs[0] + terms.timeoutUs;
    return Math.min(answerUs, beatsDueUs(1)) + terms.ackDelayUs;
  }

  public long suspectAtUs() {
    long silentUs = silentSinceUs() + terms.timeoutUs + terms.ackDelayUs;
    return Math.min(
        suspectedUs,
        Math.min(
            silentUs + (terms.toleranceUs + terms.oneWayUs) / PARTS,
            beatsDueUs(BY_CHANCE + 1) + terms.toleranceUs / PARTS));
  }

  public long deadAtUs() {
    if (unanswered <= BY_CHANCE) {
      return NEVER;
    }
    int last = firstAskedFrom(fadeOverUs()) + terms.probes - 1;
    long byProbesUs = last < unanswered ? askedUs[last] + terms.timeoutUs + terms.detourUs : NEVER;
    long byBeatsUs = beatsDueUs(terms.beats) + terms.toleranceUs + terms.oneWayUs;
    return Math.max(Math.min(byBeatsUs, byProbesUs), begunByUs() + terms.leastSilenceUs);
  }

  /** The outage took the first packet that was owed, be that a beat or an answer. */
  private long begunByUs() {
    return Math.min(beatsDueUs(1), askedUs[0] + terms.timeoutUs) - terms.jitterUs;
  }

  /** When so many more beats should have come. */
  private long beatsDueUs(int count) {
    return beatUs == NEVER ? NEVER : heardUs + pausedUs + count * beatUs + terms.jitterUs;
  }

  public long probeAtUs() {
    long heartbeatAtUs = heartbeatAtUs();
    if (unanswered == 0) {
      // A peer that has missed a beat will ask. One that goes on without an echo does not hear us.
      boolean deaf = heardUs - unechoedUs > terms.timeoutUs + terms.ackDelayUs;
      return deaf ? heardUs : Math.min(heartbeatAtUs, overdueAtUs());
    }
    long denseUs = lastAskedUs + terms.spacingUs;
    // These bring the verdict no nearer, so a congested path spaces them as it does its receipts.
    long partUs = Math.min((terms.toleranceUs + terms.oneWayUs) / PARTS, terms.silentGapUs);
    long sparseUs = lastAskedUs + Math.max(partUs, terms.ackDelayUs);
    long wantedUs =
        unanswered <= BY_CHANCE
            ? denseUs
            : isAskedEnough() ? sparseUs : Math.min(sparseUs, fadeOverUs());
    // Where questions overlap, a missing answer shows long before any is overdue.
    long causeUs =
        Math.min(
            overdueAtUs(), Math.max(heardUs + terms.heartbeatUs, askedUs[0]) + terms.heartbeatUs);
    return Math.max(denseUs, Math.min(heartbeatAtUs, Math.max(causeUs, wantedUs)));
  }

  private boolean isAskedEnough() {
    return unanswered - firstAskedFrom(fadeOverUs()) >= terms.probes;
  }

  /**
   * One exchange serves both ends. Whoever asked last asks again, and the other leaves it time to.
   * Where the exchange outlasts the interval, each would take itself for the last to ask.
   */
  private long heartbeatAtUs() {
    if (terms.heartbeatUs == NEVER) {
      return NEVER;
    }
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
    long sinceUs = Math.max(silentSinceUs(), progressUs - terms.timeoutUs);
    return Math.clamp(heardUs - terms.timeoutUs, sinceUs, sinceUs + HEARD_GRACE_US)
        + terms.toleranceUs
        + terms.oneWayUs;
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
