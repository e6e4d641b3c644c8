package harrow.node.socket;

import harrow.node.clients.Notice;
import harrow.node.clients.Switchboard;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The listening socket, and the connections that came from it. */
public final class ClientSocket implements Closeable {
  /** A node that is this late was starved or stopped, which is not held against a client (O12). */
  public static final long AWAY_US = 25_000;

  /** One more is told so, and closed. */
  private static final int MAX_CLIENTS = 256;

  /** After a failure to accept, as when descriptors have run out. New clients wait meanwhile. */
  private static final long PAUSE_US = 100_000;

  private final Path path;
  private final ServerSocketChannel server;
  private final SelectionKey accepting;
  private final Consumer<String> warn;
  private final Switchboard switchboard;
  final Budget budget = new Budget();
  private final Page page;
  private final List<Connection> connections = new ArrayList<>();
  private long resumeAtUs = Long.MAX_VALUE;
  private boolean failing;
  private boolean stopping;
  private int cutShort;

  public ClientSocket(
      Path path, Selector selector, Switchboard switchboard, Self self, Consumer<String> warn)
      throws IOException {
    this.path = path;
    this.warn = warn;
    this.switchboard = switchboard;
    page = new Page(self);
    server = SocketFile.bind(path);
    accepting = server.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
  }

  /** What clients are told from now on is true as of this time. */
  public void beginCycle(long nowUs) {
    budget.beginCycle(nowUs);
  }

  public void onReady(long nowUs, SelectionKey key) throws IOException {
    if (key.attachment() instanceof Connection connection) {
      connection.onReady(nowUs, connections.size());
    } else {
      accept(nowUs, key.selector());
    }
  }

  /** Hands each client what is queued for it, as far as its socket takes it. */
  public void flush() {
    for (Connection connection : connections) {
      connection.flush();
    }
  }

  /** Closes connections that are over, and returns when the node should next run a cycle. */
  public long reap(long nowUs) throws IOException {
    if (server.isOpen() && switchboard.hasStopped()) {
      close();
      connections.forEach(connection -> connection.finish(nowUs));
    }
    if (resumeAtUs <= nowUs) {
      resumeAtUs = Long.MAX_VALUE;
      if (server.isOpen()) {
        accepting.interestOps(SelectionKey.OP_ACCEPT);
      }
    }
    long nextUs = resumeAtUs;
    // All in one pass: each cycle tries every stalled socket again, which for hundreds takes long.
    if (stopping) {
      Heir.takeOver(connections.stream().flatMap(each -> each.due(nowUs).stream()).toList(), page);
    }
    List<Connection> over = new ArrayList<>();
    for (Connection connection : connections) {
      if (connection.letGo() || connection.isOver(nowUs)) {
        over.add(connection);
      } else {
        nextUs = Math.min(nextUs, connection.tend(nowUs));
      }
    }
    for (Connection connection : over) {
      drop(nowUs, connection);
    }
    return over.isEmpty() ? nextUs : nowUs;
  }

  /** Leaves every group, and then sees that each client can read what it is owed. */
  public void stop(long nowUs) {
    switchboard.stop(nowUs);
    connections.forEach(connection -> connection.giveGrace(nowUs));
    stopping = true;
  }

  /** Whether the store of a node that has left its groups is still needed. */
  public boolean awaitsAcks(long nowUs) {
    return connections.stream().anyMatch(connection -> connection.awaitsAcks(nowUs));
  }

  public boolean hasStopped() {
    return !server.isOpen() && connections.isEmpty();
  }

  /** How many clients the stop left without all that was queued for them. */
  public int cutShort() {
    return cutShort;
  }

  /** Whether any client has been moving bulk since this was last asked. */
  public boolean isBusy() {
    boolean busy = false;
    for (Connection connection : connections) {
      busy |= connection.isBusy();
    }
    return busy;
  }

  public int clients() {
    return connections.size();
  }

  /**
   * Takes no more clients. The path is given up only once, since it may be another node's later.
   */
  @Override
  public void close() throws IOException {
    if (server.isOpen()) {
      Files.deleteIfExists(path);
      server.close();
    }
  }

  private void accept(long nowUs, Selector selector) throws IOException {
    SocketChannel channel;
    try {
      channel = server.accept();
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        warn.accept("new clients must wait: " + e.getMessage());
      }
      failing = true;
      accepting.interestOps(0);
      resumeAtUs = nowUs + PAUSE_US;
      return;
    }
    if (channel == null) {
      return;
    }
    Connection connection = new Connection(nowUs, channel, selector, switchboard, budget, page);
    if (connections.size() < MAX_CLIENTS) {
      connections.add(connection);
    } else {
      String reason = "this node already has " + MAX_CLIENTS + " clients";
      connection.tell(new Notice.Rejected(reason, null, null));
      connection.flush();
      connection.close(nowUs);
    }
  }

  private void drop(long nowUs, Connection connection) throws IOException {
    connections.remove(connection);
    cutShort += stopping && connection.backlogBytes() > 0 ? 1 : 0;
    connection.close(nowUs);
  }
}
