package harrow.web.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import harrow.serving.Port;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A port, and the one thread that serves it. */
public final class Server implements AutoCloseable {
  /** A browser opens up to six. Overflow closes the oldest that is not in use, or else the new. */
  static final int MOST_CONNECTIONS = 512;

  private static final int IDLE_S = 60;
  private static final int REVIEW_S = 1;

  private static final Site FOR_STRANGERS =
      (_, _) -> {
        throw new Refusal(
            HttpResponseStatus.FORBIDDEN,
            "this page is only for the users who may open the node's socket");
      };

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Map<Channel, Visit> visits = new LinkedHashMap<>();
  private final Consumer<String> log;

  /** The log must never wait. */
  public Server(Consumer<String> log) {
    this.log = log;
    Runnable review = () -> Map.copyOf(visits).forEach((channel, visit) -> visit.review(channel));
    var _ = loop.scheduleWithFixedDelay(review, REVIEW_S, REVIEW_S, SECONDS);
  }

  /** The thread on which the site is called. */
  public ScheduledExecutorService thread() {
    return loop.next();
  }

  /** Returns the port. Without TLS, only requests that name this machine's loopback are served. */
  public int listen(
      InetSocketAddress address, Optional<Function<Channel, SslHandler>> tls, Site site)
      throws IOException {
    return listen(address, tls, site, _ -> true);
  }

  /** The same for only those connections that are welcome. */
  public int listen(
      InetSocketAddress address,
      Optional<Function<Channel, SslHandler>> tls,
      Site site,
      Predicate<SocketChannel> welcome)
      throws IOException {
    return Port.open(
            loop,
            address,
            (channel, socket) -> {
              tls.ifPresent(handler -> channel.pipeline().addLast(handler.apply(channel)));
              admit(
                  channel,
                  new Visit(welcome.test(socket) ? site : FOR_STRANGERS, tls.isPresent(), log));
            })
        .number();
  }

  private void admit(Channel channel, Visit visit) {
    channel
        .pipeline()
        .addLast(idleness())
        .addLast(new HttpRequestDecoder(), new HttpResponseEncoder(), visit);
    visits.put(channel, visit);
    channel.closeFuture().addListener(_ -> visits.remove(channel));
    if (visits.size() > MOST_CONNECTIONS) {
      Channel spare =
          visits.entrySet().stream()
              .filter(each -> !each.getValue().isInUse())
              .map(Map.Entry::getKey)
              .findFirst()
              .orElse(channel);
      visits.remove(spare);
      var _ = spare.close();
    }
  }

  /** A file is one write, which on a slow network outlasts the timeout, so its progress counts. */
  static IdleStateHandler idleness() {
    return new IdleStateHandler(true, 0, 0, IDLE_S / 2, SECONDS);
  }

  /** Waits until the server has been closed. */
  public void await() throws InterruptedException {
    loop.terminationFuture().await();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }
}
