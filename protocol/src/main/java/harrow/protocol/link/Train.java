package harrow.protocol.link;

import harrow.protocol.session.Session;
import harrow.protocol.station.Promised;
import org.jspecify.annotations.Nullable;

/**
 * Padded packets that were sent back to back, whose answers show the rate of a path (L18).
 *
 * @param countBefore how many padded packets the peer had counted by then
 */
record Train(Link link, long sentUs, int packets, int countBefore) {
  static final int PACKET_BYTES = Promised.LEAST_DATAGRAM_BYTES;
  static final int MOST_PACKETS = 96;

  /** Returns null if the link has no session. */
  static @Nullable Train send(Link link, long nowUs, int packets) {
    if (!(link.sessions.current() instanceof Session session)) {
      return null;
    }
    for (int i = 0; i < packets; i++) {
      link.sender.sendPadded(session, link.stream(), PACKET_BYTES);
    }
    return new Train(link, nowUs, packets, link.path.paddedEchoed());
  }

  /** How many of them the peer has last said that it has had. */
  int counted() {
    return Math.min(packets, (link.path.paddedEchoed() - countBefore) & 0xff);
  }

  /** Whether that many are all of them, but for a few that may be lost. */
  boolean isThrough(int arrived) {
    return arrived >= packets - packets / 8;
  }
}
