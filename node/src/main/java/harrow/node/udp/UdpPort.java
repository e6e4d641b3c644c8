package harrow.node.udp;

import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/** Carries all of a node's traffic. It never blocks: what cannot be sent is lost, as on a wire. */
public final class UdpPort implements Closeable {
  /** Holds a merge storm through a pause of ours. The kernel grants at most net.core.rmem_max. */
  private static final int BUFFER_BYTES = 4 << 20;

  /** So that timers and clients get their turn under a flood. */
  private static final int MAX_DATAGRAMS_A_CYCLE = 1024;

  private final DatagramChannel channel;
  private final SelectionKey key;
  private final Receiver receiver;
  private final ByteBuffer out = ByteBuffer.allocateDirect(Protocol.MAX_DATAGRAM_BYTES);
  private long unsent;
  private int drained;
  private long emptiedUs;

  private UdpPort(DatagramChannel channel, SelectionKey key) {
    this.key = key;
    this.channel = channel;
    receiver = receiverOn(channel);
  }

  public static UdpPort bind(Address listen, Selector selector) throws IOException {
    DatagramChannel channel =
        listen.isV4() ? DatagramChannel.open(StandardProtocolFamily.INET) : DatagramChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_BROADCAST, true);
      channel.bind(Addresses.toSocket(listen)).configureBlocking(false);
    } catch (IOException | UnsupportedAddressTypeException e) {
      channel.close();
      String why = e instanceof IOException ? e.getMessage() : "IPv6 is not available";
      throw new IOException("cannot listen on " + listen + ": " + why, e);
    }
    return new UdpPort(channel, channel.register(selector, SelectionKey.OP_READ));
  }

  public SelectionKey key() {
    return key;
  }

  /**
   * Gives the protocol what has come, as of when it would have been read but for the rest. Returns
   * the time to go on with, which is no earlier than any that the protocol was told.
   */
  public long drainTo(Protocol protocol, LongSupplier clock, Rest rest) throws IOException {
    long nowUs = clock.getAsLong();
    Intake intake = new Intake(protocol, clock, rest, emptiedUs, nowUs);
    drained = receiver.receive(MAX_DATAGRAMS_A_CYCLE, intake);
    emptiedUs = drained < MAX_DATAGRAMS_A_CYCLE ? nowUs : emptiedUs;
    return intake.latestUs();
  }

  /** Whether so much came in the last cycle that a few milliseconds more could overflow. */
  public boolean isFlooded() {
    return drained > MAX_DATAGRAMS_A_CYCLE / 8;
  }

  public void send(Address to, byte[] bytes, int length) {
    try {
      if (channel.send(out.clear().put(bytes, 0, length).flip(), Addresses.toSocket(to)) == 0) {
        unsent++;
      }
    } catch (IOException | UnsupportedAddressTypeException _) {
      // No route, a local firewall, or a peer in the other address family: all are just a cut.
      unsent++;
    }
  }

  /** How many datagrams this machine's own kernel would not take. */
  public long unsent() {
    return unsent;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static Receiver receiverOn(DatagramChannel channel) {
    boolean known =
        System.getProperty("os.name").equals("Linux")
            && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))
            && UdpPort.class.getModule().isNativeAccessEnabled();
    Optional<Receiver> batches = known ? BatchReceiver.on(channel) : Optional.empty();
    return batches.orElseGet(() -> new ChannelReceiver(channel));
  }
}
