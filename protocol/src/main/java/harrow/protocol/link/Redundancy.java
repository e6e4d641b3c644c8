package harrow.protocol.link;

import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.path.PathEstimator;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import org.jspecify.annotations.Nullable;

/**
 * Says which chunks a link sends again before any loss is known, and when (L4): as second copies,
 * which ride in the next packet, or as {@link Repeats}, which have times of their own.
 */
final class Redundancy {
  /** A repair would take longer even on a short way, and a busy link never pauses for so long. */
  private static final long PRESSED_COPY_US = 4 * TICK_US;

  private final Agenda agenda;
  private final Uplink uplink;
  private final Path path;

  Redundancy(Agenda agenda, Uplink uplink, Path path) {
    this.agenda = agenda;
    this.uplink = uplink;
    this.path = path;
  }

  /** That chunk of the lane has just left, as a new one or as a repair. */
  void onSent(Stream stream, Outbound lane, Outbound.Sent sent) {
    if (deservesRepeats(stream, sent)) {
      // The lane is in order, so whatever is lost ahead of it holds it up too.
      lane.forEachOpen(open -> stream.repeats.add(open, agenda.nowUs()));
    } else if (isShortAndUrgent(stream, sent) && hasSlowReceipts()) {
      long dueUs = agenda.nowUs() + path.estimator().longRttUs() + 2 * PathEstimator.JITTER_US;
      lane.forEachOpen(open -> stream.repeats.addOnce(open, dueUs));
    } else if (deservesCopy(sent)) {
      if (sent.urgency.takesMessageLane()) {
        stream.copies.addLast(sent);
      } else {
        stream.copies.addFirst(sent);
      }
    }
  }

  /**
   * Whether copies should have a packet of their own, the last having left at that time. The spare
   * room of one that is going anyway is free, so messages wait longer for that while time is dear.
   */
  boolean needsPacket(Stream stream, long lastPacketUs) {
    return firstCopy(stream) instanceof Outbound.Sent copy
        && agenda.due(lastPacketUs + (isPatient(copy) ? PRESSED_COPY_US : TICK_US));
  }

  /**
   * Whether copies ride in an acknowledgement or a beat. Those go whatever the budget says, so only
   * the copies do that they would otherwise put off for ever, and only on an uplink with no limit.
   */
  boolean joinsBarePacket(Stream stream) {
    return !stream.copies.isEmpty()
        && isPatient(stream.copies.element())
        && !uplink.budget.controller.isLimited()
        && firstCopy(stream) != null;
  }

  private boolean isPatient(Outbound.Sent copy) {
    return copy.urgency.takesMessageLane() && agenda.isTimeDear();
  }

  /** Takes a copy for the packet that is being made, if one fits. None leaves with its original. */
  Outbound.@Nullable Sent takeCopy(Stream stream, int roomBytes) {
    return firstCopy(stream) instanceof Outbound.Sent copy
            && copy.sentUs < agenda.nowUs()
            && copy.chunk.length() <= roomBytes
        ? stream.copies.remove()
        : null;
  }

  /** If the budget allows it. It drops those that have arrived, or that a repair would beat. */
  private Outbound.@Nullable Sent firstCopy(Stream stream) {
    long staleUs = agenda.nowUs() - path.estimator().smoothedRttUs();
    while (!stream.copies.isEmpty()
        && (!stream.copies.element().isOpen() || stream.copies.element().sentUs < staleUs)) {
      stream.copies.remove();
    }
    if (!stream.copies.isEmpty() && !isAffordable(stream.copies.element())) {
      agenda.wakeAt(agenda.nowUs() + uplink.budget.backlogUs());
      return null;
    }
    return stream.copies.peek();
  }

  /** Until the uplink has shown a limit, a short control frame is always worth its copy. */
  private boolean isAffordable(Outbound.Sent sent) {
    return uplink.budget.hasSpare()
        || (!sent.urgency.takesMessageLane()
            && sent.chunk.length() < Chunk.MAX_BYTES
            && !uplink.budget.controller.isLimited());
  }

  /** Unless this uplink is narrow too, when a repeat would mostly chase a frame that is queued. */
  boolean hasSlowReceipts() {
    return path.gapUs() > Promised.FADE_US / 4 && !uplink.budget.isNarrow();
  }

  private static boolean isShortAndUrgent(Stream stream, Outbound.Sent sent) {
    return sent.urgency == Urgency.URGENT
        && stream.controlOut.inFlightBytes() + stream.controlOut.queuedBytes() <= Repeats.MAX_BYTES;
  }

  private boolean deservesRepeats(Stream stream, Outbound.Sent sent) {
    return isShortAndUrgent(stream, sent)
        && path.estimator().minRttUs() > Repeats.LONG_RTT_US
        && uplink.isLossy(agenda.nowUs());
  }

  /** L4: a second copy costs less than the round trip that it saves, if the budget has room. */
  private boolean deservesCopy(Outbound.Sent sent) {
    if (!path.isFar()
        || sent.urgency == Urgency.ROUTINE
        || sent.urgency == Urgency.BULK
        || !uplink.isLossy(agenda.nowUs())) {
      return false;
    }
    if (agenda.level().max(path.peerLevel()).isStarved()) {
      return false;
    }
    boolean uncongested = path.gapUs() <= Watch.ACK_DELAY_US && path.window.isCalm(agenda.nowUs());
    return uncongested
        && (!sent.urgency.takesMessageLane() || (uplink.budget.hasSpare() && peerHasSpare()));
  }

  /** Our own budget speaks for the peer's site too, unless that is the thinner. */
  private boolean peerHasSpare() {
    return 2 * path.peerShownRate() >= uplink.budget.knownRate()
        || path.slowStart.hasSpare(agenda.nowUs());
  }
}
