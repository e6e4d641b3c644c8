package harrow.node.udp;

import java.io.Closeable;
import java.io.IOException;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.util.Optional;

/**
 * A second socket on the node's port, which only sends.
 *
 * <p>The kernel charges a datagram to its socket until an interface has sent it. So an interface
 * whose queue stands still would fill the socket, and silence the node on all the others. A full
 * socket is therefore replaced, which one that also receives could not be without loss.
 *
 * <p>It can also ask for the kernel's errors, and so learn what this machine's queues drop. ICMP is
 * steered to the listening socket like all else, so nothing from the network makes a send fail.
 */
final class SendingSocket implements Closeable {
  interface Opener {
    /** Makes an unbound channel like the listening one. */
    DatagramChannel open() throws IOException;
  }

  private final Opener opener;
  private final SocketAddress local;
  private final SocketOptions options;
  final DatagramChannel channel;
  final int descriptor;

  private SendingSocket(Opener opener, SocketAddress local, SocketOptions options)
      throws IOException {
    this.opener = opener;
    this.local = local;
    this.options = options;
    channel = opener.open();
    try {
      descriptor = Linux.descriptorOf(channel).orElseThrow();
      channel.setOption(StandardSocketOptions.SO_REUSEPORT, true);
      // Every socket on a port is given its broadcasts, and this one is never read.
      options.attachZero(descriptor, Linux.SO_ATTACH_FILTER);
      // An IPv4 socket refuses the last two, and has no need of them.
      options.set(descriptor, Linux.IPPROTO_IP, Linux.IP_MTU_DISCOVER, Linux.PMTUDISC_DO);
      options.set(descriptor, Linux.IPPROTO_IP, Linux.IP_RECVERR, 1);
      options.set(descriptor, Linux.IPPROTO_IPV6, Linux.IPV6_MTU_DISCOVER, Linux.PMTUDISC_DO);
      options.set(descriptor, Linux.IPPROTO_IPV6, Linux.IPV6_RECVERR, 1);
      channel.bind(local);
      if (!options.attachZero(descriptor, Linux.SO_ATTACH_REUSEPORT_CBPF)) {
        throw new IOException("the kernel cannot steer a port's datagrams to one socket");
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /**
   * The listening socket was bound before it allowed others, so a second node is still refused the
   * port. It is the first on it, and so the one to which the program steers.
   */
  static SendingSocket beside(DatagramChannel listening, Opener opener, SocketOptions options)
      throws IOException {
    listening.setOption(StandardSocketOptions.SO_REUSEPORT, true);
    return new SendingSocket(opener, listening.getLocalAddress(), options);
  }

  /** Closes it, if there can be another. What it has queued still leaves. */
  Optional<SendingSocket> replace() {
    try {
      SendingSocket next = new SendingSocket(opener, local, options);
      channel.close();
      return Optional.of(next);
    } catch (IOException _) {
      // The address has gone, or there is no descriptor to spare. The next send tries again.
      return Optional.empty();
    }
  }

  /** Whether a send has failed for its length since this was last asked. No other is queued. */
  boolean wasTooLong() {
    return options.takeErrors(descriptor);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
