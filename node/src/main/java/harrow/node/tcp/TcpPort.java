package harrow.node.tcp;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import harrow.node.udp.Addresses;
import harrow.protocol.api.Address;
import harrow.protocol.session.Sessions;
import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Carries datagrams to and from TCP addresses (W8). A relay only accepts connections, and any other
 * node only makes them. Sending never blocks, and there is no thread until TCP is used.
 */
public final class TcpPort implements Closeable {
  /** Connections that have yet to carry a session. Anybody can make them. */
  static final int MAX_UNPROVED = 512;

  /** One for each device of the largest fleet. */
  private static final int MAX_PROVED = 4096;

  /** While so many wait for the node, the connections are not read. */
  private static final int MAX_ARRIVED = 256;

  /** A connection that hears nothing for so long may be from an address that is no more. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private record Datagram(Address from, byte[] bytes) {}

  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Map<Address, Connection> unproved = new LinkedHashMap<>();
  private final Map<Address, Connection> proved = new LinkedHashMap<>();
  private final BlockingQueue<Datagram> arrived = new ArrayBlockingQueue<>(MAX_ARRIVED, true);
  private final AtomicBoolean announced = new AtomicBoolean();
  private final Consumer<TcpPort> onArrival;
  private boolean accepts;

  /** The argument is called from any thread, when {@link #drainTo} should be called next. */
  public TcpPort(Consumer<TcpPort> onArrival) {
    this.onArrival = onArrival;
  }

  /** Accepts connections there until the result is closed, and from now on makes none. */
  public synchronized Closeable listen(Address at) throws IOException {
    accepts = true;
    ServerSocket listener = new ServerSocket();
    try {
      listener.setReuseAddress(true);
      listener.bind(Addresses.toSocket(at.udp()), MAX_UNPROVED);
    } catch (IOException e) {
      listener.close();
      throw new IOException(
          "cannot listen on %s, which devices without UDP may need: %s"
              .formatted(at, e.getMessage()),
          e);
    }
    listeners.add(listener);
    Thread.startVirtualThread(() -> acceptAll(listener));
    return listener;
  }

  /** Returns whether the datagram was queued. Otherwise it is lost. */
  public synchronized boolean send(Address to, byte[] datagram, int length) {
    Connection connection = proved.getOrDefault(to, unproved.get(to));
    if (!accepts
        && (connection == null || connection.isClosed() || connection.isSilentFor(PATIENCE))) {
      connection = open(new Socket(), to);
    }
    if (connection == null) {
      return false;
    }
    if (Sessions.isSealed(datagram) && unproved.remove(to) != null) {
      add(proved, connection, MAX_PROVED);
    }
    return connection.send(Arrays.copyOf(datagram, length));
  }

  /** Hands over what has arrived so far. */
  public void drainTo(BiConsumer<Address, byte[]> receiver) {
    announced.set(false);
    List<Datagram> batch = new ArrayList<>();
    arrived.drainTo(batch);
    batch.forEach(datagram -> receiver.accept(datagram.from, datagram.bytes));
  }

  @Override
  public synchronized void close() throws IOException {
    accepts = true;
    unproved.values().forEach(Connection::close);
    proved.values().forEach(Connection::close);
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private void acceptAll(ServerSocket listener) {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        open(socket, Address.of(socket.getInetAddress().getAddress(), socket.getPort()).tcp());
      } catch (IOException _) {
        // The process may be out of descriptors, which idle connections will soon free.
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  private synchronized Connection open(Socket socket, Address peer) {
    for (var table : List.of(unproved, proved)) {
      if (table.remove(peer) instanceof Connection former) {
        former.close();
      }
    }
    Connection connection = new Connection(socket, peer, this::take);
    add(unproved, connection, MAX_UNPROVED);
    return connection.start();
  }

  /** Overflow closes the oldest connection of the machine that has most. */
  private static void add(Map<Address, Connection> table, Connection connection, int most) {
    table.values().removeIf(Connection::isClosed);
    if (table.size() == most) {
      var counts = table.keySet().stream().collect(groupingBy(Address::machine, counting()));
      Connection victim =
          Collections.max(
              table.values(),
              Comparator.comparing(each -> counts.getOrDefault(each.peer.machine(), 0L)));
      table.remove(victim.peer);
      victim.close();
    }
    table.put(connection.peer, connection);
  }

  private void take(Address from, byte[] datagram) throws InterruptedException {
    arrived.put(new Datagram(from, datagram));
    if (!announced.getAndSet(true)) {
      onArrival.accept(this);
    }
  }
}
