package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.EnumMap;
import java.util.Map;

/**
 * One sender's share of its group's {@link Limit}, which is its window of messages that are sealed
 * and not yet numbered (O8). Overload thus waits at its source, where it can still be refused.
 *
 * <p>Some of the limit is shared equally, and more by who sent the latest entries. Every member
 * sees those, so the shares add up without anybody handing them out. A share may be less than a
 * message, and its sender then pauses between messages, as in Swift. What has been learned outlasts
 * a view.
 */
public final class Admission {
  /** A send that may be held for long has up to this many times the share of one that may not. */
  private static final double MOST_PATIENCE = 16;

  /** So much of the limit is shared equally, among sends without patience. */
  private static final double EQUAL_PART = 1 / 8.0;

  /** So much is shared by use. It is a round trip's part of the shortest horizon. */
  private static final double EARNED_PART = 1 / 3.0;

  /** The first window after a loss. It is one batch, so it costs a link no more than a message. */
  private static final int LEAST_CEILING = Log.BATCH_WEIGHT;

  /** All senders have this much room at the sequencer in equal parts, whatever the limit. */
  private static final int EQUAL_ROOM = 4 << 20;

  /** They have this much more by use, without which a large group's busiest could not keep up. */
  private static final int EARNED_ROOM = Sequencer.MAX_WAITING_WEIGHT - EQUAL_ROOM;

  /** Few members of a large group send at once, so none has less than this. */
  static final int LEAST_ROOM = 32 << 10;

  /** The last of this sender's messages to be numbered. */
  private record Sample(int weight, long delayUs, long atUs) {}

  private static final Sample NONE = new Sample(0, 0, LONG_AGO);

  /** It is measured only while this member is the sequencer. */
  final Limit limit;

  final Shortfall shortfall;

  private final Agenda agenda;
  private final Map<Priority, Sample> latest = new EnumMap<>(Priority.class);
  private long onTimeUs = Promised.FADE_US;
  private long told = Limit.NONE;
  private int members = 1;

  /** The weight of the group's latest entries, and of this sender's among them. */
  private double recent;

  private double own;

  /** What the window may not exceed, since it was last found to be too large. */
  private long ceiling;

  private long overshotUs = LONG_AGO;
  private boolean isWayUpClear;
  private boolean hasSlack;

  public Admission(Agenda agenda) {
    this.agenda = agenda;
    limit = new Limit(agenda);
    shortfall = new Shortfall(agenda);
  }

  /** A message is on time if it takes a round trip, another for a repair, and a fade. */
  void setRoundTrip(long roundTripUs) {
    onTimeUs = Promised.FADE_US + 2 * roundTripUs;
  }

  /**
   * Returns whether this member was alone until now. The senders of each side of a merge have
   * earned a whole limit, so the sides must share the one that is left.
   */
  boolean setMembers(int count) {
    boolean alone = members == 1;
    own *= Math.min(1, (double) members / count);
    members = count;
    return alone;
  }

  /** The sequencer's word. */
  void onLimit(long weight) {
    told = Math.clamp(weight, Limit.LEAST_WEIGHT / 4, Limit.NONE);
  }

  long told() {
    return told;
  }

  /** The path may have narrowed. Until the sequencer says, there is about a packet for each. */
  void doubt() {
    told = Math.min(told, Payload.MAX_BYTES + (long) members * Promised.LEAST_DATAGRAM_BYTES);
  }

  /** Whether all the view's uplinks are known to be wide (A10). */
  void setSlack(boolean on) {
    hasSlack = on;
  }

  /**
   * An entry of that weight has been delivered. Where uplinks are wide, a low limit is a moment's
   * backlog, in which the busiest sender must not lose the share that it has earned (O21).
   */
  void onEntry(int weight, boolean isOwn) {
    recent += weight;
    own += isOwn ? weight : 0;
    double remembered = hasSlack ? EARNED_ROOM : Math.min(2 * told, EARNED_ROOM);
    if (recent > remembered) {
      own *= remembered / recent;
      recent = remembered;
    }
  }

  void onNumbered(Priority priority, int weight, long delayUs) {
    latest.put(priority, new Sample(weight, delayUs, agenda.nowUs()));
    ceiling += delayUs <= onTimeUs ? weight : weight / 2;
  }

  /**
   * A message of normal priority took that long to be numbered, among so much of this sender's. If
   * that is half of what the most patient may wait, the window falls in proportion, as the limit
   * does. A share that the way up cannot carry would otherwise be sealed in bursts, far apart.
   */
  void onQueued(int flight, long delayUs) {
    double bearableUs = onTimeUs * Math.sqrt(MOST_PATIENCE);
    if (delayUs > bearableUs) {
      overshoot((long) (flight * bearableUs / delayUs));
    }
  }

