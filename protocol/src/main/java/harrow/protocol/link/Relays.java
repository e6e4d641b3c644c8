package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.api.LocalNetwork;
import harrow.protocol.session.Session;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The relays that this node uses. It stays in touch with each, so that others can reach it (W7).
 */
public final class Relays {
  /** How this node came to know of a relay, the best reason to use it first. */
  public enum Standing {
    /** The operator has given it for this run. Other devices may know of no other. */
    GIVEN,
    REMEMBERED,
    INTRODUCED
  }

  /**
   * Beyond so many, another is used only in the place of one that is lost, unless it was given. Any
   * one of those may be the only relay that some peer can reach.
   */
  static final int ENOUGH = 4;

  /** A NAT may forget a mapping after 30 s, and a heal has 10 s to find one that has changed. */
  private static final long KEEPALIVE_US = 8 * SECOND;

  /** The longest pause between two tries while no relay answers. */
  private static final long RETRY_US = SECOND;

  /** While links are overdue, a relay that answers is asked again this often. */
  private static final long CHECK_US = Promised.FADE_US / 2;

  private final class Relay {
    final Link link;
    Standing standing;

    /** Where the relay sees this node. */
    @Nullable Address seenAt;

    long askedUs = LONG_AGO;

    /** When the oldest question was asked that the relay has not answered. */
    long waitingSinceUs = NEVER;

    /** When a revoked relay has had its time to pass on the news. */
    long expelUs = NEVER;

    Relay(Link link, Standing standing) {
      this.link = link;
      this.standing = standing;
    }

    boolean isWaiting() {
      return waitingSinceUs != NEVER && link.reachability.confirmedUs() < waitingSinceUs;
    }

    boolean isUp() {
      return link.hasSession()
          && !(isWaiting()
              && station.nowUs() - waitingSinceUs > 2 * Promised.FADE_US + link.longRttUs());
    }

    boolean yieldsTo(Standing other) {
      return !link.isDismissed
          && (other == Standing.GIVEN ? standing != other || link.isRevoked() : !isUp());
    }

    /** Whether it has left two questions unanswered, while another relay has answered. */
    boolean isAtFault() {
      return isWaiting()
          && station.nowUs() - waitingSinceUs > 2 * (link.longRttUs() + Watch.ACK_DELAY_US)
          && relays.stream()
              .anyMatch(other -> other.link.reachability.confirmedUs() >= waitingSinceUs);
    }

    void askUnlessAskedWithin(long gapUs) {
      if (!isWaiting() && station.nowUs() - askedUs >= gapUs) {
        ask();
        station.agenda.wakeAt(askAtUs(this));
      }
    }

    void ask() {
      if (isWaiting() || !(link.sessions.current() instanceof Session session) || session.worn()) {
        link.route.search();
        link.probe();
      } else {
        link.route.keepAlive();
      }
      waitingSinceUs = isWaiting() ? waitingSinceUs : station.nowUs();
      askedUs = station.nowUs();
    }
  }

  final SharedLeg leg = new SharedLeg();

  private final Station station;

  /** A relay's place here is its number in the addresses that lead through it. */
  private final List<Relay> relays = new ArrayList<>(0);

  /** The number of the relay that last led to a peer. */
  private int favourite;

  Relays(Station station) {
    this.station = station;
  }

  /**
   * Uses that peer as a relay, if it is one. One that the operator has not named must be enrolled
   * for no group, and is taken only in the place of relays that are all lost.
   */
  public void adopt(Link link, Standing standing) {
    if (!link.peer.isRelay() || station.isRelay) {
      return;
    }
    int number = numberOf(link);
    if (number >= 0) {
      if (standing == Standing.GIVEN) {
        relays.get(number).standing = standing;
      }
    } else if (standing != Standing.INTRODUCED || (link.hasNoGrants() && areAllNamedLost())) {
      Optional<Relay> displaced =
          relays.stream()
              .filter(relay -> relays.size() >= ENOUGH && relay.yieldsTo(standing))
              .min(Comparator.comparing(Relay::isUp));
      if (displaced.isPresent()) {
        relays.set(relays.indexOf(displaced.get()), new Relay(link, standing));
      } else if (relays.size() < ENOUGH || standing == Standing.GIVEN) {
        relays.add(new Relay(link, standing));
      }
    }
  }

  /**
   * R2: a revoked relay may be the only way by which the news can reach other sites. For as long as
   * a revocation may take, it still passes on datagrams, and its link carries revocations and
   * nothing else. Returns whether that peer is such a relay.
   */
  boolean dismiss(Link link) {
    int number = numberOf(link);
    if (number >= 0 && link.hasSession() && !link.isDismissed) {
      link.isDismissed = true;
      relays.get(number).expelUs = station.nowUs() + Promised.SPLIT_US;
      link.abandon();
      link.beginStream();
    }
    return link.isDismissed;
  }

  public void onSeenAt(Link link, Address address) {
    int number = numberOf(link);
    if (number >= 0) {
      relays.get(number).seenAt = address;
    }
  }

  /** Whether any relay answers. */
  public boolean isAnyUp() {
    return relays.stream().anyMatch(Relay::isUp);
  }

