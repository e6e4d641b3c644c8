package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Lines of JSON over one socket. Writes have their own thread: a listener that waited to write to a
 * node that is waiting to be read would wait for ever.
 */
final class Connection implements AutoCloseable {
  private static final int HELLO_TIMEOUT_S = 10;
  private static final int FLUSH_TIMEOUT_S = 2;
  private static final JsonNode END = MissingNode.getInstance();

  /** How far a node's clock may stray from its machine's uptime. */
  private static final long STRAY_MS = 100;

  private final SocketChannel channel;
  private final LongSupplier clock;
  private final JsonLines.Reader lines;
  // Sends, the only requests that come in bulk, are bounded by the client's window.
  private final BlockingQueue<JsonNode> requests = new LinkedBlockingQueue<>();
  private final Thread writer =
      Thread.ofPlatform().daemon().name("harrow-writer").unstarted(this::writeAll);
  private final CompletableFuture<Boolean> writtenOut = new CompletableFuture<>();
  private volatile boolean mustFlush;
  private Runnable afterBatch = () -> {};
  private String node = "";
  private boolean expectsOthers;
  private JsonNode supports = MissingNode.getInstance();
  private long originMs;

  private Connection(SocketChannel channel, LongSupplier clock) throws IOException {
    this.clock = clock;
    this.channel = channel;
    this.lines = new JsonLines.Reader(Channels.newInputStream(channel), this::beforeRead);
  }

  static Connection open(Path socket, LongSupplier clock) throws IOException {
    long dialledMs = clock.getAsLong();
    NodeSocket.requireTrusted(socket);
    Connection connection = new Connection(SocketChannel.open(StandardProtocolFamily.UNIX), clock);
    CompletableFuture<Void> greeted = new CompletableFuture<>();
    var _ =
        greeted
            .orTimeout(HELLO_TIMEOUT_S, TimeUnit.SECONDS)
            .whenComplete((_, failure) -> {
              if (failure != null) {
                connection.close();
              }
            });
    try {
      connection.dial(socket);
    } catch (IOException e) {
      greeted.completeExceptionally(e);
      throw e;
    }
    try {
      connection.greet(dialledMs);
      greeted.complete(null);
      return connection;
    } catch (IOException e) {
      greeted.completeExceptionally(e);
      throw noGreeting(socket, e);
    }
  }

  private static IOException noGreeting(Path socket, IOException cause) {
    return new IOException(
        "no greeting from " + socket + ": is a Harrow node running there?", cause);
  }

  /** It waits while the queue of a frozen node's socket is full, until the connection is closed. */
  private void dial(Path socket) throws IOException {
    try {
      channel.connect(UnixDomainSocketAddress.of(socket));
    } catch (ClosedChannelException e) {
      throw noGreeting(socket, e);
    } catch (IOException e) {
      throw new IOException(
          denied(e)
              ? "no permission to use " + socket + ": join the group that owns it, or use sudo"
              : noNodeAt(socket),
          e);
    }
  }

  static String noNodeAt(Path socket) {
    return "no node is running at " + socket + ": start one with `harrow node`";
  }

  /** The JDK reports EACCES as a BindException, on connect too. */
  static boolean denied(IOException e) {
    return e instanceof BindException;
  }

  private void greet(long dialledMs) throws IOException {
    JsonNode hello = read();
    if (!Wire.text(hello, "event").equals("hello") || hello.path("protocol").asInt() != 1) {
      throw new IOException("expected a hello of protocol 1, but got " + hello);
    }
    node = Wire.text(hello, "node");
    expectsOthers = hello.path("expects_others").asBoolean();
    supports = hello.path("supports");
    // If the client's clock is the machine's uptime, it does not matter how late the hello is read.
    long startedMs = hello.path("started_ms").asLong();
    long saidMs = hello.path("clock_ms").asLong();
    long latestMs = clock.getAsLong() - saidMs;
    boolean shared = startedMs >= dialledMs - saidMs - STRAY_MS && startedMs <= latestMs + STRAY_MS;
    originMs = shared ? startedMs : latestMs;
    writer.start();
  }

  /** When the node's clock began, on the client's. */
  long originMs() {
    return originMs;
  }

  boolean supports(String op, String field) {
    return Wire.texts(supports, op).contains(field);
  }

  boolean expectsOthers() {
    return expectsOthers;
  }

  String node() {
    return node;
  }

  /** Only the thread that reads may call this. */
  void afterEachBatch(Runnable task) {
    afterBatch = task;
  }

  private void beforeRead() {
    afterBatch.run();
  }

  /** The time for which an event has waited to be read is taken from its time left. */
  JsonNode read() throws IOException {
    JsonNode event = lines.read();
    if (event.get("expires_ms") instanceof JsonNode left
        && event.get("clock_ms") instanceof JsonNode then) {
      long waitedMs = Math.max(0, clock.getAsLong() - originMs - then.asLong() - STRAY_MS);
      ((ObjectNode) event).put("expires_ms", Math.max(0, left.asLong() - waitedMs));
      if (event.get("fresh_ms") instanceof JsonNode fresh) {
        ((ObjectNode) event).put("fresh_ms", Math.max(0, fresh.asLong() - waitedMs - 2 * STRAY_MS));
      }
    }
    return event;
  }

  void write(JsonNode request) {
    requests.add(request);
  }

  void writeBeforeClose(JsonNode request) {
    mustFlush = true;
    write(request);
  }

  /** Ends the writing, and waits a while for the socket to take what must not be dropped. */
  void flush() {
    if (mustFlush) {
      requests.add(END);
      writtenOut.completeOnTimeout(false, FLUSH_TIMEOUT_S, TimeUnit.SECONDS).join();
    }
  }

  private void writeAll() {
    try {
      JsonLines.Writer out = new JsonLines.Writer(Channels.newOutputStream(channel));
      List<JsonNode> batch = new ArrayList<>();
      for (boolean last = false; !last; ) {
        batch.add(requests.take());
        requests.drainTo(batch);
        last = batch.removeIf(JsonNode::isMissingNode);
        out.write(batch);
        batch.clear();
      }
    } catch (IOException | InterruptedException ended) {
      // The reader reports the end, once it has read all that the node had still to say.
    } finally {
      writtenOut.complete(true);
    }
  }

  @Override
  public void close() {
    writer.interrupt();
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
