package harrow.bridge;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttReasonCodes.PubAck;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connected MQTT client. Only its {@link Outbox} is kept once it has gone.
 *
 * <p>While that is full the socket is not read, so a client that connects again may have left much
 * in its old one. The old session then reads that first, and the new one holds its packets.
 */
final class Session extends SimpleChannelInboundHandler<MqttMessage> {
  private static final int MOST_UNREAD_BYTES = 1 << 20;

  /** A socket that has been read freely for this long has nothing left from before. */
  private static final long CATCH_UP_MS = 1000;

  /** More than two kernels hold, so a client that sends more is still writing. */
  private static final long MOST_LEFT_BYTES = 16 << 20;

  /** A stopping bridge reads on for no longer, however far it is behind a client. */
  static final long LAST_READING_MS = 10_000;

  private final Channel channel;
  private final String clientId;
  private final boolean v5;
  private final Broker broker;
  private final Subscriber subscriber;
  private @Nullable Publication will;
  private boolean ended;
  private final Outbox outbox;
  private final Consumer<Boolean> reading = this::onRoom;

  /** Reading stops with the first, so it holds one read's packets and the connection's end. */
  private final Queue<Runnable> held = new ArrayDeque<>();

  private @Nullable Session predecessor;
  private @Nullable Session successor;
  private boolean throttled;
  private long caughtUpAtMs = Long.MIN_VALUE;
  private long quietAtMs = Long.MIN_VALUE;
  private long stoppedMs = Long.MAX_VALUE;
  private long leftBytes;
  private long packets;
  private final @Nullable Arrivals arrivals;

  /** When the packet in hand, or else the last, reached the socket. */
  private long cameMs;

  /** This client's last, so that its publications are stamped in their order. */
  private Stamp stamp;

  Session(
      Channel channel, String clientId, MqttConnectMessage connect, Broker broker, Groups groups) {
    this.channel = channel;
    this.clientId = clientId;
    this.v5 = connect.variableHeader().version() == 5;
    this.broker = broker;
    this.outbox = broker.outbox(clientId);
    this.subscriber = new Subscriber(channel, clientId, connect, broker, groups, this::end);
    this.will = willOf(connect);
    arrivals = channel.pipeline().get(Arrivals.class);
    stamp = broker.clocks().stamp();
    cameMs = broker.nowMs();
    outbox.serve(reading);
  }

  private static @Nullable Publication willOf(MqttConnectMessage connect) {
    var header = connect.variableHeader();
    var payload = connect.payload();
    return header.isWillFlag()
        ? new Publication(
            payload.willTopic(),
            payload.willMessageInBytes(),
            Math.min(1, header.willQos()),
            header.isWillRetain(),
            payload.willProperties(),
            "")
        : null;
  }

  private void onRoom(boolean room) {
    boolean was = throttled;
    throttled = !room || !held.isEmpty();
    if (was && !throttled) {
      caughtUpAtMs = broker.nowMs() + CATCH_UP_MS;
    }
    var _ = channel.config().setAutoRead(!throttled);
  }

  /** Takes over from the session that had this client's id. */
  void follow(Session old) {
    predecessor = old;
    old.successor = this;
    old.makeWay();
  }

  private boolean isBehind() {
    return predecessor != null || throttled || broker.nowMs() < caughtUpAtMs;
  }

  /**
   * Ends it, unless QoS 0 publications may be left to read, which nobody would send again. Until
   * then the client is not told, or what it went on to publish elsewhere would seem the earlier.
   */
  void stop(long stoppingForMs) {
    stoppedMs = Math.min(stoppedMs, broker.nowMs() - stoppingForMs);
    boolean owed = isBehind() && (quietAtMs != Long.MIN_VALUE || predecessor != null);
    if (!owed && (broker.nowMs() >= quietAtMs || stoppingForMs >= CATCH_UP_MS)) {
      // It will send those again, and its will must go out in time.
      var _ = outbox.shed(1);
      end(Disconnect.SERVER_SHUTTING_DOWN, "the bridge is stopping");
    } else if (stoppingForMs >= LAST_READING_MS) {
      end(Disconnect.SERVER_SHUTTING_DOWN, "the bridge is stopping, and what is unread is lost");
    }
  }

