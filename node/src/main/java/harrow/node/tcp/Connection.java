package harrow.node.tcp;

import harrow.node.udp.Addresses;
import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * One TCP connection that carries datagrams, each behind two bytes of length as in RFC 4571. It has
 * a virtual thread for each direction.
 */
final class Connection {
  /** Overflow drops the datagram, as a router would. */
  private static final int MAX_QUEUED = 64;

  /** A longer queue in the kernel would only delay what is urgent. */
  private static final int SEND_BUFFER_BYTES = 128 << 10;

  private static final Duration CONNECT_TIME = Duration.ofSeconds(3);

  /** Several keepalives (W7). */
  private static final Duration IDLE_TIME = Duration.ofSeconds(30);

  /** Takes what arrives. It may wait, which holds up this connection alone. */
  interface Sink {
    void take(Address from, byte[] datagram) throws InterruptedException;
  }

  final Address peer;

  private final Socket socket;
  private final Sink sink;
  private final BlockingQueue<byte[]> queue = new LinkedBlockingQueue<>(MAX_QUEUED);
  private final Thread writer = Thread.ofVirtual().unstarted(this::write);
  private volatile boolean awaitsAnswer;
  private long askedNs;

  /** It connects the socket, unless that has been accepted. */
  Connection(Socket socket, Address peer, Sink sink) {
    this.socket = socket;
    this.peer = peer;
    this.sink = sink;
  }

  Connection start() {
    writer.start();
    return this;
  }

  /** Returns whether there was room for it. */
  boolean send(byte[] datagram) {
    if (!awaitsAnswer) {
      askedNs = System.nanoTime();
      awaitsAnswer = true;
    }
    return queue.offer(datagram);
  }

  /** Whether something was sent that long ago, and nothing has come since. */
  boolean isSilentFor(Duration time) {
    return awaitsAnswer && System.nanoTime() - askedNs > time.toNanos();
  }

  boolean isClosed() {
    return socket.isClosed();
  }

  void close() {
    writer.interrupt();
    try {
      socket.close();
    } catch (IOException _) {
      // It is closed all the same.
    }
  }

  private void write() {
    try {
      if (!socket.isConnected()) {
        socket.connect(Addresses.toSocket(peer.udp()), (int) CONNECT_TIME.toMillis());
      }
      socket.setTcpNoDelay(true);
      socket.setSendBufferSize(SEND_BUFFER_BYTES);
      socket.setSoTimeout((int) IDLE_TIME.toMillis());
      Thread.startVirtualThread(this::read);
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      while (true) {
        byte[] datagram = queue.take();
        out.writeShort(datagram.length);
        out.write(datagram);
        if (queue.isEmpty()) {
          out.flush();
        }
      }
    } catch (IOException | InterruptedException _) {
      // To the protocol this is loss, and its next datagram makes a new connection.
      close();
    }
  }

  private void read() {
    try (var in =
        new DataInputStream(
            new BufferedInputStream(socket.getInputStream(), 2 * Protocol.MAX_DATAGRAM_BYTES))) {
      for (int length = in.readUnsignedShort();
          length > 0 && length <= Protocol.MAX_DATAGRAM_BYTES;
          length = in.readUnsignedShort()) {
        byte[] datagram = new byte[length];
        in.readFully(datagram);
        awaitsAnswer = false;
        sink.take(peer, datagram);
      }
    } catch (IOException | InterruptedException _) {
      // The peer has gone, or has been idle too long.
    } finally {
      close();
    }
  }
}
