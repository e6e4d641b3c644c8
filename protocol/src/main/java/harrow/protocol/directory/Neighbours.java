package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Station;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The few, lasting peers of the directory: those given, those remembered, those who call (D1). */
final class Neighbours {
  /** Overflow forgets the caller heard from longest ago. */
  private static final int MAX_CALLERS = 16;

  /** Of the addresses that names have resolved to since the start. Overflow forgets the oldest. */
  private static final int MAX_ADDED = 8;

  /** More than are called back in the time of a handshake. Overflow forgets the oldest. */
  private static final int MAX_KNOCKERS = 4;

  private static final long FIRST_RETRY_US = SECOND;
  private static final long LAST_RETRY_US = 4 * SECOND;

  /** The rest of a heal's time is for the directory, the greeting and the merge. */
  private static final long UNMET_ROUND_US = 4 * SECOND;

  /** By then two dials over UDP have had time to be answered. */
  private static final long TCP_AFTER_US = 3 * SECOND;

  /** While a relay answers, TCP is tried only this often. */
  private static final long TCP_AT_LEISURE_US = 60 * SECOND;

  private final Station station;
  private final Links links;
  private final List<Address> seeds;
  private final List<Address> addresses;

  /** For each of those that a name has led to, all of that name's. */
  private final Map<Address, List<Address>> siblings = new HashMap<>();

  private final LinkedHashSet<Link> callers = new LinkedHashSet<>();
  private int atStart;
  private final ArrayDeque<Address> knockers = new ArrayDeque<>();
  private long dialUs;
  private long retryUs = FIRST_RETRY_US;
  private int turn;
  private long localUs = LONG_AGO;
  private int localTurn;
  private long unmetUs = LONG_AGO;
  private int unmetTurn;
  private long tcpUs;
  private int tcpTurn;

  Neighbours(Station station, Links links, List<Address> seeds, List<Address> addresses) {
    this.seeds = seeds;
    this.station = station;
    this.links = links;
    this.addresses = new ArrayList<>(addresses);
    atStart = addresses.size();
    dialUs = station.nowUs();
    tcpUs = station.effects.hasTcp() ? dialUs + TCP_AFTER_US : NEVER;
  }

  /** Dials every address a few times at start-up. After that each waits for its turn. */
  void poll() {
    if (station.agenda.due(dialUs)) {
      for (Address address : addresses) {
        if (links.at(address) == null) {
          links.probe(address);
        }
      }
      dialUs = retryUs > LAST_RETRY_US ? NEVER : station.nowUs() + retryUs;
      retryUs *= 2;
      station.agenda.wakeAt(dialUs);
    }
    if (station.nowUs() - localUs >= FIRST_RETRY_US) {
      localUs = station.nowUs();
      tryNextLocal();
    }
    if (dialUs == NEVER && station.nowUs() >= unmetUs) {
      tryNextUnmet();
    }
    if (station.nowUs() >= tcpUs) {
      tryNextOverTcp();
    }
  }

  /**
   * W8: a public peer that has never answered may be a relay, and UDP may be blocked. If another
   * answers that is no relay, it is not.
   */
  private void tryNextOverTcp() {
    List<Address> far =
        addresses.stream()
            .filter(address -> seeds.contains(address) || siblings.containsKey(address))
            .filter(address -> address.isPublic() && !station.isOnLocalNetwork(address))
            .toList();
    List<Address> unmet =
        far.stream().filter(address -> links.at(address) == null && isUnreached(address)).toList();
    boolean pressing = !unmet.isEmpty() && far.stream().noneMatch(this::answers);
    tcpUs = station.nowUs() + (pressing ? UNMET_ROUND_US / unmet.size() : TCP_AT_LEISURE_US);
    if (pressing || (!unmet.isEmpty() && links.relays().isAnyUp())) {
      links.dialOverTcp(unmet.get(tcpTurn++ % unmet.size()));
    }
  }

  /** A far peer that has never answered may be the only way to a side that misses nobody (T10). */
  private void tryNextUnmet() {
    List<Address> unmet =
        addresses.stream()
            .filter(address -> links.at(address) == null && isUnreached(address))
            .filter(address -> !station.isOnLocalNetwork(address))
            .toList();
    unmetUs = station.nowUs() + UNMET_ROUND_US / Math.max(1, unmet.size());
    if (!unmet.isEmpty() && links.mayCanvass()) {
      unmetTurn = (unmetTurn + 1) % unmet.size();
      links.probe(unmet.get(unmetTurn));
      station.agenda.wakeAt(unmetUs);
    }
  }

