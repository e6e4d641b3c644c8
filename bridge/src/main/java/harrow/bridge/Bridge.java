package harrow.bridge;

import static harrow.client.HarrowException.PASSING;

import com.sun.management.UnixOperatingSystemMXBean;
import harrow.client.Event;
import harrow.client.KeptEvent;
import harrow.client.Payload;
import harrow.client.StoreEvent;
import harrow.serving.NettyLog;
import harrow.serving.Port;
import harrow.serving.Uptime;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The running bridge: a TCP port, one client of the node, and one event loop that owns all state.
 *
 * <p>It stays in a group once it has used it, so that a sensor which connects for each reading does
 * not cost the group two rekeys each time.
 */
public final class Bridge implements AutoCloseable {
  /** Far more than a group carries, so that a refusal can name the topic, and for SUBSCRIBEs. */
  static final int MOST_PACKET_BYTES = 1 << 20;

  /** Enough for the largest will. A stranger can make the bridge hold no more. */
  private static final int MOST_CONNECT_BYTES = 2 * Payload.MAX_BYTES;

  private static final int MOST_ID_BYTES = 65_535;
  private static final int MOST_EVENTS_QUEUED = 256;
  private static final int MOST_UNFLUSHED = 256;

  /** For the node's socket, the JVM, and connections that were accepted only to be closed. */
  private static final int SPARE_DESCRIPTORS = 64;

  private final EventLoopGroup loop;
  private final Semaphore eventRoom = new Semaphore(0);
  private final Set<String> required = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final long mostConnections = descriptorLimit() - SPARE_DESCRIPTORS;
  private final Set<Channel> channels = new HashSet<>();
  private final Broker broker;
  private final NodeGroups groups;
  private final Settings settings;
  private volatile Optional<Channel> server = Optional.empty();
  private Optional<SessionFiles> files = Optional.empty();
  private final Optional<Autosave> autosave;
  private Access access;

  /**
   * What the operator has chosen.
   *
   * @param keep how long publications of QoS 1 are kept for devices that are away, if at all
   * @param welcome whether a connection may go on to its password
   */
  public record Settings(
      InetSocketAddress listen,
      Access access,
      LocalTopics local,
      StatePlace state,
      Optional<Duration> keep,
      Predicate<SocketChannel> welcome) {}

  private Bridge(EventLoopGroup loop, Settings settings, Consumer<String> log) throws IOException {
    this.loop = loop;
    this.settings = settings;
    access = settings.access();
    groups =
        new NodeGroups(
            loop,
            settings.keep(),
            event -> pass(() -> on(event)),
            event -> pass(() -> on(event)),
            (event, acknowledge) -> pass(() -> on(event, acknowledge)),
            event -> pass(() -> onFollowed(event)));
    NettyLog.sendTo(log);

    broker =
        new Broker(
            log,
            groups,
            Uptime::nowMs,
            settings.local(),
            new Spare(Spare.MOST_BYTES),
            RetainedRoom.ofThisProcess());
    eventRoom.release(MOST_EVENTS_QUEUED);
    autosave = restore(settings.state());
    var _ =
        loop.scheduleWithFixedDelay(
            () -> failOnBug(this::tick), 0, Broker.TICK_MS, TimeUnit.MILLISECONDS);
    loop.terminationFuture().addListener(_ -> failure.complete("its event loop has ended"));
  }

