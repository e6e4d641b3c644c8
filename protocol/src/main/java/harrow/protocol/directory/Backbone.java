package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.link.Link;
import harrow.protocol.station.Station;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A spanning tree of all nodes that can reach each other, over the few peers that each was given
 * (D2). Its root is whoever drew the lowest number at start-up, and proves that it lives by a
 * pulse. A node takes a parent only for a better root or a newer pulse, so there are no loops.
 */
final class Backbone {
  private static final long PULSE_US = 1500 * MS;
  private static final long STALE_US = 2800 * MS;
  private static final long DEAD_US = 4500 * MS;
  private static final long ANNOUNCE_GAP_US = 200 * MS;
  private static final long GOSSIP_US = 3 * SECOND;
  private static final int GOSSIPS_NEEDED = 32;
  private static final int DEAD_ROOTS_REMEMBERED = 32;

  private final Station station;
  private final Neighbours neighbours;
  private final Census census = new Census();
  private final IntConsumer counted;
  private final long me;
  private final Set<Link> children = new LinkedHashSet<>();
  private final LinkedHashMap<Long, Long> lastPulseOfDead = new LinkedHashMap<>();
  private @Nullable Link parent;
  private long root;
  private long pulse;
  private long myPulse;
  private long pulsedUs;
  private boolean mustAnnounce;
  private boolean solicited;
  private boolean moved;
  private long announcedUs = LONG_AGO;
  private long gossipUs = LONG_AGO;
  private long calmGossipUs = GOSSIP_US;

  Backbone(Station station, Neighbours neighbours, IntConsumer counted) {
    this.counted = counted;
    this.station = station;
    this.neighbours = neighbours;
    me = station.entropy.nextLong();
    root = me;
    pulsedUs = station.nowUs();
  }

  void onBeacon(Link from, Beacon beacon) {
    neighbours.heardFrom(from);
    if (beacon.toParent()) {
      children.add(from);
    } else {
      children.remove(from);
    }
    if (beacon.toParent() && beacon.root() == root) {
      census.count(from, beacon.nodes());
    } else {
      census.forget(from);
    }
    boolean newer = beacon.root() == root && beacon.pulse() > pulse && root != me;
    if (newer && from == parent) {
      takePulse(beacon.pulse(), beacon.nodes());
      if (census.hasNews()) {
        tell(from);
      }
    } else if (beacon.root() < root
        ? beacon.pulse() > lastPulseOfDead.getOrDefault(beacon.root(), -1L)
        : newer && isStale()) {
      adopt(from, beacon);
    } else if (beacon.root() > root
        || (beacon.root() == root && beacon.pulse() < pulse && !beacon.toParent())) {
      tell(from);
    }
  }

  private void adopt(Link from, Beacon beacon) {
    Link former = parent;
    parent = from;
    moved = true;
    if (beacon.root() != root) {
      mustAnnounce = true;
      census.restart();
    }
    root = beacon.root();
    children.remove(from);
    takePulse(beacon.pulse(), beacon.nodes());
    tell(from);
    if (former != null && former != from && !former.isDown()) {
      tell(former);
    }
  }

  private void takePulse(long newPulse, int nodes) {
    int all = census.pulse(nodes);
    counted.accept(all);
    // The more nodes gossip, the less each needs to for a heal to be noticed as soon.
    calmGossipUs = GOSSIP_US * Math.clamp(all / GOSSIPS_NEEDED, 1, 3);
    pulse = newPulse;
    pulsedUs = station.nowUs();
    solicited = false;
    children.forEach(this::tell);
  }

  private boolean isStale() {
    return station.nowUs() - pulsedUs >= STALE_US;
  }

  void onReset(Link link) {
    children.remove(link);
    census.forget(link);
    if (link == parent) {
      // Anyone with a newer pulse will do, the same peer included.
      parent = null;
      pulsedUs = Math.min(pulsedUs, station.nowUs() - STALE_US);
    }
  }

  void onAnswer(Link link) {
    if (neighbours.contains(link)) {
      tell(link);
    }
  }

  /** Returns whether the way to the root has changed since the last poll. */
  boolean poll() {
    if (root == me) {
      if (station.agenda.due(pulsedUs + PULSE_US)) {
        takePulse(++myPulse, census.subtree());
      }
    } else if (station.agenda.due(pulsedUs + DEAD_US)) {
      buryRoot();
    } else if (!solicited && station.agenda.due(pulsedUs + STALE_US)) {
      solicited = true;
      mustAnnounce = true;
    }
    if (mustAnnounce && station.agenda.due(announcedUs + ANNOUNCE_GAP_US)) {
      mustAnnounce = false;
      announcedUs = station.nowUs();
      // Far neighbours hear in their turn: a root is lost just when the uplinks have most to do.
      neighbours.forEachNear(this::tell);
    }
    boolean unsettled = root == me || solicited || station.nowUs() - announcedUs < GOSSIP_US;
    if (station.agenda.due(gossipUs + (unsettled ? GOSSIP_US / 4 : calmGossipUs))) {
      gossipUs = station.nowUs();
      neighbours.tryNext(this::tell);
    }
    boolean changed = moved;
    moved = false;
    return changed;
  }

  private void buryRoot() {
    lastPulseOfDead.put(root, pulse);
    if (lastPulseOfDead.size() > DEAD_ROOTS_REMEMBERED) {
      lastPulseOfDead.pollFirstEntry();
    }
    root = me;
    parent = null;
    moved = true;
    mustAnnounce = true;
    census.restart();
    takePulse(++myPulse, census.subtree());
  }

  private void tell(Link link) {
    boolean up = link == parent;
    new Beacon(root, pulse, up, up ? census.report() : census.total()).sendTo(link);
  }

  @Nullable Link parent() {
    return parent;
  }
}
