package harrow.protocol.link;

import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.session.Sessions;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Station;

/**
 * The way beneath the sessions. Every datagram of theirs leaves through here, and is counted and
 * charged to the uplink that it crosses. The one kind of route is a peer's own UDP address.
 */
final class Routes {
  private static final int IP_AND_UDP_BYTES = 28;

  private final Station station;
  private final Uplink uplink;
  private final PeerTable peers;

  /** The replies to handshakes that the budget pays for: a whole group's at once, and few after. */
  private final TokenBucket paidReplies = new TokenBucket(512, 2);

  Routes(Station station, Uplink uplink, PeerTable peers) {
    this.station = station;
    this.uplink = uplink;
    this.peers = peers;
  }

  void transmit(Address to, byte[] datagram, int length) {
    emit(to, datagram, length, takesUplink(to));
  }

  /** L10: or a stranger could spend the whole budget, though its junk crossed no uplink. */
  void reply(Address to, byte[] datagram, Sessions.Reply kind) {
    long nowUs = station.nowUs();
    boolean paid = takesUplink(to) && paidReplies.take(nowUs);
    if (paid
        || kind == Sessions.Reply.NOTICE
        || isNear(to)
        || uplink.replies.take(
            nowUs, to, datagram.length + IP_AND_UDP_BYTES, kind == Sessions.Reply.RESPONSE)) {
      emit(to, datagram, datagram.length, paid);
    }
  }

  private boolean isNear(Address to) {
    return peers.at(to) instanceof Link link ? !link.isFar() : station.isOnLocalNetwork(to);
  }

  private boolean takesUplink(Address to) {
    return !(peers.at(to) instanceof Link link) || link.drawsOnBudget();
  }

  private void emit(Address to, byte[] datagram, int length, boolean paid) {
    station.counters.count(Counter.PACKETS_SENT);
    station.counters.add(Counter.BYTES_SENT, length);
    if (paid) {
      uplink.budget.spend(length + IP_AND_UDP_BYTES);
    }
    station.effects.transmit(to, datagram, length);
  }
}
