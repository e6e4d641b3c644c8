package harrow.protocol.link;

import harrow.protocol.api.Counter;
import harrow.protocol.link.RoutePacket.Relayed;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Station;
import java.util.HashMap;
import java.util.Map;

/**
 * What a relay does (W6): passes a datagram from one device that has a session with it to another.
 * Only enrolled devices have sessions, and a revocation closes them. It queues nothing.
 */
final class Forwarder {
  /** The bytes a second that one device may send through the relay, which is 40 Mbit/s. */
  static final int RATE = 5_000_000;

  /** A smaller packet counts as this large, so a device has 10,000 a second: a tenth of a core. */
  static final int LEAST_BYTES = 500;

  private static final long BURST_US = Agenda.SECOND / 4;

  /** A token bucket. */
  private static final class Account {
    long paidUntilUs = Agenda.LONG_AGO;
  }

  private final Station station;
  private final PeerTable peers;
  private final Routes routes;

  /** The authority bounds their number. */
  private final Map<Link, Account> accounts = new HashMap<>();

  Forwarder(Station station, PeerTable peers, Routes routes) {
    this.station = station;
    this.peers = peers;
    this.routes = routes;
  }

  void forward(Link from, Relayed packet) {
    if (charge(from, packet.datagram().length)
        && peers.device(packet.device()) instanceof Link to
        && to.sessions.current() instanceof Session session) {
      station.counters.count(Counter.PACKETS_FORWARDED);
      routes.forward(to, session, new Relayed(from.peer.device(), packet.datagram()));
      if (session.worn()) {
        to.probe();
      }
    } else {
      station.counters.count(Counter.PACKETS_NOT_FORWARDED);
    }
  }

  private boolean charge(Link sender, int bytes) {
    Account account = accounts.computeIfAbsent(sender, _ -> new Account());
    long costUs = Math.max(bytes, LEAST_BYTES) * Agenda.SECOND / RATE;
    long paidUs = Math.max(account.paidUntilUs, station.nowUs()) + costUs;
    boolean allowed = paidUs - station.nowUs() <= BURST_US;
    account.paidUntilUs = allowed ? paidUs : account.paidUntilUs;
    return allowed;
  }
}
