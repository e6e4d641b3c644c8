package harrow.web;

import harrow.web.http.Server;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A page that is served from the test's own process. Closing it waits for nothing, as a kill. */
record Served(Server server, Page page, int port) implements AutoCloseable {
  static Served on(int port, ScriptedNode node, Duration keep, Door door)
      throws IOException, InterruptedException {
    return on(port, node, keep, door, List.of());
  }

  static Served on(int port, ScriptedNode node, Duration keep, Door door, List<String> only)
      throws IOException, InterruptedException {
    Server server = new Server(System.err::println);
    var settings = new Page.Settings(node.socket, only, keep, door);
    Page page = Page.open(settings, server.thread(), System.err::println);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    return new Served(server, page, server.listen(address, Optional.empty(), page));
  }

  String url() {
    return "http://127.0.0.1:" + port + "/";
  }

  @Override
  public void close() {
    page.close();
    server.close();
  }
}
