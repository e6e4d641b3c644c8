package harrow.tak;

import static harrow.tak.Events.parse;
import static harrow.tak.Events.xml;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Event;
import harrow.client.KeptEvent;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Put;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Stored;
import harrow.client.Value;
import harrow.tak.CotParser.Malformed;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A server whose node, clocks and clients a test plays. */
abstract class PlayedGroup implements Group {
  static final String OPEN = xml("ford", "a-h-G", "h-e", "open");
  static final String CLOSED = xml("ford", "a-h-G", "h-e", "closed");
  static final String DELETION = xml("d", "t-x-d-d", "m-g", "<link uid='ford'/>");
  static final String PING = xml("p", "t-x-c-t", "m-g", "");

  /** A request that the node has yet to answer. */
  static final class Asked extends CompletableFuture<Stored> {
    final Change change;
    final CompletableFuture<Outcome> live = new CompletableFuture<>();

    Asked(Change change) {
      this.change = change;
    }

    void save(int stamp) {
      complete(new Stored(stamp(stamp), live));
    }

    void fail(String reason) {
      completeExceptionally(new IOException(reason));
    }
  }

  record Sent(String xml, CompletableFuture<Boolean> wentOut) {}

  final Deque<Asked> asked = new ArrayDeque<>();
  final Deque<Sent> sent = new ArrayDeque<>();
  final Map<String, Consumer<KeptEvent>> followers = new LinkedHashMap<>();
  final List<String> log = new ArrayList<>();
  long nowMs;
  long wallLeadMs;
  String boot = "first";
  int watches;
  int catchUps;
  Executor syncs = Runnable::run;
  @TempDir Path directory;
  @AutoClose Unsaved disk;
  Picture picture;
  SharedMap map;
  Phone ana;
  Phone bo;
  private boolean isTicking;

  final class Phone implements Source {
    final List<String> notices = new ArrayList<>();
    private final Picture.Reader reader = picture.new Reader(this);

    @Override
    public void tell(String notice) {
      notices.add(notice);
    }

    @Override
    public void correct(String uid) {
      reader.correct(uid);
    }

    @Override
    public boolean isConnected() {
      return true;
    }

    void send(String xml) throws Malformed {
      var _ = map.share(parse(xml), this);
    }

    List<String> news() {
      List<String> events = new ArrayList<>();
      reader.read(xml -> events.add(xml.toString()));
      return events;
    }
  }

  /** A client behind a real {@link Connection}. */
  final class Wire {
    /** A real event loop runs no task in the middle of another, as this channel's would. */
    final EmbeddedChannel channel =
        new EmbeddedChannel() {
          @Override
          public void runPendingTasks() {
            if (!isTicking) {
              super.runPendingTasks();
            }
          }
        };

    Wire() {
      new Connection(channel, map, _ -> {}).start();
    }

    Wire send(String xml) {
      channel.writeInbound(Unpooled.copiedBuffer(xml, UTF_8));
      return this;
    }

    boolean isRead() {
      return channel.config().isAutoRead();
    }

    String news() {
      channel.runPendingTasks();
      StringBuilder text = new StringBuilder();
      while (channel.readOutbound() instanceof ByteBuf bytes) {
        text.append(bytes.toString(UTF_8));
        bytes.release();
      }
      return text.toString();
    }
  }

  @BeforeEach
  void start() throws IOException {
    open();
    map.on(new StoreEvent.SnapshotEnd("ops"));
  }

  private void open() throws IOException {
    var machine =
        new Unsaved.Machine(
            boot,
            () -> nowMs,
            () -> nowMs + wallLeadMs,
            task -> syncs.execute(task),
            Runnable::run);
    disk = Unsaved.open(directory, machine, log::add);
    picture = new Picture(() -> nowMs, () -> {});
    map = new SharedMap(picture, this, Duration.ofHours(1), () -> nowMs, disk, log::add);
    map.chat.start(disk.bookmark());
    map.outbox.resume(disk.read(), log::add);
    map.on(new StoreEvent.SnapshotBegin("ops"));
    ana = new Phone();
    bo = new Phone();
  }

  /** The new server's node holds those. */
  void killAndStart(Value... snapshot) throws IOException {
    disk.close();
    asked.clear();
    followers.clear();
    open();
    List.of(snapshot).forEach(this::told);
    map.on(new StoreEvent.SnapshotEnd("ops"));
  }

  void pass(long durationMs) {
    nowMs += durationMs;
    isTicking = true;
    map.tick();
    isTicking = false;
  }

  void heard(String xml) {
    map.on(new Event.Message("ops", "view", 1, new Member("cy", "1"), new Payload.Text(xml)));
  }

  void told(int stamp, String xml) {
    told(value(stamp, xml, false, 60));
  }

  void told(Value value) {
    map.on(new StoreEvent.Changed(value));
  }

  static Stamp stamp(int number) {
    return new Stamp("%016x-%016x".formatted(number, 0));
  }

  static Value value(int stamp, String xml, boolean cleared, int seconds) {
    return value("cy", "ford", stamp, xml, cleared, seconds);
  }

  static Value value(
      String author, String uid, int stamp, String xml, boolean cleared, int seconds) {
    return new Value(
        "ops",
        "tak/" + uid,
        stamp(stamp),
        author,
        cleared,
        new Payload.Text(xml),
        Optional.of(Duration.ofSeconds(seconds)));
  }

  @Override
  public String device() {
    return "hq";
  }

  @Override
  public CompletableFuture<Boolean> send(Xml position, Duration hold) {
    sent.add(new Sent(position.toString(), new CompletableFuture<>()));
    return sent.getLast().wentOut;
  }

  @Override
  public CompletableFuture<Stored> put(Change change) {
    asked.add(new Asked(change));
    return asked.getLast();
  }

  @Override
  public CompletableFuture<?> keep(Xml line, Duration left) {
    return put(
        new Change(
            "", line.toString(), Cot.Kind.CHAT, left, new Put.Date(0, Optional.empty()), true));
  }

  @Override
  public void watchAgain() {
    watches++;
  }

  @Override
  public void catchUp() {
    catchUps++;
  }

  @Override
  public Runnable follow(String cursor, Consumer<KeptEvent> listener) {
    followers.put(cursor, listener);
    return () -> followers.remove(cursor);
  }
}
