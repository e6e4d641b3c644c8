package harrow.node.udp;

import harrow.node.trouble.Trouble;
import harrow.protocol.api.Address;
import harrow.protocol.api.LocalNetwork;
import harrow.protocol.api.Protocol;
import harrow.protocol.directory.Knocker;
import harrow.protocol.station.Promised;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries all of a node's traffic. It never blocks: what cannot be sent is lost, as on a wire. */
public final class UdpPort implements Closeable {
  /** Holds a merge storm through a pause of ours. The kernel grants at most net.core.rmem_max. */
  static final int BUFFER_BYTES = 4 << 20;

  /** So that timers and clients get their turn under a flood. */
  private static final int MAX_DATAGRAMS_A_CYCLE = 1024;

  /**
   * Segmentation offload sends a flood with under a third of the system calls. It is off, because a
   * capture or a filter on this machine then sees packets longer than any datagram of Harrow's.
   * Turn it on for floods on a local network that has no such filter. See journal/event-engine.md.
   * It gained nothing for forwarders in the field (journal/quarter-runs.md).
   */
  private static final boolean SEGMENTS = Boolean.getBoolean("harrow.gso");

  private static final int LIMITED_BROADCAST = 0xffffffff;

  private final DatagramChannel channel;
  private final SelectionKey key;
  private final Receiver receiver;
  private final ByteBuffer out = ByteBuffer.allocateDirect(Protocol.MAX_DATAGRAM_BYTES);
  private final @Nullable NativeSender sender;
  private final @Nullable BatchSender batch;
  private final UsualWay usualWay = new UsualWay();
  private final PacketTrain train = new PacketTrain(usualWay);
  private final ReturnPaths paths = new ReturnPaths(UdpPort::usualSource, UdpPort::nowUs);
  private final Zones zones;
  private final Interfaces interfaces;
  private final SendFailures failures;
  private final Echoes echoes;
  private final boolean everywhere;
  private final @Nullable Overflows overflows;

  /** Without one, the listening channel sends too. */
  private @Nullable SendingSocket outlet;

  private boolean bursting;
  private int drained;
  private long emptiedUs;

  private UdpPort(
      DatagramChannel channel,
      SendingSocket.Opener opener,
      SelectionKey key,
      boolean everywhere,
      Zones zones,
      Interfaces interfaces,
      Consumer<String> warn) {
    this.key = key;
    this.channel = channel;
    this.everywhere = everywhere;
    this.zones = zones;
    this.interfaces = interfaces;
    echoes = new Echoes(warn);
    failures = new SendFailures(warn, UdpPort::nowUs);
    Optional<Integer> socket = Linux.descriptorOf(channel);
    receiver = socket.isPresent() ? new BatchReceiver(socket.get()) : new ChannelReceiver(channel);
    if (socket.isPresent()) {
      SocketOptions options = new SocketOptions();
      overflows = new Overflows(options, socket.get(), warn);
      try {
        outlet = SendingSocket.beside(channel, opener, options);
      } catch (IOException e) {
        warn.accept(
            "one stuck interface can hold up the others, and packets may be fragmented: "
                + e.getMessage());
      }
      sender = new NativeSender(outlet == null ? socket.get() : outlet.descriptor);
      batch = new BatchSender(usualWay);
    } else {
      overflows = null;
      sender = null;
      batch = null;
    }
    if (everywhere && receiver instanceof BatchReceiver batches) {
      batches.report(paths);
    }
  }

  public static UdpPort bind(
      Address listen, Zones zones, Interfaces interfaces, Selector selector, Consumer<String> warn)
      throws IOException {
    DatagramChannel channel = bound(listen, zones);
    return new UdpPort(
        channel,
        () -> open(listen),
        channel.register(selector, SelectionKey.OP_READ),
        listen.isWildcard(),
        zones,
        interfaces,
        warn);
  }

  /** Throws if {@link #bind} would. It reads and sends nothing. */
  public static void check(Address listen, Zones zones) throws IOException {
    bound(listen, zones).close();
  }

