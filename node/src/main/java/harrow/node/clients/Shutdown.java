package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Protocol;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes a node through a polite stop. It is over only when every group has said {@code left} and
 * every request has had its answer, and each wait on the way has a deadline, whatever the disk and
 * the other members do.
 */
final class Shutdown {
  /** Wills may take this long before the leaves begin: two round trips by satellite. */
  private static final long WILLS_US = 1_500 * MS;

  /**
   * What the disk has not answered by then is given up. No process can end before a sync that it
   * has begun, so this leaves time for one more.
   */
  private static final long DISK_US = 2_500 * MS;

  /** Of the 5 s in which a node must be gone, the rest is for its clients and its own end. */
  private static final long LEAVES_US = 4_500 * MS;

  /** That end takes longer with each group: about this much on a quarter of a core. */
  private static final long GROUP_END_US = 500;

  private enum Phase {
    RUNNING,
    FIRING_WILLS,
    LEAVING,
    OVER
  }

  private final Protocol protocol;
  private final Collection<Seat> seats;
  private final List<Session> sessions;
  private @Nullable StoreDesk store;
  private Phase phase = Phase.RUNNING;
  private long beganUs;

  /** It follows the changes of both collections. */
  Shutdown(Protocol protocol, Collection<Seat> seats, List<Session> sessions) {
    this.protocol = protocol;
    this.seats = seats;
    this.sessions = sessions;
  }

  void begin(long nowUs, @Nullable StoreDesk desk) {
    if (phase == Phase.RUNNING) {
      phase = Phase.FIRING_WILLS;
      beganUs = nowUs;
      store = desk;
      if (desk != null) {
        desk.stop(nowUs);
      }
    }
  }

  /** Goes on if it can, and returns when it must. */
  long advance(long nowUs) {
    return switch (phase) {
      case RUNNING, OVER -> NEVER;
      case FIRING_WILLS -> leaveOnceSettled(nowUs);
      case LEAVING -> endOnceAnswered(nowUs);
    };
  }

  private long leaveOnceSettled(long nowUs) {
    if (store != null && !store.isSettled() && nowUs < beganUs + WILLS_US) {
      return beganUs + WILLS_US;
    }
    phase = Phase.LEAVING;
    seats.forEach(seat -> seat.vacate(nowUs, "shutdown"));
    protocol.endLeavesBy(beganUs + LEAVES_US - GROUP_END_US * seats.size());
    return nowUs;
  }

  private long endOnceAnswered(long nowUs) {
    if (!seats.stream().allMatch(Seat::isIdle)) {
      return NEVER;
    }
    if (nowUs < beganUs + DISK_US && sessions.stream().anyMatch(Session::isOwedAnAnswer)) {
      return beganUs + DISK_US;
    }
    phase = Phase.OVER;
    if (store instanceof StoreDesk desk) {
      List.copyOf(desk.groups())
          .forEach(group -> Objects.requireNonNull(desk.find(group)).giveUp());
    }
    sessions.forEach(Session::giveUpOnDisk);
    return NEVER;
  }

  boolean hasBegun() {
    return phase != Phase.RUNNING;
  }

  boolean isOver() {
    return phase == Phase.OVER;
  }
}
