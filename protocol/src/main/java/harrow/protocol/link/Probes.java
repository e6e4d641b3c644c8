package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.util.Comparator.comparingLong;

import harrow.protocol.api.Address;
import harrow.protocol.api.Status;
import harrow.protocol.congestion.Budget;
import harrow.protocol.congestion.UplinkController;
import harrow.protocol.station.Agenda;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Probes the addresses that netcheck asks about, and finds the largest packet that each path
 * carries (L13). Far ones take turns, by deficit round robin: the uplink's budget sets no limit
 * until there is a queue, and a sudden queue passes for an outage.
 */
public final class Probes {
  /** Far more than netcheck asks for. Overflow is refused. */
  private static final int MOST_TARGETS = 256;

  private static final long DURATION_US = 4 * SECOND;
  private static final long ROUND_US = 250 * MS;

  /** A check repeats its requests five times in this long, so its asker's later one is another. */
  private static final long SAME_CHECK_US = SECOND;

  /** Those that have not answered go first, but not so far that the others' answers grow old. */
  private static final long HEAD_START_US = 2 * SECOND;

  /** Small probes and padded ones may each take this much, which leaves the groups a quarter. */
  private static final double SHARE = 3 / 8.0;

  private static final class Target {
    final Address address;

    /** When each check that is under way last asked, by its asker. */
    final Map<Long, Long> checks = new HashMap<>();

    /** Whether a check has begun since the link last forgot its packet size. */
    boolean hasOldSize;

    boolean wasListed;
    long untilUs;
    long askedUs = LONG_AGO;
    long measuredUs = LONG_AGO;

    Target(Address address) {
      this.address = address;
    }
  }

  private final Links links;
  private final Agenda agenda;
  private final Map<Address, Target> targets = new LinkedHashMap<>();
  private long roundUs = LONG_AGO;
  private long askingBytes;
  private long measuringBytes;

  public Probes(Links links) {
    this.links = links;
    agenda = links.station.agenda;
  }

  /** Probes that address for the next few seconds. */
  public void request(long asker, Address address) {
    if (!targets.containsKey(address)) {
      if (targets.size() >= MOST_TARGETS) {
        throw new IllegalArgumentException(
            "this node is already probing %d addresses; try again in a few seconds"
                .formatted(MOST_TARGETS));
      }
      if (linkAt(address) instanceof Link link && link.isSilent()) {
        // Only a dial would try where the peer is said to be now, and the next may be far off.
        link.peer.forEachAddress(link.route::consider);
      }
      targets.computeIfAbsent(address, Target::new).wasListed =
          links.unprovedAddresses.has(address);
      links.forgetAlias(address);
    }
    long nowUs = agenda.nowUs();
    Target target = targets.computeIfAbsent(address, Target::new);
    target.checks.values().removeIf(askedUs -> nowUs - askedUs > SAME_CHECK_US);
    target.hasOldSize |= target.checks.put(asker, nowUs) == null;
    target.untilUs = nowUs + DURATION_US;
    forgetOldSize(target);
    agenda.soon();
  }

  /**
   * A check is told no size that was found before it began, since the path may have changed. Which
   * link an address leads to may show only when it answers.
   */
  private void forgetOldSize(Target target) {
    if (target.hasOldSize && linkAt(target.address) instanceof Link link) {
      target.hasOldSize = false;
      link.forgetPacketSize();
    }
  }

  /** Each peer that has answered a running probe from another address, under the one probed. */
  public List<Status.Peer> aliases() {
    List<Status.Peer> aliases = new ArrayList<>();
    for (Address address : targets.keySet()) {
      if (links.at(address) instanceof Link link
          && !link.contact().address().equals(address)
          && !link.isRevoked()) {
        Status.Peer peer = link.status();
        aliases.add(
            new Status.Peer(
                peer.name(),
                peer.site(),
                address,
                peer.reach(),
                peer.roundTripUs(),
                peer.packetBytes(),
                peer.grants(),
                peer.way()));
      }
    }
    return aliases;
  }

  public void poll() {
    if (targets.isEmpty() || !agenda.due(roundUs + ROUND_US)) {
      return;
    }
    roundUs = agenda.nowUs();
    agenda.wakeAt(roundUs + ROUND_US);
    // A mistyped address must not stay in the status.
    targets.values().stream()
        .filter(target -> target.untilUs < roundUs && !target.wasListed)
        .forEach(target -> links.unprovedAddresses.remove(target.address));
    targets.values().removeIf(target -> target.untilUs < roundUs);
    UplinkController uplink = links.budget().controller;
    long quantum = (long) (SHARE * Math.min(uplink.rate(), uplink.capacity()) * ROUND_US / SECOND);
    askingBytes = Math.min(askingBytes, 0) + quantum;
    measuringBytes = Math.min(measuringBytes, 0) + quantum;

    List<Target> inTurn = new ArrayList<>(targets.values());
    inTurn.sort(comparingLong(this::turnUs));
    inTurn.forEach(this::ask);
    inTurn.sort(comparingLong(target -> target.measuredUs));
    inTurn.forEach(this::measure);
  }

  private long turnUs(Target target) {
    boolean answers = linkAt(target.address) instanceof Link link && !link.isSilent();
    return target.askedUs + (answers ? HEAD_START_US : 0);
  }

  private void ask(Target target) {
    Link link = linkAt(target.address);
    int bytes = link == null ? Uplink.DIAL_BYTES : costOfAsking(link);
    if (target.askedUs == LONG_AGO) {
      // The first probe never waits, or old news would pass for its answer. The padded ones pay.
      measuringBytes -= bytes;
    } else if (bytes == 0 || askingBytes > 0) {
      askingBytes -= bytes;
    } else {
      return;
    }
    target.askedUs = roundUs;
    if (link != null && links.at(target.address) == null) {
      link.probe();
    } else {
      links.probe(target.address);
    }
  }

  /** A peer that has not proved that address may still be reached, through a relay. */
  private @Nullable Link linkAt(Address address) {
    Link proved = links.at(address);
    return proved != null || links.relays().isEmpty()
        ? proved
        : links.all().stream()
            .filter(link -> link.contact().address().equals(address))
            .findFirst()
            .orElse(null);
  }

  /** An answer draws a frame from the directory, and receipts. A link paces its own dials. */
  private static int costOfAsking(Link link) {
    return link.isFar() ? (link.isSilent() ? 1 : 4) * Budget.HEADER_BYTES : 0;
  }

  private void measure(Target target) {
    forgetOldSize(target);
    if (linkAt(target.address) instanceof Link link
        && (!link.isFar() || (measuringBytes > 0 && link.isLively()))) {
      int bytes = link.measure();
      if (bytes > 0 && link.isFar()) {
        measuringBytes -= bytes;
        target.measuredUs = roundUs;
      }
    }
  }
}
