package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

/**
 * A round trip on the network alone, from the four times of NTP (RFC 5905): when our packet left,
 * when it reached the peer's socket, when the answer left, and when that reached ours. Two cold or
 * busy nodes may add tens of milliseconds to every sample, and would not find that they are near
 * (D5). Timeouts must allow for those delays, so they go by the whole round trip.
 */
final class Transit {
  private int stamp = Header.NONE;
  private long lagUs;
  private long peerStampCameUs = LONG_AGO;
  private long peerStampWaitUs;

  /**
   * A packet leaves so much later than its stamp says. The first to bear a stamp is the soonest.
   */
  void onSent(int newStamp, long lateUs) {
    lagUs = newStamp == stamp ? lagUs : lateUs;
    stamp = newStamp;
  }

  /** The stamp that we shall echo has been read, after waiting in the socket for so long. */
  void onStamp(long nowUs, long waitUs) {
    peerStampCameUs = nowUs - waitUs;
    peerStampWaitUs = waitUs;
  }

  /** For a packet that leaves that late. It is 0 where the header's hold says as much. */
  int dwellMs(long nowUs, long lateUs) {
    long ms = (nowUs + lateUs - peerStampCameUs) / MS;
    return peerStampWaitUs + lateUs < MS || ms > Header.MAX_DWELL_MS ? 0 : (int) ms;
  }

  /** How much of the round trip that this header ends is known to have been spent in this node. */
  long ownDelayUs(Header header, long waitUs) {
    return waitUs + (header.echo() == stamp ? lagUs : 0);
  }

  /** Never, unless either end knows of a delay of its own and the result is possible. */
  long roundTripUs(long nowUs, Header header, long waitUs) {
    long oursUs = ownDelayUs(header, waitUs);
    if (header.dwellMs() == 0 && oursUs == 0) {
      return NEVER;
    }
    long heldUs = header.held() == Header.UNKNOWN_HOLD ? 0 : header.held() * Header.STAMP_UNIT_US;
    long us = nowUs - header.echoedUs(nowUs) - oursUs - Math.max(heldUs, header.dwellMs() * MS);
    // The stamps are rounded. Anything less means that a wall clock has been set.
    return us < -MS ? NEVER : Math.max(0, us);
  }
}
