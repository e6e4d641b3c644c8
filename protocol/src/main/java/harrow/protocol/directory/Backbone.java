package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.link.Link;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Station;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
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
  private static final int DEAD_ROOTS_REMEMBERED = 32;

  /** Far longer than a dead root's pulses go on being passed around. */
  private static final long MOURNING_US = 60 * SECOND;

  /** The last pulse that was heard of a root that then fell silent. It may have been a lie. */
  private record Grave(long pulse, long dugUs) {}

  private final Station station;
  private final Neighbours neighbours;
  private final Reserves reserves;
  private final long me;
  private final Set<Link> children = new LinkedHashSet<>();
  private final LinkedHashMap<Long, Grave> graves = new LinkedHashMap<>();

  /** V15: a false root may pulse as fast as it likes. Children then hear only the latest. */
  private final TokenBucket relays = new TokenBucket(16, 2);

  private boolean mustRelay;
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

  Backbone(Station station, Neighbours neighbours, Reserves reserves) {
    this.station = station;
    this.neighbours = neighbours;
    this.reserves = reserves;
    long drawn = station.entropy.nextLong();
    // D11: a relay cannot read claims, so it is the root only of other relays.
    me = station.isRelay ? Long.MAX_VALUE - (drawn >>> Integer.SIZE) : drawn;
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
    boolean newer = beacon.root() == root && beacon.pulse() > pulse && root != me;
    if (newer && from == parent) {
      takePulse(beacon.pulse());
    } else if (beacon.root() < root ? !isBuried(beacon) : newer && isStale()) {
      adopt(from, beacon);
    } else if (beacon.root() > root
        || (beacon.root() == root && beacon.pulse() < pulse && !beacon.toParent())) {
      tell(from);
    }
  }

  private boolean isBuried(Beacon beacon) {
    return graves.get(beacon.root()) instanceof Grave grave
        && (beacon.pulse() == grave.pulse
            || (beacon.pulse() < grave.pulse && station.nowUs() - grave.dugUs < MOURNING_US));
  }

  private void adopt(Link from, Beacon beacon) {
    Link former = parent;
    parent = from;
    moved = true;
    if (beacon.root() != root) {
      mustAnnounce = true;
    }
    root = beacon.root();
    children.remove(from);
    takePulse(beacon.pulse());
    tell(from);
    if (former != null && former != from && !former.isDown()) {
      tell(former);
    }
  }

  private void takePulse(long newPulse) {
    pulse = newPulse;
    pulsedUs = station.nowUs();
    solicited = false;
    mustRelay = true;
    relayPulse();
  }

  private void relayPulse() {
    if (mustRelay && relays.take(station.nowUs())) {
      mustRelay = false;
      children.forEach(this::tell);
    } else if (mustRelay) {
      station.agenda.wakeAt(station.nowUs() + ANNOUNCE_GAP_US);
    }
  }

  private boolean isStale() {
    return station.nowUs() - pulsedUs >= STALE_US;
  }

  void onReset(Link link) {
    children.remove(link);
    if (link == parent) {
      // Anyone with a newer pulse will do, the same peer included.
      parent = null;
      pulsedUs = Math.min(pulsedUs, station.nowUs() - STALE_US);
    }
  }

  void onAnswer(Link link) {
    if (neighbours.contains(link) || reserves.contains(link)) {
      tell(link);
    }
  }

  /** Any frame will do, since its stream begins with our revocations (R1). */
  void onRevocation() {
    reserves.forEachOfTheRevoked(this::tell);
  }

  /** Returns whether the way to the root has changed since the last poll. */
  boolean poll() {
    if (root == me) {
      if (station.agenda.due(pulsedUs + PULSE_US)) {
        takePulse(++myPulse);
      }
    } else if (station.agenda.due(pulsedUs + DEAD_US)) {
      buryRoot();
    } else if (!solicited && station.agenda.due(pulsedUs + STALE_US)) {
      solicited = true;
      mustAnnounce = true;
    }
    relayPulse();
    if (mustAnnounce && station.agenda.due(announcedUs + ANNOUNCE_GAP_US)) {
      mustAnnounce = false;
      announcedUs = station.nowUs();
      // Far neighbours hear in their turn: a root is lost just when the uplinks have most to do.
      neighbours.forEachNear(this::tell);
    }
    boolean unsettled = root == me || solicited || station.nowUs() - announcedUs < GOSSIP_US;
    if (station.agenda.due(gossipUs + (unsettled ? GOSSIP_US / 4 : 2 * GOSSIP_US))) {
      gossipUs = station.nowUs();
      neighbours.tryNext(this::tell);
      reserves.tryNext();
    }
    boolean changed = moved;
    moved = false;
    return changed;
  }

  private void buryRoot() {
    graves.putLast(root, new Grave(pulse, station.nowUs()));
    if (graves.size() > DEAD_ROOTS_REMEMBERED) {
      graves.pollFirstEntry();
    }
    if (parent != null) {
      // It may be the parent that is lost, and nothing else would ask it.
      parent.probeAtLeisure();
    }
    root = me;
    parent = null;
    moved = true;
    mustAnnounce = true;
    takePulse(++myPulse);
  }

  private void tell(Link link) {
    new Beacon(root, pulse, link == parent).sendTo(link);
  }

  long root() {
    return root;
  }

  boolean isRoot() {
    return root == me;
  }

  @Nullable Link parent() {
    return parent;
  }
}
