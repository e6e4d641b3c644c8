package harrow.alternatives.jgroups;

import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A node for the lab: DIRECTORY TUNING, then the lab's options, of which it needs two. */
final class Main {
  private Main() {}

  public static void main(String[] args) throws Exception {
    List<String> words = List.of(args);
    Directory directory = Directory.read(Path.of(args[0]));
    int node = directory.nodeAt(words.get(words.indexOf("--listen") + 1));
    Path socket = Path.of(words.get(words.indexOf("--socket") + 1));
    Files.deleteIfExists(socket);
    try (SharedPort port = new SharedPort(directory.address(node));
        ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      Stack stack = new Stack(port, directory, Tuning.read(Path.of(args[1])), node);
      // Loads the classes now, since a heal is timed from when a restarted node accepts a client.
      stack.channel("").close();
      SocketChannel client = server.bind(UnixDomainSocketAddress.of(socket)).accept();
      Events events = new Events(Channels.newOutputStream(client));
      events.hello(directory.name(node));
      new Session(stack, directory, events).serve(Channels.newInputStream(client));
    }
    System.exit(0);
  }
}