  /**
   * Whether {@link #adopt} would now take such a relay beside the others, or in the place of one.
   */
  public boolean wantsSpare(Standing standing) {
    if (standing == Standing.GIVEN) {
      return !relays.isEmpty();
    }
    return relays.stream().anyMatch(relay -> relay.yieldsTo(standing))
        && (standing != Standing.INTRODUCED || areAllNamedLost());
  }

  private boolean areAllNamedLost() {
    return !relays.isEmpty()
        && relays.stream()
            .noneMatch(relay -> relay.standing != Standing.INTRODUCED && relay.isUp());
  }

  /** Whether any was last reached over TCP, which shows that UDP is blocked. */
  public boolean isAnyOverTcp() {
    return relays.stream().anyMatch(relay -> relay.link.route.address().isTcp());
  }

  /** Whether that is one of this node's relays, which it keeps in touch with anyway. */
  public boolean contains(Link link) {
    return numberOf(link) >= 0;
  }

  public void poll() {
    for (int i = 0; i < relays.size(); i++) {
      Relay relay = relays.get(i);
      if (relay.link.isDismissed && station.agenda.due(relay.expelUs)) {
        relay.link.poller.expel();
      } else if (!relay.link.isRevoked() && station.agenda.due(askAtUs(relay))) {
        relay.ask();
        station.agenda.wakeAt(askAtUs(relay));
      }
    }
  }

  private long askAtUs(Relay relay) {
    if (!relay.isWaiting()) {
      return relay.link.reachability.confirmedUs() + KEEPALIVE_US;
    }
    long firstUs = relay.link.longRttUs() + Watch.ACK_DELAY_US;
    long mostUs = relay.isUp() || !isAnyUp() ? RETRY_US : KEEPALIVE_US / 2;
    return relay.askedUs
        + Math.max(firstUs, Math.min(relay.askedUs - relay.waitingSinceUs, mostUs));
  }

  /**
   * Visits the way to a peer through each relay that answers. The cause of the search may be that
   * this node has a new address, so the relays are made to look for that.
   */
  void forEachWayTo(Peer peer, Consumer<Address> visit) {
    for (int number = 0; number < relays.size(); number++) {
      Relay relay = relays.get(number);
      if (relay.isUp() && !relay.isAtFault()) {
        visit.accept(Address.relayed(number, peer.device()));
        relay.askUnlessAskedWithin(RETRY_US);
      }
    }
  }

  /**
   * W4: an answer through a relay is overdue. All links through one relay share the leg to it, so
   * the relays are asked once for all of them.
   */
  void onOverdue() {
    relays.stream()
        .filter(relay -> relay.isUp() && !relay.link.isRevoked())
        .forEach(relay -> relay.askUnlessAskedWithin(CHECK_US));
  }

  /** Whether that route leads through a relay that is silent, while another is not. */
  boolean blames(Address route) {
    return route.isRelayed() && relays.get(route.relay()).isAtFault();
  }

  /** A peer that seems to be on this machine's own network has one dial to answer there first. */
  boolean shouldDial(Peer peer, boolean again) {
    return !relays.isEmpty()
        && !peer.isRelay()
        && (again || !station.isOnLocalNetwork(peer.contact().inner()));
  }

  /** The ways by which to dial a peer that has left so many dials unanswered. */
  List<Address> waysTo(Peer peer, int failures) {
    return IntStream.range(0, relays.size())
        .map(i -> (favourite + failures * sets() + i) % relays.size())
        .filter(number -> relays.get(number).isUp())
        .limit(sets())
        .mapToObj(number -> Address.relayed(number, peer.device()))
        .toList();
  }

  /**
   * How many times {@link #ENOUGH} relays there are. A dial takes so many at once and a search is
   * that much slower, so that no more dials are needed, and a search costs no more.
   */
  int sets() {
    return Math.max(1, Math.ceilDiv(relays.size(), ENOUGH));
  }

  /** That address has led to a peer. */
  void onSuccess(Address route) {
    favourite = route.isRelayed() ? route.relay() : favourite;
  }

  /**
   * W5: what a challenge to that address offers. Through a relay, it is where that relay sees this
   * node, and then the machine's own addresses.
   */
  List<Address> offersBy(Address route) {
    if (!route.isRelayed() || !(relays.get(route.relay()).seenAt instanceof Address outside)) {
      return List.of();
    }
    Stream<Address> own = station.effects.localNetworks().stream().map(LocalNetwork::address);
    return Stream.concat(Stream.of(outside), own)
        .distinct()
        .limit(RoutePacket.Challenge.MAX_OFFERS)
        .toList();
  }

  /** The relay that has that TCP address, whose port need not be the one that it has for UDP. */
  @Nullable Link listeningAt(Address tcp) {
    return relays.stream()
        .map(relay -> relay.link)
        .filter(link -> link.contact().address().overTcp().contains(tcp))
        .findFirst()
        .orElse(null);
  }

  boolean isEmpty() {
    return relays.isEmpty();
  }

  /** Negative if this node does not use that peer as a relay. */
  int numberOf(Link link) {
    int number = relays.size() - 1;
    while (number >= 0 && relays.get(number).link != link) {
      number--;
    }
    return number;
  }

  @Nullable Link linkOf(int number) {
    return number < relays.size() ? relays.get(number).link : null;
  }
}
