package harrow.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Plays ana's node on a real socket, to reach cases that a real one seldom produces. */
final class ScriptedNode implements AutoCloseable {
  final Path socket;
  final Queue<JsonNode> sends = new ConcurrentLinkedQueue<>();
  volatile boolean complete = true;

  /**
   * The fields of every answer about receipts, each with its comma. Without any, it is an error.
   */
  volatile String receipts = "";

  private final ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
  private SocketChannel client;
  private String members = "'ana/1','ben/1','cho/1'";
  private String missing = "";
  private JsonNode following;
  private int view;
  private int seq;

  ScriptedNode(Path directory) throws IOException {
    socket = directory.resolve("s");
    server.bind(UnixDomainSocketAddress.of(socket));
    Thread.ofPlatform().daemon().start(this::serve);
  }

  private void serve() {
    while (server.isOpen()) {
      try (SocketChannel accepted = server.accept()) {
        synchronized (this) {
          client = accepted;
          say("{'event':'hello','node':'ana','protocol':1}");
        }
        var requests = new BufferedReader(Channels.newReader(accepted, UTF_8));
        for (String line = requests.readLine(); line != null; line = requests.readLine()) {
          answer(new ObjectMapper().readTree(line));
        }
      } catch (IOException gone) {
        // The next may come.
      }
    }
  }

  private synchronized void answer(JsonNode request) throws IOException {
    switch (request.path("op").asText()) {
      case "status" ->
          say(
              ("{'event':'status','node':'ana','grants':['ops','medics'],'groups':[{'group':'ops',"
                      + "'phase':'open','view':'v%d','members':[%s],'missing':[%s],"
                      + "'missing_complete':%s}]}")
                  .formatted(view, members, missing, complete));
      case "join" -> install(members, missing);
      case "send" -> sends.add(request);
      case "follow" -> {
        following = request.get("ref");
        tellFollower("log_end", "'cursor':'1'");
      }
      case "receipts" ->
          tell(receipts.isEmpty() ? "error" : "receipts", receipts + "'ref':" + request.get("ref"));
      default -> {}
    }
  }

  synchronized void install(String members, String missing) throws IOException {
    this.members = members;
    this.missing = missing;
    view++;
    seq = 0;
    tell("view", "'me':'ana/1','members':[" + members + "]");
  }

  JsonNode nextSend() {
    return Await.until("a send", sends::poll, Objects::nonNull);
  }

  /** Returns its number. The text must need no escaping. */
  synchronized int deliver(String from, boolean proved, String text) throws IOException {
    tell(
        "message",
        "'seq':%d,'from':'%s/1','proved':%s,'text':'%s'".formatted(++seq, from, proved, text));
    return seq;
  }

  /** Waits for a send, and delivers it to its sender. */
  JsonNode echo() throws IOException {
    JsonNode send = nextSend();
    deliver("ana", true, send.get("text").asText());
    return send;
  }

  /** Waits for a kept send, and saves it under this id. */
  JsonNode keep(String id, long expiresMs) throws IOException {
    JsonNode send = nextSend();
    tell("saved", "'ref':%s,'id':'%s'".formatted(send.get("ref"), id));
    tellFollower(
        "kept",
        "'id':'%s','from':'ana','proved':true,'expires_ms':%d,'text':%s"
            .formatted(id, expiresMs, send.get("text")));
    return send;
  }

  synchronized void tellFollower(String event, String fields) throws IOException {
    tell(event, "'ref':" + following + "," + fields);
  }

  void end(JsonNode send, String fields) throws IOException {
    tell("outcome", "'ref':" + send.get("ref") + "," + fields);
  }

  synchronized void tell(String event, String fields) throws IOException {
    say("{'event':'%s','group':'ops','view':'v%d',%s}".formatted(event, view, fields));
  }

  synchronized void say(String json) throws IOException {
    Channels.newOutputStream(client).write((json.replace('\'', '"') + "\n").getBytes(UTF_8));
  }

  @Override
  public synchronized void close() throws IOException {
    server.close();
    client.close();
  }
}