  /**
   * A view has ended that numbered so much of this sender's, and left the rest to be {@code
   * unknown} although it had waited since that time. Clients send those again, and the limit is not
   * measured while views follow each other quickly. So this counts as a loss does in TCP: the
   * window falls to half of what got through, and grows by what is numbered, or half if late.
   */
  void onViewEnded(long numbered, int unnumbered, long waitingSinceUs) {
    if (unnumbered > Math.max(numbered / 4, hasOvershot() ? 0 : Limit.LEAST_WEIGHT)
        && agenda.nowUs() - waitingSinceUs > onTimeUs) {
      overshoot(numbered / 2);
    }
  }

  /** Whether this member's links show that its way up has room. */
  void setWayUpClear(boolean on) {
    isWayUpClear = on;
  }

  /**
   * A crash or a cut makes messages late too, and a smaller window would only prolong the backlog
   * that it leaves. So lateness counts only where a link has shown that it is full.
   */
  private void overshoot(long carried) {
    if (!isWayUpClear) {
      ceiling = Math.max(LEAST_CEILING, carried);
      overshotUs = agenda.nowUs();
    }
  }

  private boolean hasOvershot() {
    return agenda.nowUs() - overshotUs < Promised.HEAL_US;
  }

  /**
   * Whether the last message was numbered late, or one has been waiting too long since that time.
   */
  boolean isLate(Priority priority, long waitingSinceUs) {
    return Math.max(sampleOf(priority).delayUs, agenda.nowUs() - waitingSinceUs) > onTimeUs;
  }

  /**
   * Whether that send may be sealed now.
   *
   * @param waitingSinceUs when the oldest unnumbered message of its priority was sealed
   * @param ahead the weight of this sender's messages that will be numbered before it
   */
  boolean admits(Send send, long waitingSinceUs, int ahead) {
    double window = windowFor(send);
    if (send.holdMs() < Promised.FADE_US / MS && !isLate(send.priority(), waitingSinceUs)) {
      // It cannot wait for a share to be earned, and nothing shows that the group is full.
      window = Math.max(window, told * EARNED_PART);
    }
    if (ahead == 0) {
      return agenda.due(pausedUntilUs(send.priority(), window));
    }
    // The sequencer cannot see a way up that is slow or has stalled.
    long waitedUs = agenda.nowUs() - waitingSinceUs;
    // A deep tree is always slow, so a send that has the time goes by what the last one took.
    long usualUs = patienceOf(send) > 1 ? sampleOf(send.priority()).delayUs : 0;
    boolean slowing = waitedUs > onTimeUs + usualUs;
    window = told == Limit.NONE && slowing ? Limit.LEAST_WEIGHT : window;
    return ahead < window && waitedUs <= 2 * onTimeUs * Math.sqrt(patienceOf(send));
  }

  /** This sender's part of the memory in which entries wait for their numbers. */
  int room() {
    return Math.max(LEAST_ROOM, EQUAL_ROOM / members) + (int) (EARNED_ROOM * use());
  }

  private double use() {
    return own / Math.max(1, recent);
  }

  private long pausedUntilUs(Priority priority, double window) {
    Sample last = sampleOf(priority);
    return last.atUs
        + Math.clamp((long) (last.delayUs * (last.weight / window - 1)), 0, Promised.SPLIT_US);
  }

  /**
   * Whether that send would not go out in time, behind so much that is held already. As in CoDel, a
   * burst is no overload, so sends must have been held since some time ago. And the overload may
   * soon be over, so no wait is foretold beyond the life of a sample.
   */
  boolean foretellsExpiry(Send send, int held, long heldSinceUs) {
    Sample last = sampleOf(send.priority());
    double waitUs =
        Math.min(
            last.delayUs * (held / windowFor(send)), last.atUs + Promised.HEAL_US - agenda.nowUs());
    return agenda.nowUs() - heldSinceUs > onTimeUs && waitUs / MS > send.holdMs();
  }

  private double windowFor(Send send) {
    double share = EQUAL_PART / members + EARNED_PART * use();
    double window = told * share * patienceOf(send);
    window = isUntriedBulk(send) ? Math.min(window, Log.BATCH_WEIGHT) : window;
    window = hasOvershot() ? Math.min(window, ceiling) : window;
    return send.priority() == Priority.URGENT ? Math.max(window, Limit.LEAST_WEIGHT) : window;
  }

  /**
   * Until a path has been found wanting, each group's senders are told all of it. Bulk takes no
   * such benefit of the doubt: in several groups at once it would queue ahead of their keys.
   */
  private boolean isUntriedBulk(Send send) {
    return send.priority() == Priority.BULK
        && told != Limit.NONE
        && sampleOf(Priority.BULK).weight == 0;
  }

  /** Under overload it is the perishable sends that give way, whoever sends them. */
  private static double patienceOf(Send send) {
    double splits = (double) send.holdMs() * MS / Promised.SPLIT_US;
    return switch (send.priority()) {
      case URGENT -> MOST_PATIENCE;
      case NORMAL -> Math.clamp(splits * splits, 1, MOST_PATIENCE);
      case BULK -> 1;
    };
  }

  private Sample sampleOf(Priority priority) {
    Sample sample = latest.getOrDefault(priority, NONE);
    return agenda.nowUs() - sample.atUs < Promised.HEAL_US ? sample : NONE;
  }
}
