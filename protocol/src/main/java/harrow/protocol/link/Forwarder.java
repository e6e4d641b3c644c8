package harrow.protocol.link;

import harrow.protocol.api.Counter;
import harrow.protocol.link.RoutePacket.Relayed;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Station;
import java.nio.ByteBuffer;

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

  private final Station station;
  private final PeerTable peers;
  private final Routes routes;

  Forwarder(Station station, PeerTable peers, Routes routes) {
    this.station = station;
    this.peers = peers;
    this.routes = routes;
  }

  /** Takes an encoded {@link Relayed}, and changes it in place, since copies cost a relay much. */
  void forward(Link from, byte[] packet, int length) {
    ByteBuffer fields = ByteBuffer.wrap(packet);
    if (charge(from, length - Relayed.HEADER_BYTES)
        && peers.device(fields.getLong(Relayed.DEVICE_AT)) instanceof Link to
        && to.sessions.current() instanceof Session session) {
      station.counters.count(Counter.PACKETS_FORWARDED);
      fields.putLong(Relayed.DEVICE_AT, from.peer.device());
      routes.forward(to, session, packet, length);
      if (session.worn()) {
        to.probe();
      }
    } else {
      station.counters.count(Counter.PACKETS_NOT_FORWARDED);
    }
  }

  /** A token bucket. */
  private boolean charge(Link sender, int bytes) {
    long costUs = Math.max(bytes, LEAST_BYTES) * Agenda.SECOND / RATE;
    return sender.forwarded.take(station.nowUs(), costUs, BURST_US);
  }
}