  private void makeWay() {
    boolean behind = isBehind();
    boolean mayHaveMore = behind || broker.nowMs() < quietAtMs;
    if (!mayHaveMore || leftBytes > MOST_LEFT_BYTES) {
      end(Disconnect.SESSION_TAKEN_OVER, "another client took its id");
    } else if (!ended) {
      if (behind && channel instanceof DuplexChannel socket && !socket.isOutputShutdown()) {
        // A client that is still there hangs up at this. Any byte would reset one that has gone.
        var _ = socket.shutdownOutput();
      }
      var _ = channel.eventLoop().schedule(this::makeWay, Clocks.TICK_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void inTurn(Runnable event) {
    if (predecessor == null) {
      event.run();
    } else {
      held.add(event);
      onRoom(false);
    }
  }

  private void begin() {
    predecessor = null;
    while (!held.isEmpty()) {
      held.remove().run();
    }
    if (!ended) {
      outbox.serve(reading);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
    packets++;
    var _ = ReferenceCountUtil.retain(message);
    long atMs = arrivals == null ? broker.nowMs() : arrivals.cameMs();
    inTurn(() -> {
      try {
        cameMs = atMs;
        read(message);
      } finally {
        var _ = ReferenceCountUtil.release(message);
      }
    });
  }

  private void read(MqttMessage message) {
    if (ended) {
      return;
    }
    if (successor != null && message.decoderResult().isSuccess()) {
      leftBytes += 2 + message.fixedHeader().remainingLength();
      MqttMessageType type = message.fixedHeader().messageType();
      if (type != MqttMessageType.PUBLISH && type != MqttMessageType.DISCONNECT) {
        return;
      }
    }
    if (successor == null && !isMute() && channel.bytesBeforeWritable() > MOST_UNREAD_BYTES) {
      end(Disconnect.QUOTA_EXCEEDED, "it asks, but does not read the answers");
      return;
    }
    Throwable fault = message.decoderResult().cause();
    if (fault instanceof TooLongFrameException) {
      end(Disconnect.PACKET_TOO_LARGE, "a message holds at most 64 KiB");
      return;
    }
    if (fault != null) {
      end(Disconnect.MALFORMED_PACKET, "malformed packet: " + fault.getMessage());
      return;
    }
    switch (message.fixedHeader().messageType()) {
      case PUBLISH -> publish((MqttPublishMessage) message);
      case PUBACK ->
          subscriber.acknowledged(
              ((MqttMessageIdVariableHeader) message.variableHeader()).messageId());
      case SUBSCRIBE -> subscriber.subscribe((MqttSubscribeMessage) message);
      case UNSUBSCRIBE -> subscriber.unsubscribe((MqttUnsubscribeMessage) message);
      case PINGREQ -> write(MqttMessage.PINGRESP);
      case DISCONNECT -> disconnect(message);
      default ->
          end(Disconnect.PROTOCOL_ERROR, "unexpected " + message.fixedHeader().messageType());
    }
  }

  /** Whether nothing more can be written to it. */
  private boolean isMute() {
    return channel instanceof DuplexChannel socket && socket.isOutputShutdown();
  }

  private void publish(MqttPublishMessage message) {
    if (successor == null && message.fixedHeader().qosLevel().value() == 0) {
      // Large ones take many reads without filling the outbox, and their client awaits no answer.
      quietAtMs = broker.nowMs() + CATCH_UP_MS;
      // So it may have closed. A write that fails must then not discard what is still to be read.
      var _ = channel.config().setAutoClose(false);
    }
    var header = message.variableHeader();
    int qos = message.fixedHeader().qosLevel().value();
    if (qos > 1) {
      end(Disconnect.QOS_NOT_SUPPORTED, "QoS 2 is not supported; use QoS 1");
    } else if (header.properties().getProperty(MqttProperties.TOPIC_ALIAS) != null) {
      end(Disconnect.TOPIC_ALIAS_INVALID, "topic aliases are not supported");
    } else if (!Topics.isName(header.topicName())) {
      end(Disconnect.TOPIC_NAME_INVALID, "not a topic name: " + header.topicName());
    } else if (!Publication.areSound(header.properties())) {
      end(Disconnect.MALFORMED_PACKET, "a property holds what MQTT disallows, such as a newline");
    } else {
      Publication publication =
          new Publication(
              header.topicName(),
              ByteBufUtil.getBytes(message.payload()),
              qos,
              message.fixedHeader().isRetain(),
              header.properties(),
              subscriber.shunsOwn(header.topicName()) ? broker.origin(clientId) : "");
      int packetId = header.packetId();
      if (publication.retain()) {
        stamp = broker.turns().before(publication.topic(), cameMs, stamp);
      }
      broker.publish(
          clientId, publication, stamp(cameMs), verdict -> answer(publication, packetId, verdict));
    }
  }

  private Stamp stamp(long atMs) {
    stamp = broker.clocks().stamp(atMs, stamp);
    return stamp;
  }

  private void answer(Publication publication, int packetId, Outbox.Verdict verdict) {
    if (verdict.code() != PubAck.SUCCESS) {
      broker.log(
          clientId + " could not publish to " + publication.topic() + ": " + verdict.reason());
    }
    if (publication.qos() == 0 || ended || successor != null) {
      return;
    }
    if (v5 || verdict.code() == PubAck.SUCCESS) {
      write(
          MqttMessageBuilders.pubAck()
              .packetId(packetId)
              .reasonCode(verdict.code().byteValue())
              .build());
    } else {
      end(Disconnect.UNSPECIFIED_ERROR, "MQTT 3.1.1 has no other way to refuse a publication");
    }
  }

  private void disconnect(MqttMessage message) {
    if (!(message.variableHeader() instanceof MqttReasonCodeAndPropertiesVariableHeader header)
        || header.reasonCode() == Disconnect.NORMAL_DISCONNECT.byteValue()) {
      will = null;
    }
    close(cameMs);
  }

  void offer(Publication publication) {
    if (!ended && successor == null && !isMute()) {
      subscriber.offer(publication);
    }
  }

  void lost(String group) {
    if (subscriber.needs(group)) {
      end(Disconnect.SERVER_SHUTTING_DOWN, "the bridge is out of " + group);
    }
  }

  /** Closes the connection, telling an MQTT 5 client why. */
  void end(Disconnect code, String reason) {
    end(code, reason, broker.nowMs());
  }

  private void end(Disconnect code, String reason, long atMs) {
    if (ended) {
      return;
    }
    ended = true;
    if (predecessor != null) {
      predecessor.end(code, reason);
    }
    broker.log("dropped " + clientId + ": " + reason);
    // Mosquitto's clients come back after a lost connection, but end for good at any DISCONNECT.
    if (v5 && code != Disconnect.SERVER_SHUTTING_DOWN) {
      write(MqttMessageBuilders.disconnect().reasonCode(code.byteValue()).build());
    }
    close(atMs);
  }

  /**
   * The earliest that a connection can have broken whose end is read now. A will gives way to what
   * came since, which is most likely its client at another bridge.
   */
  private long brokeMs() {
    long stoodMs = arrivals == null ? cameMs : Math.max(cameMs, arrivals.stoodMs());
    return isBehind() ? stoodMs : Math.max(stoodMs, broker.clocks().lookedMs());
  }

  /** Queues the will at once, ahead of anything from the client's next connection. */
  private void close(long atMs) {
    ended = true;
    outbox.forget(reading);
    broker.detach(clientId, this);
    Publication last = will;
    will = null;
    if (last != null) {
      // While a stop reads on, the client may have gone elsewhere unseen.
      broker.publishWill(clientId, last, stamp(Math.min(atMs, stoppedMs)));
    }
    Session next = successor;
    successor = null;
    var _ = channel.close();
    if (next != null) {
      next.stamp = next.stamp.covers(stamp) ? next.stamp : stamp;
      next.begin();
    }
  }

  private void write(MqttMessage message) {
    var _ = channel.writeAndFlush(message);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (successor == null) {
      subscriber.drain();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      // A bridge that has stood still runs its timers before it has read what came meanwhile.
      long before = packets;
      var _ =
          channel
              .eventLoop()
              .schedule(() -> endIfSilent(before), Clocks.TICK_MS, TimeUnit.MILLISECONDS);
    }
  }

  private void endIfSilent(long packetsBefore) {
    // While the outbox is full, it is we who are not reading.
    if (packets == packetsBefore && predecessor == null && channel.config().isAutoRead()) {
      end(Disconnect.KEEP_ALIVE_TIMEOUT, "silent for longer than its keep-alive");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    String reason = cause instanceof IOException ? "connection lost" : "internal error: " + cause;
    inTurn(() -> end(Disconnect.UNSPECIFIED_ERROR, reason, brokeMs()));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    inTurn(() -> close(brokeMs()));
  }

  boolean hasAsItsWill(Publication other) {
    return will != null
        && will.topic().equals(other.topic())
        && Arrays.equals(will.body(), other.body());
  }
}
