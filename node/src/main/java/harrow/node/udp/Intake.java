package harrow.node.udp;

import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.util.function.LongSupplier;

/**
 * Hands the protocol the datagrams of one cycle, each with a time that is never before it came. A
 * single early one would pass for the path's least delay, and make a far peer look near or all
 * later packets look queued. If the time is well after it came, the protocol is told so.
 */
final class Intake implements Receiver.Sink {
  private static final long UNREAD = Long.MIN_VALUE;

  private final Protocol protocol;
  private final LongSupplier clock;
  private final Rest rest;
  private final long emptiedUs;
  private long readUs = UNREAD;
  private long latestUs;

  /**
   * Makes the intake for one cycle.
   *
   * @param emptiedUs when the socket was last read, which no datagram can be older than unless the
   *     wall clock has been set
   */
  Intake(Protocol protocol, LongSupplier clock, Rest rest, long emptiedUs, long nowUs) {
    this.protocol = protocol;
    this.clock = clock;
    this.rest = rest;
    this.emptiedUs = emptiedUs;
    latestUs = nowUs;
  }

  @Override
  public void take(Address from, byte[] datagram, int length, long ageUs) {
    // Ages count from a moment just before the first datagram, and are negative for later ones.
    readUs = readUs == UNREAD ? clock.getAsLong() : readUs;
    long cameUs = readUs - ageUs;
    long toldUs = ageUs < 0 ? Math.min(cameUs, clock.getAsLong()) : rest.arrivalUs(readUs, ageUs);
    latestUs = Math.max(latestUs, Math.max(readUs, toldUs));
    if (cameUs >= emptiedUs) {
      protocol.waited(toldUs, toldUs - cameUs);
    }
    protocol.receive(toldUs, from, datagram, length);
  }

  /** The time at which the rest of the cycle goes on. */
  long latestUs() {
    return latestUs;
  }
}
