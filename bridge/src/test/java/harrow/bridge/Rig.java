package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Event;
import harrow.client.KeptMessage;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Put;
import harrow.client.Send;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import harrow.client.Will;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** A broker between MQTT's bytes and a node that the test plays. It grants {@code g} (hex 67). */
class Rig implements Groups {
  static final String CONNECT_3 = "100d 00044d515454 04 02 0000 000161";
  static final String CONNECT_5 = "100e 00044d515454 05 02 0000 00 000161";
  static final String ANONYMOUS = "100c 00044d515454 04 02 0000 0000";
  static final String WITH_WILL = "1013 00044d515454 04 0e 0000 000161 000167 000177";
  static final String ACCEPTED = "20020000";
  static final String STORED = "100d 00044d515454 04 00 0000 000161";
  static final String FOR_A_MINUTE = "1013 00044d515454 05 00 0000 05 110000003c 000161";
  static final String RESUMED = "20020100";
  static final String NO_NODE = "the node is not running";
  static final Outcome STABLE = new Outcome.Stable("v", 1, List.of());
  static final Member ME = Member.parse("a/1");
  static final Member OTHER = Member.parse("b/1");

  /** A send, or else a put with its stamp. */
  record Sent(Send send, Put put, Stamp stamp, CompletableFuture<Outcome> outcome) {
    Payload payload() {
      return put == null ? send.payload() : put.payload();
    }

    String view() {
      return (put == null ? send.view() : put.view()).orElseThrow();
    }

    Optional<String> chain() {
      return put == null ? send.chain() : put.chain();
    }

    String body() {
      return new String(Envelope.unwrap("g", payload()).publication().body(), UTF_8);
    }
  }

  final List<Sent> sent = new ArrayList<>();
  final List<String> log = new ArrayList<>();
  final List<String> joined = new ArrayList<>();

  /** By group, why the device does not belong. */
  final Map<String, String> outside = new HashMap<>();

  final List<Payload> keptBodies = new ArrayList<>();
  final Map<String, CompletableFuture<Optional<String>>> joins = new HashMap<>();

  /** The cursor from which each group is followed. */
  final Map<String, String> followed = new HashMap<>();

  /** The wills that the node holds, by their claims. */
  final Map<String, Will> wills = new HashMap<>();

  /** The body of each send and put, and "fire" or "discard" for each release, in order. */
  final List<String> requests = new ArrayList<>();

  final List<KeptMessage> disk = new ArrayList<>();
  Optional<Duration> keepFor = Optional.empty();
  final Broker broker;
  CompletableFuture<Optional<String>> claimed = CompletableFuture.completedFuture(Optional.empty());
  CompletableFuture<Boolean> pong = CompletableFuture.completedFuture(true);
  CompletableFuture<Boolean> diskAnswers = CompletableFuture.completedFuture(true);
  CompletableFuture<Boolean> saysDiskHangs = CompletableFuture.completedFuture(true);
  Optional<String> logFailure = Optional.empty();
  boolean isCrowded;
  int catchUps;
  long nowMs;
  EmbeddedChannel channel;

  /** One whose outboxes have no room to spare. */
  Rig() {
    this(0);
  }

  Rig(long spareBytes) {
    this(spareBytes, RetainedRoom.ofThisProcess());
  }

  Rig(long spareBytes, RetainedRoom room) {
    LocalTopics local = new LocalTopics(List.of("l/#", "g/l"));
    broker = new Broker(log::add, this, () -> nowMs, local, new Spare(spareBytes), room);
    channel = dial();
  }

  EmbeddedChannel dial() {
    EmbeddedChannel dialled = new EmbeddedChannel();
    Bridge.serve(dialled.pipeline(), broker, () -> Passwords.NONE);
    return dialled;
  }

  /** Says it on a new connection, which becomes the current one. */
  String connect(String hex) {
    channel = dial();
    return say(hex);
  }

