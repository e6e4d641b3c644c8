package harrow.protocol.link;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.congestion.Budget;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says when {@link Background} traffic may go on one link (L21). It takes what messages leave. A
 * kind that has found nothing left for a while gets its share of the uplink all the same, so that
 * whatever waits on a live link advances.
 */
final class BackgroundGate {
  /** A burst of messages that is over within this time has the link to itself. */
  private static final long PATIENCE_US = Promised.FADE_US;

  /** A frame has about a kilobyte, so it takes a sixteenth of a link that messages fill. */
  private static final int MESSAGE_BYTES_IN_TURN = 15 << 10;

  /** One kind's state on this link. */
  private static final class Waiter {
    long refusedSinceUs = NEVER;

    /** Whether the last leave to send was given from the least share. */
    boolean drawsOnShare;

    /** Where its last frame from the share ends, among all that the message lane has taken. */
    long endBytes;
  }

  private final Link link;
  private final FlowControl flow;
  private final Agenda agenda;
  private final Uplink uplink;
  private final Station station;
  private final Map<Background, Waiter> waiters = new EnumMap<>(Background.class);

  BackgroundGate(Link link, FlowControl flow, Links links) {
    this.link = link;
    this.flow = flow;
    agenda = links.station.agenda;
    uplink = links.uplink;
    station = links.station;
  }

  boolean hasRoomFor(Background kind, @Nullable String group) {
    if (link.isDown()) {
      return false;
    }
    if (hasSpare(kind, group)) {
      waiters.remove(kind);
      return true;
    }
    Waiter waiter = waiters.computeIfAbsent(kind, _ -> new Waiter());
    waiter.refusedSinceUs = Math.min(waiter.refusedSinceUs, agenda.nowUs());
    waiter.drawsOnShare =
        agenda.due(waiter.refusedSinceUs + PATIENCE_US)
            && flow.takesMessages(group)
            && (link.isFar() ? mayDrawOnUplink(kind, waiter, group) : hasTurn(waiter));
    return waiter.drawsOnShare;
  }

  void onSent(Background kind, int bytes) {
    if (waiters.get(kind) instanceof Waiter waiter && waiter.drawsOnShare) {
      waiter.drawsOnShare = false;
      waiter.endBytes = link.stream().messagesOut.addedBytes();
      if (link.isFar()) {
        uplink.leastShare(kind).spend(agenda.nowUs(), bytes + Budget.HEADER_BYTES);
      }
    }
  }

  private boolean hasSpare(Background kind, @Nullable String group) {
    return flow.room(group, false) > 0
        && switch (kind) {
          case CREDENTIALS -> true;
          case SENDS -> false;
          case REGISTER -> !flow.isClaimed() && (!link.isFar() || uplink.budget.hasSpare());
          case STORE -> !flow.isClaimed() && !(link.isFar() && uplink.budget.isFull());
        };
  }

  private boolean mayDrawOnUplink(Background kind, Waiter waiter, @Nullable String group) {
    return (kind == Background.CREDENTIALS || !mayDelayAKey(kind))
        && agenda.due(uplink.leastShare(kind).paidUpUs())
        && (flow.roomOnLink(group, false) > 0 || hasTurn(waiter));
  }

  /** A merge and a flush must have a thin uplink to themselves (O14). */
  private boolean mayDelayAKey(Background kind) {
    if (agenda.nowUs() - link.inTouchSinceUs() < Promised.HEAL_US) {
      if (kind == Background.STORE) {
        // The exchange awaits the view, so this link's merge is over. Its contact may be brief.
        return station.flushPause.isOn(agenda.nowUs());
      }
      // A merge begins with the link's return, some seconds before any call for a key.
      station.mergePause.renew(agenda.nowUs());
    }
    return station.mergePause.isOn(agenda.nowUs()) || station.flushPause.isOn(agenda.nowUs());
  }

  /**
   * A frame goes beyond the link's own room once the last has arrived, or messages have had their
   * part since. More could keep them off a link that is slower than the share.
   */
  private boolean hasTurn(Waiter waiter) {
    Outbound lane = link.stream().messagesOut;
    // A link that has been reset counts afresh.
    return lane.addedBytes() < waiter.endBytes
        || lane.addedBytes() >= waiter.endBytes + MESSAGE_BYTES_IN_TURN
        || lane.addedBytes() - lane.unfinishedBytes() >= waiter.endBytes;
  }
}
