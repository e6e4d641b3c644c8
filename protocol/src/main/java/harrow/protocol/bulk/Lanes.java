package harrow.protocol.bulk;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.congestion.Budget;
import harrow.protocol.frame.StoreFrame;
import harrow.protocol.link.Background;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Queues the exchange's pieces, and sends them as their links have room (X5). */
final class Lanes {
  /** The uplink's budget refills without any packet arriving, so a waiting piece needs a timer. */
  private static final long RETRY_US = 10 * MS;

  /** On a quick link an offer has its receipt before its first repeat. */
  private static final long QUICK_ROUND_TRIP_US = Bulk.FIRST_REPEAT_US * 3 / 5;

  /** It also carries 1 Mbit/s, so that a needless reply is over in a second or two. */
  private static final int QUICK_RATE = 125_000;

  /** Pieces beyond either bound are dropped, and the exchange asks for them again. */
  private static final int MAX_LINK_PIECES = 1 << 10;

  private static final int MAX_NODE_PIECES = 8 << 10;

  /** Polls can come faster than they leave, and must leave room for a whole reply. */
  private static final int RESERVED_PIECES = MAX_LINK_PIECES / 4;

  /** One neighbour in one group. */
  final class Lane {
    final Neighbour neighbour;
    private final String group;
    private final Link link;
    private final TopicQueue queue = new TopicQueue();

    /** Whether it came by a detour of its own, and so stays without being in the tree. */
    boolean guest;

    /** Whether either end has asked for it, so that the other must be told when it ends. */
    boolean wasDetour;

    private Lane(String group, Link link) {
      this.group = group;
      this.link = link;
      neighbour = neighbour(link.name(), wayOf(link));
    }

    /** See {@link harrow.protocol.api.Bulk#send}. */
    void send(int topic, List<byte[]> pieces) {
      int before = queue.size();
      int room = roomFor(link);
      if (!Piece.standsAlone(topic)) {
        room += queue.sizeOf(topic);
        queue.trim(topic, 0);
        queue.addLast(topic, pieces.subList(0, Math.clamp(room, 1, pieces.size())));
      } else if (Piece.isPressing(topic)) {
        // Askers repeat themselves. If more come than leave, only the newest would be in time.
        int most = queue.sizeOf(topic) + room - RESERVED_PIECES;
        queue.addFirst(topic, pieces);
        queue.trim(topic, Math.max(1, most));
      } else if (room > (Piece.isOfReceipts(topic) ? RESERVED_PIECES : 0)) {
        queue.addLast(topic, pieces);
      }
      count(queue.size() - before);
      busy.add(this);
      station.agenda.soon();
    }

    void withdraw(int topic) {
      count(-queue.sizeOf(topic));
      queue.trim(topic, 0);
    }

    void close() {
      busy.remove(this);
      count(-queue.size());
      queue.clear();
      if (users.merge(link, -1, Integer::sum) == 0) {
        users.remove(link);
        paces.remove(link);
      }
    }

    private void count(int pieces) {
      queued += pieces;
      if (queuedByLink.merge(link, pieces, Integer::sum) == 0) {
        queuedByLink.remove(link);
      }
    }
  }

  private final Station station;
  private final Links links;
  private final Set<Lane> busy = new LinkedHashSet<>();
  private final Map<Link, Integer> users = new HashMap<>();
  private final Map<Link, Scavenger> paces = new HashMap<>();
  private final Map<Link, Integer> queuedByLink = new HashMap<>();
  private int queued;
  private long lastId;
  private int turn;

  Lanes(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  Lane open(String group, Link link) {
    users.merge(link, 1, Integer::sum);
    return new Lane(group, link);
  }

  /** Closes those of the lanes, and takes them out. */
  static void closeIf(Map<Link, Lane> some, Predicate<Link> which) {
    List<Lane> closed = some.values().stream().filter(lane -> which.test(lane.link)).toList();
    closed.forEach(Lane::close);
    some.values().removeAll(closed);
  }

  Neighbour neighbour(String name, Neighbour.Way way) {
    return new Neighbour(++lastId, name, way);
  }

  boolean isAnyBusy(Map<Link, Lane> some) {
    return !busy.isEmpty() && some.values().stream().anyMatch(busy::contains);
  }

  /** Sends what there is room for, but nothing of the groups that must wait. */
  void fill(Predicate<String> mustWait) {
    if (busy.isEmpty()) {
      return;
    }
    List<Lane> senders = new ArrayList<>(busy);
    senders.removeIf(lane -> mustWait.test(lane.group));
    Collections.rotate(senders, senders.isEmpty() ? 0 : turn);
    while (!senders.isEmpty()) {
      senders.removeIf(lane -> !sendOne(lane));
    }
  }

  private int roomFor(Link link) {
    return Math.min(MAX_LINK_PIECES - queuedByLink.getOrDefault(link, 0), MAX_NODE_PIECES - queued);
  }

  private boolean sendOne(Lane lane) {
    Link link = lane.link;
    if (lane.queue.size() == 0) {
      busy.remove(lane);
      return false;
    }
    if (!hasRoom(link)) {
      var _ = station.agenda.due(station.nowUs() + RETRY_US);
      return false;
    }
    byte[] piece = lane.queue.take();
    lane.count(-1);
    new StoreFrame(lane.group, piece).sendTo(link);
    link.onSent(Background.STORE, piece.length);
    if (link.isFar()) {
      paces
          .computeIfAbsent(link, _ -> new Scavenger(rateTo(link)))
          .spend(station.nowUs(), piece.length, 3 * RETRY_US, link.minRttUs(), link.queueUs());
    }
    turn = station.pick(Integer.MAX_VALUE);
    return true;
  }

  private boolean hasRoom(Link link) {
    return (!(link.isFar() && paces.get(link) instanceof Scavenger pace)
            || pace.allows(station.nowUs()))
        && link.hasRoomFor(Background.STORE);
  }

  private Neighbour.Way wayOf(Link link) {
    if (!link.isFar()) {
      return Neighbour.Way.NEAR;
    }
    return link.minRttUs() <= QUICK_ROUND_TRIP_US && rateTo(link) >= QUICK_RATE
        ? Neighbour.Way.QUICK
        : Neighbour.Way.SLOW;
  }

  /** The bytes a second that both uplinks are known to carry. */
  private double rateTo(Link link) {
    Budget own = links.budget();
    return Math.min(Math.max(own.controller.capacity(), own.knownRate()), link.peerRate());
  }
}