  String say(String hex) {
    channel.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex.replace(" ", ""))));
    return heard();
  }

  String heard() {
    return heard(channel);
  }

  static String heard(EmbeddedChannel on) {
    StringBuilder hex = new StringBuilder();
    for (ByteBuf packet; (packet = on.readOutbound()) != null; packet.release()) {
      hex.append(ByteBufUtil.hexDump(packet));
    }
    return hex.toString();
  }

  static String hex(String text) {
    return HexFormat.of().formatHex(text.getBytes(UTF_8));
  }

  static String string(String text) {
    return "%04x".formatted(text.getBytes(UTF_8).length) + hex(text);
  }

  /** Puts the length between a packet's first byte and the rest. */
  static String packet(String first, String rest) {
    String body = rest.replace(" ", "");
    StringBuilder packet = new StringBuilder(first);
    int length = body.length() / 2;
    for (; length > 127; length >>= 7) {
      packet.append("%02x".formatted(length & 127 | 128));
    }
    return packet + "%02x".formatted(length) + body;
  }

  /** These two are in MQTT 3.1.1, at QoS 0. */
  static String subscribe(String filter) {
    return packet("82", "0001" + string(filter) + "00");
  }

  static String publish(String topic, String body) {
    return packet("30", string(topic) + hex(body));
  }

  static Event.Message message(Member from, Payload payload) {
    return new Event.Message(
        "g", "v", 1, from, true, payload, OptionalLong.empty(), OptionalLong.empty());
  }

  void deliver(String text) {
    broker.on(message(OTHER, new Payload.Text(text)));
  }

  /** The node delivers one of the bridge's own back to it. */
  void echo(Sent own) {
    Event.Message message = message(ME, own.payload());
    if (own.put() == null) {
      broker.on(message);
    } else {
      broker.on(new StoreEvent.Live(message, valueOf(own)));
    }
  }

  static Value valueOf(Sent own) {
    Put put = own.put();
    return new Value("g", put.key(), own.stamp(), "a", put.clear(), put.payload(), put.expiry());
  }

  void view(String group, String id) {
    broker.on(new Event.View(group, id, ME, List.of(ME, OTHER), List.of(ME), "key", 1));
  }

  void loseTheNode() {
    joins.put("g", CompletableFuture.completedFuture(Optional.of(NO_NODE)));
    broker.on(new Event.Disconnected());
    List.copyOf(sent).forEach(each -> each.outcome().complete(new Outcome.Unknown()));
    broker.on(new Event.Left("g", Event.Left.DISCONNECTED, false));
  }

  void regainTheNode() {
    joins.clear();
    broker.on(new Event.Connected("a"));
  }

  /** Connects, acknowledges so many messages one by one, and returns them without their spaces. */
  String readAll(int count, IntConsumer afterEach) {
    StringBuilder heard = new StringBuilder(connect(STORED).replace("2020", ""));
    for (int read = 0; read < count; read++) {
      if (read % 10 == 0) {
        pass(1);
      }
      heard.append(say("4002%04x".formatted(read + 1)).replace("2020", ""));
      afterEach.accept(read);
    }
    return heard.toString();
  }

  static List<String> numbers(int count) {
    return IntStream.range(0, count).mapToObj(i -> hex("<" + i + ">")).toList();
  }

  void confirmAll() {
    for (int i = 0; i < sent.size(); i++) {
      sent.get(i).outcome().complete(STABLE);
    }
  }

  void pass(long ms) {
    nowMs += ms;
    broker.tick();
  }

  @Override
  public CompletableFuture<Optional<String>> join(String group) {
    joined.add(group);
    Optional<String> usual = group.startsWith("g") ? Optional.empty() : Optional.of("not granted");
    return joins
        .getOrDefault(group, CompletableFuture.completedFuture(usual))
        .thenApply(refusal -> {
          if (refusal.isEmpty()) {
            view(group, "v");
          }
          return refusal;
        });
  }

  @Override
  public CompletableFuture<Outcome> send(Send send) {
    return note(new Sent(send, null, null, new CompletableFuture<>()));
  }

  @Override
  public Optional<Duration> keepFor() {
    return keepFor;
  }

  @Override
  public CompletableFuture<Outcome> keep(Send send, Duration time, Consumer<String> saved) {
    keptBodies.add(send.payload());
    CompletableFuture<Outcome> outcome = send(send);
    saved.accept("a." + sent.getLast().body());
    return outcome;
  }

  @Override
  public CompletableFuture<Optional<String>> log(String group, Consumer<KeptMessage> each) {
    return diskAnswers.thenApply(_ -> {
      disk.forEach(each);
      return logFailure;
    });
  }

  static KeptMessage kept(String id, Payload payload, boolean proved, Duration left) {
    return new KeptMessage(
        "g",
        id,
        "b",
        proved,
        Instant.EPOCH,
        Instant.EPOCH,
        false,
        left,
        Optional.empty(),
        Optional.empty(),
        payload);
  }

  @Override
  public CompletableFuture<Optional<String>> checkBelongs(String group) {
    return CompletableFuture.completedFuture(Optional.ofNullable(outside.get(group)));
  }

  @Override
  public CompletableFuture<?> ping() {
    return pong;
  }

  @Override
  public CompletableFuture<Boolean> diskHangs(String group) {
    return saysDiskHangs;
  }

  @Override
  public void follow(String group, String after) {
    followed.put(group, after);
  }

  @Override
  public void catchUp(String group) {
    catchUps++;
  }

  @Override
  public CompletableFuture<Outcome> put(Put put, Consumer<Stamp> stored) {
    Stamp stamp = put.stamp().orElse(new Stamp("5%05d".formatted(sent.size())));
    stored.accept(stamp);
    return note(new Sent(null, put, stamp, new CompletableFuture<>()));
  }

  private CompletableFuture<Outcome> note(Sent request) {
    sent.add(request);
    requests.add(request.body());
    return request.outcome();
  }

  @Override
  public CompletableFuture<Optional<String>> claim(String group, String name, Will will) {
    wills.put(name, will);
    return claimed;
  }

  @Override
  public CompletableFuture<Optional<String>> release(String group, String name, boolean fire) {
    if (isCrowded) {
      return CompletableFuture.completedFuture(
          Optional.of("too many sends are open; wait for their outcomes"));
    }
    requests.add(wills.remove(name) == null ? "unclaimed" : fire ? "fire" : "discard");
    return CompletableFuture.completedFuture(Optional.empty());
  }
}
