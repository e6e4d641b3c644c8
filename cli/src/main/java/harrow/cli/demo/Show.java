package harrow.cli.demo;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import harrow.cli.front.NodeOption;
import harrow.lab.linux.Sandbox;
import harrow.web.Door;
import harrow.web.Page;
import harrow.web.http.Assets;
import harrow.web.http.Exchange;
import harrow.web.http.Refusal;
import harrow.web.http.Server;
import harrow.web.http.Site;
import harrow.web.people.PageAddress;
import io.netty.handler.codec.http.HttpRequest;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/**
 * The half of {@code demo --web} that a browser can reach: the real pages of one node at hq and one
 * in the valley, and a switch for the {@link Stage}'s firewall.
 */
final class Show implements Site {
  /** Those that page/index.html shows. */
  private static final List<String> PHONES = List.of("ana", "hal");

  private final Assets assets = new Assets(Show.class);
  private final Map<String, Page> pages = new HashMap<>();
  private final OutputStream stage;
  private boolean isCut;

  private Show(OutputStream stage) {
    this.stage = stage;
  }

  /** Serves until it is interrupted, or the stage fails. */
  static int run(InetSocketAddress address, Class<?> main)
      throws IOException, InterruptedException {
    Path sockets = Files.createTempDirectory("harrow-demo");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> remove(sockets.toFile())));
    try (Server server = new Server(System.err::println);
        ServerSocketChannel control = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      control.bind(UnixDomainSocketAddress.of(sockets.resolve(Stage.CONTROL)));
      System.out.println("Twelve node processes are starting, 7 at hq and 5 in the valley.");
      Future<Integer> exit = startStage(main, sockets, control);
      try {
        Show show = new Show(Channels.newOutputStream(control.accept()));
        show.openPages(sockets, server);
        int port = server.listen(address, Optional.empty(), show);
        String url = PageAddress.of(address.getAddress(), port, false);
        System.out.println("Open " + url + " and cut the valley off. Ctrl-C ends the demo.");
      } catch (ClosedChannelException stageHasEnded) {
        // It has said why.
      }
      return NodeOption.await(exit);
    }
  }

  private static Future<Integer> startStage(
      Class<?> main, Path sockets, ServerSocketChannel control) {
    List<String> arguments = List.of("demo", DemoCommand.STAGE, sockets.toString());
    FutureTask<Integer> exit =
        new FutureTask<>(() -> {
          try (control) {
            return Sandbox.run(main, arguments, Camp.NAMES.size());
          }
        });
    Thread.ofPlatform().daemon().name("stage").start(exit);
    return exit;
  }

  private void openPages(Path sockets, Server server) throws IOException, InterruptedException {
    for (String name : PHONES) {
      var settings =
          new Page.Settings(Camp.socket(sockets, name), List.of(Camp.GROUP), Stage.KEEP, Door.OPEN);
      pages.put(name, Page.open(settings, server.thread(), System.err::println));
    }
  }

  @Override
  public Route route(String path, HttpRequest head) throws Refusal {
    for (var page : pages.entrySet()) {
      if (path.startsWith("/" + page.getKey() + "/")) {
        return page.getValue().route(path.substring(page.getKey().length() + 1), head);
      }
    }
    return switch (head.method() + " " + path) {
      case "GET /uplink" -> new Route(this::tell);
      case "POST /cut" -> new Route(exchange -> order(exchange, true));
      case "POST /heal" -> new Route(exchange -> order(exchange, false));
      default -> assets.route(path, head);
    };
  }

  private void order(Exchange exchange, boolean cut) throws Refusal {
    try {
      stage.write(cut ? Stage.CUT : Stage.HEAL);
    } catch (IOException e) {
      throw new Refusal(SERVICE_UNAVAILABLE, "the demo has ended");
    }
    isCut = cut;
    tell(exchange);
  }

  private void tell(Exchange exchange) {
    exchange.reply(OK, isCut ? "cut" : "whole");
  }

  private static void remove(File directory) {
    Stream.ofNullable(directory.listFiles()).flatMap(Stream::of).forEach(File::delete);
    directory.delete();
  }
}
