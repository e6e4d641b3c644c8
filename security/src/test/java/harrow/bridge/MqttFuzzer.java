package harrow.bridge;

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
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.EncoderException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * An MQTT client's bytes, and the same bytes as a member's message, through the bridge to another
 * client. The bridge may hang up on the first, but never for an error of its own, and never on the
 * second.
 */
public final class MqttFuzzer implements Groups {
  /** CONNECT in version 5, then SUBSCRIBE to {@code g/#} at QoS 0. */
  private static final byte[] BYSTANDER =
      HexFormat.of()
          .parseHex("101000044d5154540502000000" + "00037e7e7e" + "82090001000003672f2300");

  private final List<String> log = new ArrayList<>();
  private final Broker broker =
      new Broker(
          log::add,
          this,
          () -> 0,
          new LocalTopics(List.of("l/#")),
          new Spare(0),
          RetainedRoom.ofThisProcess());
  private final Queue<Runnable> deliveries = new ArrayDeque<>();
  private final List<Throwable> unwritable = new ArrayList<>();
  private long seq;

  public static void fuzzerTestOneInput(byte[] input) {
    new MqttFuzzer().play(input);
  }

  private void play(byte[] input) {
    EmbeddedChannel bystander = dial(BYSTANDER);
    EmbeddedChannel client = dial(input);
    broker.on(message(Payload.of(input)));
    deliver(Put.of("g", "g/x", Payload.of(input)));
    deliverAll();
    client.finishAndReleaseAll();
    deliverAll();
    // Taking over a client's id is MQTT's own rule.
    boolean served = bystander.isOpen() || log.toString().contains("took its id");
    bystander.finishAndReleaseAll();
    if (!served || !unwritable.isEmpty() || log.toString().contains(": internal error: ")) {
      throw new AssertionError(log + " " + unwritable);
    }
  }

  private EmbeddedChannel dial(byte[] bytes) {
    EmbeddedChannel channel = new EmbeddedChannel();
    Bridge.serve(channel.pipeline(), broker, () -> Passwords.NONE);
    channel.pipeline().addLast(new WriteWatcher());
    channel.writeInbound(Unpooled.copiedBuffer(bytes));
    return channel;
  }

  private void deliverAll() {
    while (!deliveries.isEmpty()) {
      deliveries.remove().run();
    }
  }

  private Event.Message message(Payload payload) {
    return new Event.Message("g", "v", ++seq, Member.parse("b/1"), payload);
  }

  private void deliver(Put put) {
    Stamp stamp = new Stamp("%09d".formatted(seq));
    Value value = new Value("g", put.key(), stamp, "b", put.clear(), put.payload(), put.expiry());
    broker.on(new StoreEvent.Live(message(put.payload()), value));
  }

  @Override
  public CompletableFuture<Optional<String>> join(String group) {
    if (!group.equals("g")) {
      return CompletableFuture.completedFuture(Optional.of("not granted"));
    }
    Member me = Member.parse("b/1");
    broker.on(new Event.View("g", "v", me, List.of(me), List.of(me), "key", 1));
    broker.on(new StoreEvent.CaughtUp("g"));
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public CompletableFuture<Outcome> send(Send send) {
    return confirm(() -> broker.on(message(send.payload())));
  }

  @Override
  public Optional<Duration> keepFor() {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Outcome> keep(Send send, Duration time, Consumer<String> saved) {
    throw new AssertionError("nothing is to be kept");
  }

  @Override
  public CompletableFuture<Optional<String>> log(String group, Consumer<KeptMessage> each) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public CompletableFuture<Optional<String>> checkBelongs(String group) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public CompletableFuture<?> ping() {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<Boolean> diskHangs(String group) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public void catchUp(String group) {}

  @Override
  public void follow(String group, String after) {}

  @Override
  public CompletableFuture<Outcome> put(Put put, Consumer<Stamp> stored) {
    return confirm(() -> deliver(put));
  }

  private CompletableFuture<Outcome> confirm(Runnable delivery) {
    deliveries.add(delivery);
    return CompletableFuture.completedFuture(new Outcome.Stable("v", 1, List.of()));
  }

  @Override
  public CompletableFuture<Optional<String>> claim(String group, String name, Will will) {
    deliveries.add(() -> broker.on(message(will.payload())));
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public CompletableFuture<Optional<String>> release(String group, String name, boolean fire) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Netty reports a packet that it cannot encode only to whoever asks. */
  private final class WriteWatcher extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      var _ =
          context.write(
              message,
              promise.addListener(done -> {
                if (done.cause() instanceof EncoderException failure) {
                  unwritable.add(failure);
                }
              }));
    }
  }
}