  private static DatagramChannel bound(Address listen, Zones zones) throws IOException {
    DatagramChannel channel = open(listen);
    try {
      channel.bind(local(listen, zones));
    } catch (IOException | UnsupportedAddressTypeException e) {
      channel.close();
      String why = e instanceof IOException ? e.getMessage() : "IPv6 is not available";
      throw new IOException("cannot listen on " + listen + ": " + why, e);
    }
    return channel;
  }

  private static DatagramChannel open(Address listen) throws IOException {
    DatagramChannel channel =
        listen.isV4() ? DatagramChannel.open(StandardProtocolFamily.INET) : DatagramChannel.open();
    channel.setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES);
    channel.setOption(StandardSocketOptions.SO_SNDBUF, BUFFER_BYTES);
    channel.setOption(StandardSocketOptions.SO_BROADCAST, true).configureBlocking(false);
    if (!listen.isWildcard()) {
      // The address may come later, from DHCP or a VPN. The option serves IPv6 too.
      Linux.descriptorOf(channel)
          .ifPresent(
              socket -> new SocketOptions().set(socket, Linux.IPPROTO_IP, Linux.IP_FREEBIND, 1));
    }
    return channel;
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
    drained =
        receiver.receive(
            MAX_DATAGRAMS_A_CYCLE, echoes.areAwaited() ? notingEchoes(intake) : intake);
    emptiedUs = drained < MAX_DATAGRAMS_A_CYCLE ? nowUs : emptiedUs;
    if (overflows != null) {
      overflows.look(nowUs);
    }
    return intake.latestUs();
  }

  private Receiver.Sink notingEchoes(Intake intake) {
    return (from, datagram, length, ageUs) -> {
      echoes.onHeard(from);
      intake.take(from, datagram, length, ageUs);
    };
  }

  /** Whether so much came in the last cycle that a few milliseconds more could overflow. */
  public boolean isFlooded() {
    return drained > MAX_DATAGRAMS_A_CYCLE / 8;
  }

  /** What that sends may wait for the rest of it, and has left when this returns. */
  public void burst(Runnable sends) {
    bursting = true;
    sends.run();
    bursting = false;
    train.flush();
    if (batch != null) {
      batch.flush();
    }
  }

  public void send(Address to, byte[] bytes, int length) {
    ReturnPaths.Path path = everywhere ? paths.to(to) : null;
    if (path != null
        && !path.isUsual()
        && openSender() instanceof NativeSender open
        && open.sendFrom(path.local, path.interfaceIndex, to, bytes, length)
        && !path.noteSendAndDoubt()) {
      return;
    }
    // The kernel's own choice also stands in for a return path that is gone, or in doubt.
    if (everywhere && Zones.needsOne(to)) {
      out.clear().put(bytes, 0, length).flip();
      List<Integer> indexes = zones.indexesFor(to, interfaces.links());
      indexes.forEach(zone -> transmit(to, zone));
      if (indexes.isEmpty()) {
        failures.note(to, "its interface is down, or has no IPv6");
      }
    } else if (Knocker.isKnock(bytes, length)) {
      broadcast(to, bytes, length);
    } else if (bursting && SEGMENTS) {
      train.add(to, bytes, length);
    } else if (bursting && batch != null) {
      batch.add(to, bytes, length);
    } else {
      usualWay.send(to, bytes, 0, length);
    }
  }

  /**
   * Only for the limited broadcast address does the kernel choose the interface by the source. A
   * knock's tag covers its source, so the copies from the other addresses are ignored.
   */
  private void broadcast(Address to, byte[] bytes, int length) {
    long unsent = unsent();
    boolean sent = false;
    if (openSender() instanceof NativeSender open) {
      for (Address source : interfaces.sourcesOf(to)) {
        sent |= open.sendFrom(source, 0, Address.v4(LIMITED_BROADCAST, to.port()), bytes, length);
      }
    }
    if (!sent) {
      usualWay.send(to, bytes, 0, length);
    }
    // Only the likeliest network is judged, since a firewall may rightly shut the others.
    List<LocalNetwork> networks = interfaces.networks();
    if (unsent() == unsent
        && !isFlooded()
        && !networks.isEmpty()
        && networks.getFirst().broadcast().equals(to)) {
      echoes.onSent(networks.getFirst(), nowUs());
    }
  }

  public void endCycle() {
    echoes.onCycleEnd();
  }

  /** Once the channel is closed, its descriptor may be another's. */
  private @Nullable NativeSender openSender() {
    return channel.isOpen() ? sender : null;
  }

  /** Leaves the source and the route to the kernel. */
  private final class UsualWay implements PacketTrain.Exit, BatchSender.Exit {
    @Override
    public void send(Address to, byte[] bytes, int offset, int length) {
      // The channel is slower, but it can tell why the kernel refuses.
      if (!(openSender() instanceof NativeSender open && open.send(to, bytes, offset, length))) {
        out.clear().put(bytes, offset, length).flip();
        transmit(to, 0);
      }
    }

    @Override
    public int socket() {
      return openSender() instanceof NativeSender open ? open.socket() : -1;
    }

    @Override
    public void refused(Address to, byte[] datagram, int length) {
      out.clear().put(datagram, 0, length).flip();
      transmit(to, 0);
    }

    @Override
    public boolean sendSegments(Address to, byte[] bytes, int length, int segmentBytes) {
      return openSender() instanceof NativeSender open
          && open.sendSegments(to, bytes, length, segmentBytes);
    }
  }

  private void transmit(Address to, int zone) {
    try {
      var target = zone == 0 ? Addresses.toSocket(to) : Addresses.toSocket(to, zone);
      if (!offer(target) && !(replaceOutlet() && offer(target))) {
        failures.note(to, "the socket's buffer is full");
      }
    } catch (IOException e) {
      failures.note(to, String.valueOf(e.getMessage()));
    } catch (UnsupportedAddressTypeException _) {
      failures.note(to, "listen on [::] for IPv6 too");
    }
  }

  /** Returns false if the socket is full. */
  private boolean offer(InetSocketAddress target) throws IOException {
    if (!(outlet instanceof SendingSocket socket) || !channel.isOpen()) {
      return channel.send(out.rewind(), target) > 0;
    }
    try {
      return socket.channel.send(out.rewind(), target) > 0;
    } catch (IOException refused) {
      if (!socket.wasTooLong()) {
        throw refused;
      }
      // Its loss makes the link use a smaller size (L13). If there is none, it must be fragmented.
      return out.limit() > Promised.LEAST_DATAGRAM_BYTES || channel.send(out.rewind(), target) > 0;
    }
  }

  private boolean replaceOutlet() {
    if (outlet == null
        || sender == null
        || !(outlet.replace().orElse(null) instanceof SendingSocket next)) {
      return false;
    }
    outlet = next;
    sender.moveTo(next.descriptor);
    return true;
  }

  /** What this machine has lately done to the node's datagrams. */
  public List<Trouble> troubles() {
    Stream<Trouble> drops = overflows == null ? Stream.empty() : overflows.trouble().stream();
    return Stream.of(echoes.trouble(nowUs()).stream(), drops, failures.troubles())
        .flatMap(each -> each)
        .toList();
  }

  /** How many datagrams came while the socket was full. */
  public long unread() {
    return overflows == null || !channel.isOpen() ? 0 : overflows.count();
  }

  /** How many datagrams this machine's own kernel would not take. */
  public long unsent() {
    return failures.count();
  }

  @Override
  public void close() throws IOException {
    channel.close();
    if (outlet != null) {
      outlet.close();
    }
  }

  private static InetSocketAddress local(Address listen, Zones zones) throws IOException {
    if (!Zones.needsOne(listen)) {
      return Addresses.toSocket(listen);
    }
    List<Integer> indexes = zones.indexesFor(listen, Zones.present());
    if (indexes.size() != 1) {
      throw new IOException("name an interface that is up, as in [fe80::1%eth0]");
    }
    return Addresses.toSocket(listen, indexes.getFirst());
  }

  private static Optional<Address> usualSource(Address peer) {
    return Interfaces.sourceFor(Addresses.toSocket(peer)).map(ip -> Address.of(ip.getAddress(), 0));
  }

  private static long nowUs() {
    return System.nanoTime() / 1000;
  }
}
