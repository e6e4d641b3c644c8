package harrow.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Plays ana's node on a real socket, to reach cases that a real one seldom produces. */
final class ScriptedNode implements AutoCloseable {
  final Path socket;
  final Queue<JsonNode> sends = new ConcurrentLinkedQueue<>();
  final AtomicInteger follows = new AtomicInteger();
  final AtomicInteger receiptsGiven = new AtomicInteger();

  volatile String grants = "'ops','medics'";

  /** Fields of the status, each with its comma. */
  volatile String revocations = "";

  /** The fields of the one message in its log. */
  volatile String logged = "";

  /** The fields of a line that is on the disk when a follower comes. */
  volatile String held = "";

  /**
   * The fields of every answer about receipts, each with its comma. Without any, it is not held.
   */
  volatile String receipts = "";

  /** Whether it refuses the next join so. */
  volatile boolean isStopping;

  private final ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
  private SocketChannel client;
  private String members = "'ana/1','ben/1','cho/1'";
  private String missing = "";
  private boolean complete = true;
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
    String op = request.path("op").asText();
    String group = request.path("group").asText("ops");
    if (!group.equals("ops")) {
      if (op.equals("join")) {
        say(
            "{'event':'view','group':'%s','view':'m','me':'ana/1','members':['ana/1']}"
                .formatted(group));
      } else if (op.equals("belongs")) {
        say("{'event':'belongs','group':'%s','ref':%s}".formatted(group, request.get("ref")));
      } else if (op.equals("send")) {
        sends.add(request);
      }
      return;
    }
    String ref = "'ref':" + request.get("ref");
    switch (op) {
      case "status" ->
          say(
              ("{'event':'status','node':'ana',%s'grants':[%s],'groups':[{'group':'ops',"
                      + "'phase':'open','view':'v%d','members':[%s],'missing':[%s],"
                      + "'missing_complete':%s}]}")
                  .formatted(revocations, grants, view, members, missing, complete));
      case "join" -> {
        if (isStopping) {
          isStopping = false;
          // The page takes a node for up once it has had a status.
          CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(this::refuseAsStopping);
        } else {
          install(members, missing);
        }
      }
      case "send", "upload" -> sends.add(request);
      case "follow" -> {
        following = request.get("ref");
        if (!held.isEmpty()) {
          tellFollower("logged", held);
        }
        tellFollower("log_end", "'cursor':'1'");
        follows.incrementAndGet();
      }
      case "log" -> {
        tell("logged", ref + "," + logged);
        tell("log_end", ref);
      }
      case "belongs" -> tell("belongs", ref);
      case "receipts" -> {
        String fields = receipts;
        if (fields.isEmpty()) {
          tell("error", ref + ",'reason':'this node holds no message of that id'");
        } else {
          tell("receipts", fields + ref);
          receiptsGiven.incrementAndGet();
        }
      }
      default -> {}
    }
  }

  private void refuseAsStopping() {
    try {
      tell("error", "'reason':'the node is stopping'");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void install(String members, String missing) throws IOException {
    this.members = members;
    this.missing = missing;
    view++;
    seq = 0;
    tell("view", "'me':'ana/1','members':[" + members + "]," + absence());
  }

  synchronized void correct(String missing, boolean complete) throws IOException {
    this.missing = missing;
    this.complete = complete;
    tell("missing", absence());
  }

  private String absence() {
    return "'missing':[%s],'missing_complete':%s".formatted(missing, complete);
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

  /** Tells the follower of a proved message that has an hour left. */
  void log(String id, String from, String fields) throws IOException {
    tellFollower(
        "logged",
        "'id':'%s','from':'%s','proved':true,'expires_ms':3600000,%s".formatted(id, from, fields));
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