  /** Takes up the sessions of the last run. The log must never wait. */
  public static Bridge open(Settings settings, Consumer<String> log) throws IOException {
    return new Bridge(new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()), settings, log);
  }

  /** Connects to the node at this socket. It may be tried until it has succeeded once. */
  public void connect(Path socket) throws IOException {
    groups.connect(socket);
  }

  /** Starts to accept MQTT clients, unless it has. Local topics need no node for that. */
  public void listen() throws IOException {
    if (server.isPresent()) {
      return;
    }
    Port port =
        Port.open(
            loop,
            settings.listen(),
            (channel, socket) -> {
              if (settings.welcome().test(socket)) {
                admit(channel);
              } else {
                turnAway(
                    channel,
                    "its user may not open the node's socket, or it has closed already: see --password-file and --allow-anonymous");
              }
            });
    server = Optional.of(port.channel());
    port.channel().closeFuture().addListener(_ -> failure.complete("its port has closed"));
  }

  private Optional<Autosave> restore(StatePlace state) throws IOException {
    try {
      files = Optional.of(new SessionFiles(state));
      Autosave saver =
          new Autosave(broker, files.get(), Thread::startVirtualThread, System::currentTimeMillis);
      // Netty throws the task's own exception.
      return loop.submit(
              () -> {
                saver.restore();
                return Optional.of(saver);
              })
          .syncUninterruptibly()
          .getNow();
    } catch (IOException e) {
      if (state.chosen()) {
        close();
        throw e;
      }
      broker.log(
          "stored sessions will end with the bridge, unless you give --state: " + e.getMessage());
      return Optional.empty();
    }
  }

  private void tick() {
    broker.tick();
    autosave.ifPresent(Autosave::tick);
  }

  private static long descriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  private void admit(Channel channel) {
    if (channels.size() >= mostConnections) {
      turnAway(channel, "no more fit within `ulimit -n`");
      return;
    }
    channels.add(channel);
    channel.closeFuture().addListener(_ -> channels.remove(channel));
    access.tls().ifPresent(tls -> channel.pipeline().addLast(tls.handler(channel)));
    channel.pipeline().addLast(new FlushConsolidationHandler(MOST_UNFLUSHED, true));
    serve(channel.pipeline(), broker, () -> access.passwords());
  }

  private void turnAway(Channel channel, String why) {
    broker.log("refused " + channel.remoteAddress() + ": " + why);
    var _ = channel.close();
  }

  static void serve(ChannelPipeline pipeline, Broker broker, Supplier<Passwords> passwords) {
    BridgeFlag flag = new BridgeFlag();
    MqttDecoder decoder = new MqttDecoder(MOST_CONNECT_BYTES, MOST_ID_BYTES);
    pipeline.addLast(
        flag, decoder, MqttEncoder.INSTANCE, new Doorway(broker, passwords, flag, decoder));
  }

  public int port() {
    return ((InetSocketAddress) server.orElseThrow().localAddress()).getPort();
  }

  /**
   * Replaces the passwords and the certificate, and drops the clients that would not get in now.
   */
  public void reload(Access next) {
    loop.submit(
            () -> {
              access = next;
              for (Channel channel : List.copyOf(channels)) {
                if (channel.pipeline().get(Connection.class) instanceof Connection connection
                    && !connection.greeting().isAdmittedBy(next.passwords())) {
                  connection.drop("its password is no longer good");
                }
              }
            })
        .awaitUninterruptibly();
  }

  /**
   * Joins groups before any client has asked for them. The bridge fails if it cannot stay.
   *
   * @throws IOException if the node refuses one
   */
  public void join(List<String> groups) throws IOException, InterruptedException {
    required.addAll(groups);
    while (!tryToJoin(groups)) {
      Thread.sleep(Broker.TICK_MS);
    }
  }

  /** Returns false if the node is stopping, or away. */
  private boolean tryToJoin(List<String> groups) throws IOException {
    var joins =
        groups.stream()
            .map(group ->
                CompletableFuture.completedFuture(group).thenComposeAsync(broker::join, loop))
            .toList();
    for (CompletableFuture<Verdict> joined : joins) {
      if (!joined.join().succeeded() && !joined.join().isPassing()) {
        throw new IOException(joined.join().reason());
      }
    }
    return joins.stream().allMatch(joined -> joined.join().succeeded());
  }

  /** Waits until the bridge can serve no more, and returns why. */
  public String awaitFailure() {
    return failure.join();
  }

  /** Drops the clients, and gives their queued publications a few seconds to go out. */
  public synchronized void finish() {
    if (loop.isShuttingDown()) {
      return;
    }
    server.ifPresent(port -> port.config().setAutoRead(false));
    CompletableFuture<Boolean> drained = new CompletableFuture<>();
    var _ =
        loop.scheduleWithFixedDelay(
            () -> {
              if (broker.stop()) {
                drained.complete(true);
              } else if (broker.isOutOfTime()) {
                drained.complete(false);
              }
            },
            // A bridge that was paused has yet to look at its sockets.
            100,
            20,
            TimeUnit.MILLISECONDS);
    if (!drained.completeOnTimeout(false, Broker.LONGEST_STOP_MS, TimeUnit.MILLISECONDS).join()) {
      broker.log(Broker.STOPPING + ", and the publications that have not gone out are lost");
    }
    if (autosave.isPresent()
        && !loop.submit(autosave.get()::flush).awaitUninterruptibly(Broker.LONGEST_STOP_MS)) {
      broker.log(Broker.STOPPING + ", and some sessions are saved only as they were earlier");
    }
  }

  @Override
  public void close() {
    groups.close();
    end(loop);
    files.ifPresent(SessionFiles::close);
  }

  private static void end(EventLoopGroup loop) {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Moves an event from the library's thread to the loop, and holds the library while behind. */
  private void pass(Runnable handling) {
    eventRoom.acquireUninterruptibly();
    try {
      loop.execute(() -> {
        eventRoom.release();
        failOnBug(handling);
      });
    } catch (RejectedExecutionException closed) {
      eventRoom.release();
    }
  }

  /** To go on after a bug would leave subscribers with a gap that they cannot see. */
  private void failOnBug(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | Error bug) {
      failure.complete("internal error: " + bug);
    }
  }

  private void on(KeptEvent event, Runnable acknowledge) {
    broker.on(event, acknowledge);
  }

  private void onFollowed(KeptEvent event) {
    broker.onFollowed(event);
  }

  private void on(StoreEvent event) {
    broker.on(event);
  }

  private void on(Event event) {
    broker.on(event);
    if (event instanceof Event.Left left
        && required.contains(left.group())
        && !PASSING.contains(left.reason())) {
      failure.complete("it is out of " + left.group() + ": " + left.reason());
    }
  }
}