  /** A peer on this machine's own network costs the uplink nothing, so it is tried more often. */
  private void tryNextLocal() {
    List<Address> unreached =
        addresses.stream().filter(station::isOnLocalNetwork).filter(this::isUnreached).toList();
    if (!unreached.isEmpty()) {
      localTurn = (localTurn + 1) % unreached.size();
      links.probe(unreached.get(localTurn));
    }
  }

  /** Takes a name's addresses as given, and returns whether a node is known to answer at any. */
  boolean seek(List<Address> peer) {
    for (Address address : peer) {
      siblings.put(address, peer);
      if (!addresses.contains(address)) {
        addresses.add(address);
        if (addresses.size() > atStart + MAX_ADDED) {
          siblings.remove(addresses.remove(atStart));
        }
        links.probe(address);
        tcpUs = tcpUs == NEVER ? NEVER : Math.min(tcpUs, station.nowUs() + TCP_AFTER_US);
      }
    }
    return peer.stream().anyMatch(this::answers);
  }

  /** One that answers stays a neighbour, since it may be the only way to the node that is there. */
  void forget(Address former) {
    int place = addresses.indexOf(former);
    siblings.remove(former);
    if (place >= 0 && !answers(former)) {
      addresses.remove(place);
      atStart -= place < atStart ? 1 : 0;
      links.forgetUnproved(former);
    }
  }

  List<Address> given(List<Address> seeds) {
    return addresses.stream()
        .filter(each -> seeds.contains(each) || siblings.containsKey(each))
        .toList();
  }

  boolean isSpare(Address address) {
    return links.at(address) == null
        && siblings.getOrDefault(address, List.of()).stream().anyMatch(this::answers);
  }

  /** D9: a node of another backbone has knocked from there. */
  void callBack(Address address) {
    knockers.add(address);
    if (knockers.size() > MAX_KNOCKERS) {
      knockers.remove();
    }
    links.probe(address);
  }

  boolean hasNoneGiven() {
    return seeds.isEmpty() && siblings.isEmpty();
  }

  boolean hasUnreached() {
    return addresses.stream().anyMatch(this::isUnreached);
  }

  private boolean isUnreached(Address address) {
    return !station.isAt(address) && !answers(address) && !isSpare(address);
  }

  private boolean answers(Address address) {
    return links.at(address) instanceof Link link && !link.isSilent();
  }

  void heardFrom(Link link) {
    if (!isGiven(link)) {
      callers.addLast(link);
      if (callers.size() > MAX_CALLERS) {
        callers.removeFirst();
      }
    }
  }

  boolean contains(Link link) {
    return callers.contains(link) || isGiven(link) || knockers.contains(link.contact().address());
  }

  boolean isGiven(Link link) {
    return addresses.stream().anyMatch(address -> links.at(address) == link);
  }

  /** Visits those on the local network that are not known to be down. */
  void forEachNear(Consumer<Link> visit) {
    List<Link> all = new ArrayList<>(callers);
    for (Address address : addresses) {
      Link link = links.at(address);
      if (link != null) {
        all.add(link);
      }
    }
    for (Link link : all) {
      if (Links.isNearby(link)) {
        visit.accept(link);
      }
    }
  }

  /**
   * Visits or probes the next address in turn; after the last, visits any peer that is up. It can
   * wait, so it does while the uplink is busy.
   */
  void tryNext(Predicate<Link> skip, Consumer<Link> visit) {
    if (!links.budget().hasSpare()) {
      return;
    }
    turn = (turn + 1) % (addresses.size() + 1);
    if (turn == addresses.size()) {
      List<Link> lively = links.all().stream().filter(Link::isLively).toList();
      if (!lively.isEmpty()
          && lively.get(station.pick(lively.size())) instanceof Link link
          && !skip.test(link)) {
        visit.accept(link);
      }
      return;
    }
    links.checkAlias(addresses.get(turn));
    Link link = links.at(addresses.get(turn));
    if (link != null && skip.test(link)) {
      return;
    } else if (link != null && link.isLively()) {
      visit.accept(link);
    } else {
      links.probe(addresses.get(turn));
    }
  }
}
