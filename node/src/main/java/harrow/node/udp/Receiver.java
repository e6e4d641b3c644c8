package harrow.node.udp;

import harrow.protocol.api.Address;
import java.io.IOException;

/** A way to take the datagrams that lie in a socket. It never blocks. */
interface Receiver {
  interface Sink {
    /**
     * A longer datagram has been cut short, and will fail the protocol's checks like any junk.
     *
     * @param datagram is reused as soon as this returns
     * @param ageUs how long it had lain when the taking began, by the wall clock; 0 if unknown
     */
    void take(Address from, byte[] datagram, int length, long ageUs);
  }

  /** Takes what is there, or about so many, and returns their number. */
  int receive(int max, Sink sink) throws IOException;
}
