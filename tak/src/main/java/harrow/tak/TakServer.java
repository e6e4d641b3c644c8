package harrow.tak;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import harrow.crypto.SavedText;
import harrow.serving.NettyLog;
import harrow.serving.Port;
import harrow.serving.Uptime;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The running server: a TCP port, one client of the node, and one thread that owns all state. */
public final class TakServer implements AutoCloseable {
  /** Overflow closes the new one. */
  static final int MAX_CLIENTS = 2048;

  /** Changes are gathered for so long, since a write for each event and client costs too much. */
  private static final long GATHER_MS = 50;

  /** So many clients' files are synced side by side. */
  private static final int SYNC_THREADS = 8;

  private static final long SWEEP_S = 30;
  private static final Duration FINISH = Duration.ofSeconds(10);

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final ExecutorService syncs =
      Executors.newFixedThreadPool(
          SYNC_THREADS, Thread.ofPlatform().name("sync").daemon().factory());
  private final NodeLink node;
  private final Duration keep;
  private final Consumer<String> log;
  private volatile @Nullable SharedMap map;
  private boolean isGathering;

  /** Chat is kept for {@code keep}. The log must never wait. */
  public TakServer(String group, Duration keep, Consumer<String> log) {
    this.keep = keep;
    this.log = log;
    NettyLog.sendTo(log);
    node = new NodeLink(group, loop, log, failure::complete);
    loop.terminationFuture().addListener(_ -> failure.complete("its event loop has ended"));
  }

  private void every(long seconds, Runnable task) {
    loop.next()
        .scheduleWithFixedDelay(task, seconds, seconds, SECONDS)
        .addListener(ended -> failure.complete(String.valueOf(ended.cause())));
  }

  /**
   * Joins the group at the node with this socket, and goes on with what an earlier run has left in
   * that directory. It may be tried again if no node is there.
   */
  public TakServer join(Path socket, Path directory) throws IOException, InterruptedException {
    node.connect(socket);
    Unsaved disk;
    SequencedMap<Long, Unsaved.Held> left;
    try {
      var machine =
          new Unsaved.Machine(Uptime.boot(), Uptime::nowMs, System::currentTimeMillis, syncs, loop);
      // Only the device that may have saved a line of chat knows its token.
      disk = Unsaved.open(directory.resolve(node.device()), machine, log);
      left = disk.read();
    } catch (IOException e) {
      throw new IOException(
          "cannot use %s: %s; give --state".formatted(directory, SavedText.reason(e)), e);
    }
    loop.terminationFuture().addListener(_ -> disk.close());
    if (!left.isEmpty()) {
      log.accept("markers or chat that the last run had yet to share: " + left.size());
    }
    SharedMap joined =
        new SharedMap(
            new Picture(Uptime::nowMs, this::onChange), node, keep, Uptime::nowMs, disk, log);
    map = joined;
    node.join(joined);
    Bookmark bookmark = disk.bookmark();
    loop.execute(() -> {
      joined.chat.start(bookmark);
      joined.outbox.resume(
          left,
          notice ->
              log.accept("for a client of the last run: " + notice.replaceAll("\\p{C}", " ")));
    });
    every(1, joined::tick);
    every(SWEEP_S, joined.picture::sweep);
    return this;
  }

  private SharedMap map() {
    return Objects.requireNonNull(map);
  }

  /** Returns the port. */
  public int listen(InetSocketAddress address, Doorway doorway) throws IOException {
    every(1, doorway::review);
    return Port.open(
            loop,
            address,
            (channel, socket) ->
                doorway.consider(
                    channel, socket, () -> admit(channel), why -> refuse(channel, why)))
        .number();
  }

  private void admit(Channel channel) {
    if (connections.size() >= MAX_CLIENTS) {
      refuse(channel, MAX_CLIENTS + " clients are connected already");
      return;
    }
    Connection connection = new Connection(channel, map(), log);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
    connection.start();
  }

  private void refuse(Channel channel, String why) {
    log.accept("refused " + channel.remoteAddress() + ": " + why);
    var _ = channel.close();
  }

  private void onChange() {
    if (!isGathering) {
      isGathering = true;
      var _ =
          loop.schedule(
              () -> {
                isGathering = false;
                List.copyOf(connections).forEach(Connection::write);
              },
              GATHER_MS,
              MILLISECONDS);
    }
  }

  /** Waits until it can serve no more, and says why. */
  public String awaitFailure() {
    return failure.join();
  }

  /** Gives the node some time to save what waits for it, and tells the senders of the rest. */
  public void finish() throws InterruptedException {
    long endMs = Uptime.nowMs() + FINISH.toMillis();
    while (ask(() -> map().outbox.size() + (map().chat.isSaved() ? 0 : 1)) > 0
        && Uptime.nowMs() < endMs) {
      Thread.sleep(GATHER_MS);
    }
    int left = ask(this::abandon);
    if (left > 0) {
      log.accept("stopping with markers or chat that the node has not saved: " + left);
    }
  }

  private int abandon() {
    int left = map().outbox.abandon();
    List.copyOf(connections).forEach(Connection::write);
    return left;
  }

  private int ask(Supplier<Integer> count) {
    return loop.isShuttingDown() ? 0 : CompletableFuture.supplyAsync(count, loop).join();
  }

  @Override
  public void close() {
    node.close();
    loop.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    syncs.shutdown();
  }
}
