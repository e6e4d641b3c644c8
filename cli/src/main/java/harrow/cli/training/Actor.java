package harrow.cli.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A node process in the rehearsal, and its one client. */
final class Actor {
  private final Process process;
  private final SocketChannel channel;
  private final BufferedReader events;

  /** Waits until the node listens. */
  Actor(Process process, Path socket) throws IOException, InterruptedException {
    this.process = process;
    while (process.isAlive() && !Files.exists(socket)) {
      Thread.sleep(10);
    }
    // The file appears a moment before the node listens on it.
    Thread.sleep(50);
    channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
    events = new BufferedReader(Channels.newReader(channel, UTF_8));
  }

  /** Single quotes stand for double. */
  void say(String request) throws IOException {
    channel.write(UTF_8.encode(request.replace('\'', '"') + "\n"));
  }

  /** Returns once a message from here has reached a view of this size, or has failed to. */
  void converse(int members, String payload) throws IOException {
    say("{'op':'send','group':'stage','ref':'r','min_members':" + members + "," + payload + "}");
    await("outcome");
  }

  void await(String event) throws IOException {
    for (String line = events.readLine(); line != null; line = events.readLine()) {
      if (line.startsWith("{\"event\":\"" + event)) {
        return;
      }
    }
    throw new IOException("a node ended before its event '" + event + "'");
  }

  void crash() {
    process.destroyForcibly();
  }

  void stop() throws InterruptedException {
    process.destroy();
    process.waitFor();
  }
}
