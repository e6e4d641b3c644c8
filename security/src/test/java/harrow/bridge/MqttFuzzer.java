package harrow.bridge;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Send;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.EncoderException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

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
  private final Broker broker = new Broker(log::add, this, () -> 0);
  private final Queue<Send> sent = new ArrayDeque<>();
  private final List<Throwable> unwritable = new ArrayList<>();
  private long seq;

  public static void fuzzerTestOneInput(byte[] input) {
    new MqttFuzzer().play(input);
  }

  private void play(byte[] input) {
    EmbeddedChannel bystander = dial(BYSTANDER);
    EmbeddedChannel client = dial(input);
    deliver(Send.of("g", Payload.of(input)));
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
    Bridge.serve(channel.pipeline(), broker, this);
    channel.pipeline().addLast(new WriteWatcher());
    channel.writeInbound(Unpooled.copiedBuffer(bytes));
    return channel;
  }

  private void deliverAll() {
    while (!sent.isEmpty()) {
      deliver(sent.remove());
    }
  }

  private void deliver(Send send) {
    broker.on(new Event.Message(send.group(), "v", ++seq, Member.parse("b/1"), send.payload()));
  }

  @Override
  public CompletableFuture<Optional<String>> join(String group) {
    return CompletableFuture.completedFuture(
        group.equals("g") ? Optional.empty() : Optional.of("not granted"));
  }

  @Override
  public CompletableFuture<Outcome> send(Send send) {
    sent.add(send);
    return CompletableFuture.completedFuture(new Outcome.Stable("v", 1, List.of()));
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
