package harrow.lab.real;

import static java.nio.channels.SelectionKey.OP_READ;
import static java.nio.channels.SelectionKey.OP_WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import harrow.lab.direct.Application;
import harrow.lab.direct.Connection;
import harrow.lab.linux.RunClock;
import harrow.lab.scenario.Handling;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The client connection to one life of one node. Any thread may make requests, and one {@link
 * Reader} does the reading. The application is never called with this object's lock held.
 */
final class Attachment implements Connection {
  private static final JsonFactory JSON = new JsonFactory();

  /** The longest line is a message of 64 KiB in base64, or the status of hundreds of groups. */
  private static final int MAX_LINE_BYTES = 64 << 20;

  /** A node may put out a client that is behind for a second and a half. */
  private static final long BEHIND_US = 1_000_000;

  private final Path socket;
  private final Application application;

  // The load is open-loop, so what a node does not take waits here, for at most the run's length.
  private final ArrayDeque<ByteBuffer> unsent = new ArrayDeque<>();

  private ByteBuffer received = ByteBuffer.allocate(1 << 16);
  private @Nullable SocketChannel channel;
  private @Nullable SelectionKey key;
  private boolean stalled;
  private boolean closed;

  /** Since when no read has emptied the socket. */
  private long unreadSinceUs = Long.MAX_VALUE;

  Attachment(Path socket, Application application) {
    this.socket = socket;
    this.application = application;
  }

  @Override
  public void join(String group) {
    request("join", group, "");
  }

  @Override
  public void leave(String group) {
    request("leave", group, "");
  }

  @Override
  public void send(String group, long ref, byte[] payload, Handling handling) {
    String data = Base64.getEncoder().encodeToString(payload);
    request("send", group, ",\"ref\":\"" + ref + "\",\"data\":\"" + data + "\"" + fields(handling));
  }

  /** Defaults are left out, so that a scenario without these keys runs on nodes without them. */
  private static String fields(Handling handling) {
    String hold = handling.perishable() ? ",\"hold_ms\":" + handling.holdMs().getAsInt() : "";
    String keep = handling.kept() ? ",\"keep_s\":" + handling.keepS().getAsInt() : "";
    return keep
        + switch (handling.priority()) {
          case URGENT -> hold + ",\"priority\":\"urgent\"";
          case NORMAL -> hold;
          case BULK -> hold + ",\"priority\":\"bulk\"";
        };
  }

  @Override
  public void status(boolean withPeers) {
    write("{\"op\":\"status\",\"groups\":false,\"peers\":" + withPeers + "}\n");
  }

  void acknowledge(String group, String id) {
    request("ack", group, ",\"id\":\"" + id + "\"");
  }

  /** Tries to connect, and returns whether there is no need to try again. */
  synchronized boolean dial(Selector selector) throws IOException {
    if (!closed) {
      try {
        channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
      } catch (IOException notListeningYet) {
        return false;
      }
      key = channel.configureBlocking(false).register(selector, 0, this);
      showInterest();
    }
    return true;
  }

  synchronized void stall(boolean stalled) {
    this.stalled = stalled;
    showInterest();
  }

  synchronized void close() {
    closed = true;
    unsent.clear();
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException alreadyGone) {
      // Closing was all that was wanted.
    }
  }

  /**
   * Does what the selector found possible, which it may have been since the time given. Returns for
   * how long the lab has now been behind with this node.
   */
  long serve(long readySinceUs) {
    long behindUs = 0;
    try {
      if (!transfer()) {
        close();
        return 0;
      }
      long nowUs = RunClock.nowUs();
      long sinceUs = Math.min(unreadSinceUs, readySinceUs);
      unreadSinceUs = received.hasRemaining() ? Long.MAX_VALUE : sinceUs;
      behindUs = received.hasRemaining() ? 0 : nowUs - sinceUs;
      if (behindUs >= BEHIND_US) {
        application.fellBehind(nowUs);
      }
      parseWholeLines(nowUs);
    } catch (JsonProcessingException | IllegalArgumentException e) {
      application.error(RunClock.nowUs(), "the lab could not read an event: " + e.getMessage());
      close();
    } catch (IOException ended) {
      // The node has died, which its process reports.
      close();
    }
    return behindUs;
  }

  private synchronized boolean transfer() throws IOException {
    flush();
    return !closed && channel != null && (stalled || channel.read(received) >= 0);
  }

  private void parseWholeLines(long nowUs) throws IOException {
    int end = received.position();
    while (end > 0 && received.get(end - 1) != '\n') {
      end--;
    }
    for (int at = 0; at < end; ) {
      at = parseLine(received.array(), at, nowUs);
    }
    received.flip().position(end).compact();
    if (!received.hasRemaining()) {
      if (received.capacity() >= MAX_LINE_BYTES) {
        throw new IllegalArgumentException("a line is longer than " + MAX_LINE_BYTES + " bytes");
      }
      received = ByteBuffer.allocate(2 * received.capacity()).put(received.flip());
    }
  }

  /** Returns where the next line begins. */
  private int parseLine(byte[] bytes, int start, long nowUs) throws IOException {
    DeliveryLine line = DeliveryLine.read(bytes, start);
    if (line != null) {
      application.message(
          nowUs, line.group(), line.view(), line.seq(), line.from(), line.payload());
      return line.end();
    }
    int end = start;
    while (bytes[end] != '\n') {
      end++;
    }
    try (JsonParser json = JSON.createParser(bytes, start, end - start)) {
      while (json.nextToken() != null) {
        new EventLine(json).tell(application, this, nowUs);
      }
    }
    return end + 1;
  }

  private void request(String op, String group, String more) {
    String name = new String(JsonStringEncoder.getInstance().quoteAsString(group));
    write("{\"op\":\"" + op + "\",\"group\":\"" + name + "\"" + more + "}\n");
  }

  private synchronized void write(String line) {
    if (!closed) {
      unsent.add(ByteBuffer.wrap(line.getBytes(UTF_8)));
      try {
        if (unsent.size() == 1) {
          flush();
        }
      } catch (IOException ended) {
        close();
      }
    }
  }

  private void flush() throws IOException {
    while (channel != null && !unsent.isEmpty()) {
      channel.write(unsent.getFirst());
      if (unsent.getFirst().hasRemaining()) {
        break;
      }
      unsent.removeFirst();
    }
    showInterest();
  }

  private void showInterest() {
    int wanted = (stalled ? 0 : OP_READ) | (unsent.isEmpty() ? 0 : OP_WRITE);
    if (key != null && key.isValid() && key.interestOps() != wanted) {
      key.interestOps(wanted).selector().wakeup();
    }
  }
}
