package harrow.bridge;

import com.sun.management.UnixOperatingSystemMXBean;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Priority;
import harrow.client.Send;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttEncoder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The running bridge: a TCP port, one client of the node, and one event loop that owns all state.
 *
 * <p>It stays in a group once it has used it, so that a sensor which connects for each reading does
 * not cost the group two rekeys each time.
 */
public final class Bridge implements AutoCloseable {
  static final int MOST_PACKET_BYTES = Payload.MAX_BYTES + 1024;
  private static final int MOST_EVENTS_QUEUED = 256;

  /** For the node's socket, the JVM, and connections that were accepted only to be closed. */
  private static final int SPARE_DESCRIPTORS = 64;

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Semaphore eventRoom = new Semaphore(MOST_EVENTS_QUEUED);
  private final Set<String> required = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final long mostConnections = descriptorLimit() - SPARE_DESCRIPTORS;
  private final Broker broker;
  private final Client client;
  private final ChannelFuture bound;
  private int connections;

  private Bridge(Path socket, InetSocketAddress listen, Passwords passwords, Consumer<String> log)
      throws IOException {
    Groups groups = new NodeGroups();
    broker = new Broker(log, groups, Uptime::nowMs, new Spare(Spare.MOST_BYTES));
    client = Client.connect(socket, this::pass, Uptime::nowMs);
    var _ = loop.scheduleWithFixedDelay(broker::tick, 0, Clocks.TICK_MS, TimeUnit.MILLISECONDS);
    bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            // A client without a keep-alive that has vanished would hold its place for ever.
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    admit(channel, groups, passwords);
                  }
                })
            .bind(listen)
            .awaitUninterruptibly();
    bound.channel().closeFuture().addListener(_ -> failure.complete("its port has closed"));
    loop.terminationFuture().addListener(_ -> failure.complete("its event loop has ended"));
  }

  /**
   * Connects to the node at this socket, and starts to accept MQTT clients. The log must never
   * wait.
   */
  public static Bridge start(
      Path socket, InetSocketAddress listen, Passwords passwords, Consumer<String> log)
      throws IOException {
    NettyLog.sendTo(log);
    Bridge bridge = new Bridge(socket, listen, passwords, log);
    Throwable failure = bridge.bound.cause();
    if (failure != null) {
      bridge.close();
      throw new IOException(
          "cannot listen on %s:%d (%s): choose another --listen"
              .formatted(listen.getHostString(), listen.getPort(), failure.getMessage()),
          failure);
    }
    return bridge;
  }

  private static long descriptorLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  private void admit(Channel channel, Groups groups, Passwords passwords) {
    if (connections >= mostConnections) {
      broker.log("refused " + channel.remoteAddress() + ": no more fit within `ulimit -n`");
      var _ = channel.close();
      return;
    }
    connections++;
    channel.closeFuture().addListener(_ -> connections--);
    SocketChannel socket = (SocketChannel) ((AbstractNioChannel) channel).unsafe().ch();
    channel.pipeline().addLast(new Arrivals(new TcpSocket(socket), broker::nowMs));
    serve(channel.pipeline(), broker, groups, passwords);
  }

  static void serve(ChannelPipeline pipeline, Broker broker, Groups groups) {
    serve(pipeline, broker, groups, Passwords.NONE);
  }

  static void serve(ChannelPipeline pipeline, Broker broker, Groups groups, Passwords passwords) {
    pipeline.addLast(
        new MqttDecoder(MOST_PACKET_BYTES),
        MqttEncoder.INSTANCE,
        new Doorway(broker, groups, passwords));
  }

  public int port() {
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** Joins a group before any client has asked for it. The bridge fails if it cannot stay. */
  public CompletableFuture<Event.View> join(String group) {
    required.add(group);
    return client.join(group);
  }

  /** Waits until the bridge can serve no more, and returns why. */
  public String awaitFailure() {
    return failure.join();
  }

  /** Drops the clients, and gives their wills and queued publications a few seconds to go out. */
  public void finish() {
    if (loop.isShuttingDown()) {
      return;
    }
    var _ = bound.channel().config().setAutoRead(false);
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
      broker.log("the bridge is stopping, and what has not gone out is lost");
    }
  }

  @Override
  public void close() {
    client.close();
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void pass(Event event) {
    eventRoom.acquireUninterruptibly();
    loop.execute(() -> {
      eventRoom.release();
      try {
        broker.tick();
        broker.on(event);
      } catch (RuntimeException | Error bug) {
        // To go on would leave subscribers with a gap that they cannot see.
        failure.complete("internal error: " + bug);
      }
      if (event instanceof Event.Left(String group, String reason, _)
          && required.contains(group)
          && !Groups.PASSING.contains(reason)) {
        failure.complete("it is out of " + group + ": " + reason);
      }
    });
  }

  private final class NodeGroups implements Groups {
    private final Map<Priority, Lanes> lanes = new EnumMap<>(Priority.class);

    @Override
    public CompletableFuture<Optional<String>> join(String group) {
      return client
          .join(group)
          .handleAsync((_, failure) -> Optional.ofNullable(failure).map(Bridge::reason), loop);
    }

    @Override
    public CompletableFuture<Outcome> send(Send send) {
      return lanes.computeIfAbsent(send.priority(), _ -> new Lanes(this::start)).send(send);
    }

    private CompletableFuture<Outcome> start(Send send) {
      return client.trySend(send).thenApplyAsync(outcome -> outcome, loop);
    }
  }

  private static String reason(Throwable failure) {
    return String.valueOf((failure.getCause() == null ? failure : failure.getCause()).getMessage());
  }
}
