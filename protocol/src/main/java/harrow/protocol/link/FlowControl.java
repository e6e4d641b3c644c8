package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Payload;
import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import org.jspecify.annotations.Nullable;

/**
 * How much a group may queue on a link (L12, L17, O14, V15). {@link Link} says what each question
 * means. The group is null for what the node sends on its own account.
 */
final class FlowControl {
  /** What may be queued beyond the window, so that a link that opens has something to send. */
  private static final int STOCK_BYTES = 2 << 10;

  /** More than the others leave queued: the stock, and a batch that ends in a long piece. */
  private static final int URGENT_BYTES = 5 * STOCK_BYTES;

  /** Who still waits renews a claim at every poll, and even a busy node polls as often as this. */
  private static final long CLAIM_US = Promised.FADE_US / 5;

  /** A second of the thinnest uplink. A measured rate would not do: a peer can inflate it. */
  private static final long FAR_CONTROL_BYTES = Promised.LEAST_UPLINK_RATE;

  private final Link link;
  private final Agenda agenda;
  private final Uplink uplink;
  private final Path path;
  private final Sender sender;

  private long overrunUs = LONG_AGO;
  private long claimedUs = LONG_AGO;

  /** Whether other messages have been queued since the last that had a deadline. */
  private boolean hurriedsTurn;

  FlowControl(Link link, Agenda agenda, Uplink uplink, Path path, Sender sender) {
    this.link = link;
    this.agenda = agenda;
    this.uplink = uplink;
    this.path = path;
    this.sender = sender;
  }

  void onMessagesQueued() {
    hurriedsTurn = true;
  }

  int room(@Nullable String group, boolean hurried) {
    long room = roomOnLink(group, hurried);
    return (int) Math.max(0, link.isFar() ? Math.min(room, uplink.budget.room()) : room);
  }

  /** The same, whatever the other links leave of the uplink. */
  long roomOnLink(@Nullable String group, boolean hurried) {
    Stream stream = link.stream();
    if (stream.fillsPeersHold() || deferredBytes(group) > 0) {
      return 0;
    }
    // L20: little waits for a starved peer, so that what its next view needs can go first.
    long room =
        (hurried ? path.window.bytes() : path.messageWindow())
            + STOCK_BYTES
            - stream.messagesOut.inFlightBytes()
            - stream.queuedBytes();
    room = Math.min(room, sender.pacedRoom(stream, hurried));
    if (hurried && hurriedsTurn && !stream.isFlooded()) {
      // Other groups would take the room as it comes. One batch follows each of theirs.
      room = Math.max(room, 1);
    }
    return room;
  }

  /** Whether a frame may go beyond that room at all. */
  boolean takesMessages(@Nullable String group) {
    return !isFlooded(group) && deferredBytes(group) == 0;
  }

  void hurry() {
    hurriedsTurn = false;
    link.stream().hurry();
  }

  boolean hasRoomForUrgent(@Nullable String group, boolean hurried) {
    return takesMessages(group)
        && (room(group, hurried) > 0 || link.stream().messagesOut.queuedBytes() < URGENT_BYTES);
  }

  void claimRoom(@Nullable String group) {
    if (room(group, false) == 0 && deferredBytes(group) == 0) {
      claimedUs = agenda.nowUs();
      if (link.isFar() && uplink.budget.room() <= 0) {
        uplink.claimedUs = claimedUs;
      }
    }
  }

  boolean isClaimed() {
    long lastUs = link.isFar() ? Math.max(claimedUs, uplink.claimedUs) : claimedUs;
    return agenda.nowUs() - lastUs < CLAIM_US;
  }

  boolean isFlooded(@Nullable String group) {
    Stream stream = link.stream();
    // Outside any group's turn it is not known whose frame would follow.
    long deferred = group == null ? stream.deferred.bytes() : deferredBytes(group);
    return stream.isFlooded()
        || deferred > FAR_CONTROL_BYTES
        || (link.isFar() && stream.controlOut.queuedBytes() > FAR_CONTROL_BYTES);
  }

  boolean isCongested() {
    return link.isFar()
        && (!path.window.isCalm(agenda.nowUs()) || uplink.budget.controller.isLimited());
  }

  boolean isOverrun() {
    Stream stream = link.stream();
    // A busy peer reads late and delays its answer by our cycle, and we read that late too (L14).
    long restsUs = path.peerLevel().cycleUs() + 2 * agenda.level().cycleUs();
    long roundTripUs = Math.min(link.longRttUs(), link.minRttUs() + PathEstimator.JITTER_US);
    long dueUs = roundTripUs + Watch.ACK_DELAY_US + restsUs;
    boolean overrun =
        stream.messagesOut.inFlightBytes() > Payload.MAX_BYTES
            && stream.messagesOut.oldestOpen() instanceof Outbound.Sent oldest
            && agenda.nowUs() - oldest.sentUs > dueUs;
    overrunUs = overrun ? agenda.nowUs() : overrunUs;
    return overrun;
  }

  boolean wasLatelyOverrun() {
    return agenda.nowUs() - overrunUs < Promised.SPLIT_US;
  }

  boolean isBacklogged(@Nullable String group) {
    double rate = Math.min(uplink.budget.knownRate(), path.peerRate());
    return isFlooded(group)
        || (link.isFar() && link.stream().messagesOut.queuedBytes() > 2 * URGENT_BYTES + rate);
  }

  private long deferredBytes(@Nullable String group) {
    return link.stream().deferred.bytesOf(group);
  }
}
