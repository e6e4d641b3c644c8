package harrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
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
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int HELLO_TIMEOUT_S = 10;

  /** How far a node's clock may stray from its machine's uptime. */
  private static final long STRAY_MS = 100;

  private final SocketChannel channel;
  private final BufferedReader lines;
  // Sends, the only requests that come in bulk, are bounded by the client's window.
  private final BlockingQueue<JsonNode> requests = new LinkedBlockingQueue<>();
  private final Thread writer =
      Thread.ofPlatform().daemon().name("harrow-writer").unstarted(this::writeAll);
  private String node = "";
  private long originMs;

  private Connection(SocketChannel channel) {
    this.channel = channel;
    this.lines = new BufferedReader(Channels.newReader(channel, UTF_8));
  }

  static Connection open(Path socket, LongSupplier clock) throws IOException {
    long dialledMs = clock.getAsLong();
    Connection connection = new Connection(dial(socket));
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
      connection.greet(dialledMs, clock);
      greeted.complete(null);
      return connection;
    } catch (IOException e) {
      greeted.completeExceptionally(e);
      throw new IOException("no greeting from " + socket + ": is a Harrow node running there?", e);
    }
  }

  private static SocketChannel dial(Path socket) throws IOException {
    NodeSocket.requireTrusted(socket);
    try {
      return SocketChannel.open(UnixDomainSocketAddress.of(socket));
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

  private void greet(long dialledMs, LongSupplier clock) throws IOException {
    JsonNode hello = read();
    if (!Wire.text(hello, "event").equals("hello") || hello.path("protocol").asInt() != 1) {
      throw new IOException("expected a hello of protocol 1, but got " + hello);
    }
    node = Wire.text(hello, "node");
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

  String node() {
    return node;
  }

  JsonNode read() throws IOException {
    String line = lines.readLine();
    if (line == null) {
      throw new EOFException();
    }
    return JSON.readTree(line);
  }

  void write(JsonNode request) {
    requests.add(request);
  }

  private void writeAll() {
    try {
      while (true) {
        // As bytes, half a surrogate pair is escaped for the node to refuse, and not replaced.
        byte[] json = JSON.writeValueAsBytes(requests.take());
        ByteBuffer line = ByteBuffer.allocate(json.length + 1).put(json).put((byte) '\n').flip();
        while (line.hasRemaining()) {
          channel.write(line);
        }
      }
    } catch (IOException | InterruptedException ended) {
      // The reader reports the end, once it has read all that the node had still to say.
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
