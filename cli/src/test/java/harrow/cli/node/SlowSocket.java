package harrow.cli.node;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** Stands before a node's socket, and delays each of the node's answers. */
final class SlowSocket implements AutoCloseable {
  private final ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
  private final AtomicInteger mostDelays = new AtomicInteger();

  SlowSocket(Path path, Path node, long delayMs) throws IOException {
    server.bind(UnixDomainSocketAddress.of(path));
    Thread.startVirtualThread(() -> serve(node, delayMs));
  }

  /** How many delays one client has had to sit through. */
  int mostDelays() {
    return mostDelays.get();
  }

  private void serve(Path node, long delayMs) {
    try {
      while (true) {
        SocketChannel client = server.accept();
        SocketChannel toNode = SocketChannel.open(UnixDomainSocketAddress.of(node));
        Thread.startVirtualThread(() -> copy(client, toNode, 0));
        Thread.startVirtualThread(() -> copy(toNode, client, delayMs));
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  private void copy(SocketChannel from, SocketChannel to, long delayMs) {
    ByteBuffer bytes = ByteBuffer.allocate(1 << 16);
    try (to) {
      for (int reads = 1; from.read(bytes.clear()) >= 0; reads++) {
        if (delayMs > 0) {
          Thread.sleep(delayMs);
          mostDelays.accumulateAndGet(reads, Math::max);
        }
        for (bytes.flip(); bytes.hasRemaining(); ) {
          to.write(bytes);
        }
      }
    } catch (IOException | InterruptedException _) {
      // One end has hung up.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
