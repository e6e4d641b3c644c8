package harrow.bridge;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One connection of an MQTT client, from its CONNECT on.
 *
 * <p>Three things come before the CONNACK, and its packets are held meanwhile. Its will is checked.
 * What the client left unread in an older connection is read. Then its will is left with the node.
 */
final class Connection extends SimpleChannelInboundHandler<MqttMessage> {
  /** A stopping bridge reads on for no longer, however far it is behind a client. */
  static final long LAST_READING_MS = 10_000;

  private static final int MOST_UNREAD_BYTES = 2 * Bridge.MOST_PACKET_BYTES;

  /** More than two kernels hold, so a client that sends more is still writing. */
  private static final long MOST_LEFT_BYTES = 16 << 20;

  /** What it has once it has been accepted. */
  private record Accepted(Session session, Publisher publisher, Subscriber subscriber) {}

  private final Channel channel;
  private final Greeting greeting;
  private final String clientId;
  private final Broker broker;
  private final Intake intake;
  private final Consumer<Boolean> reading;

  /** Reading stops with the first, so it holds one read's packets and the connection's end. */
  private final Queue<Runnable> held = new ArrayDeque<>();

  private Optional<LastWill> will = Optional.empty();
  private @Nullable Accepted accepted;
  private @Nullable Connection predecessor;
  private @Nullable Connection successor;
  private boolean ended;
  private long sessionExpiryS;
  private long leftBytes;

  /** When the client last showed that it was on this connection. */
  private long heardMs;

  private long packets;

  Connection(Channel channel, Greeting greeting, Broker broker) {
    this.channel = channel;
    this.greeting = greeting;
    this.clientId = greeting.clientId();
    this.broker = broker;
    this.intake = new Intake(channel, broker::nowMs);
    this.reading = intake::setReading;
    this.sessionExpiryS = greeting.sessionExpiryS();
  }

  void open() {
    heardMs = broker.nowMs();
    ifGranted(greeting.will().map(broker.wills()::check), this::takeOver);
  }

  private void takeOver() {
    predecessor = broker.attach(clientId, this);
    if (predecessor == null) {
      registerWill();
    } else {
      predecessor.successor = this;
      predecessor.makeWay();
    }
  }

  private void registerWill() {
    predecessor = null;
    if (greeting.isClean()) {
      broker.wills().hasten(clientId);
    }
    broker.wills().onReturn(clientId);
    will = greeting.will();
    ifGranted(will.map(broker.wills()::register), this::accept);
  }

  private void ifGranted(Optional<CompletableFuture<Verdict>> request, Runnable next) {
    request.ifPresentOrElse(
        answer -> {
          var _ = answer.thenAccept(verdict -> proceed(verdict, next));
        },
        next);
  }

  private void proceed(Verdict verdict, Runnable next) {
    if (ended) {
      return;
    }
    if (verdict.succeeded()) {
      next.run();
    } else if (verdict.isPassing()) {
      drop("its will cannot be kept yet: " + verdict.reason());
    } else {
      String topic = greeting.connect().payload().willTopic();
      broker.refused(clientId, "cannot leave a will for", topic, verdict.reason());
      write(greeting.refusal(verdict));
      close();
    }
  }

  private void accept() {
    Session session = broker.sessions().open(clientId, greeting.isClean());
    session.expireAfter(1000 * sessionExpiryS);
    Subscriber subscriber = new Subscriber(this, session, broker);
    accepted = new Accepted(session, new Publisher(this, session, subscriber, broker), subscriber);
    session.whenFull(() -> {
      if (isServed() && !isMute()) {
        end(Disconnect.QUOTA_EXCEEDED, "it fell 16 MiB behind");
      }
    });
    write(greeting.acceptance(session.resume(broker.isDeafTo(session.subscriptions))));
    session.inbox.attach(channel, greeting.properties());
    broker.outbox(clientId).serve(reading);
    runHeld();
  }

  private void inTurn(Runnable event) {
    if (accepted != null || ended) {
      event.run();
    } else {
      held.add(event);
      var _ = channel.config().setAutoRead(false);
    }
  }

  private void runHeld() {
    while (!held.isEmpty()) {
      held.remove().run();
    }
  }

  /** Ends it for its successor, once all that it holds has been read. */
  private void makeWay() {
    if (ended) {
      return;
    }
    if (accepted != null) {
      if (!intake.mayHaveMore() || leftBytes > MOST_LEFT_BYTES) {
        end(Disconnect.SESSION_TAKEN_OVER, "another client took its id");
        return;
      }
      accepted.session().inbox.detach();
      if (intake.isBehind() && channel instanceof DuplexChannel socket && !isMute()) {
        // A client that is still there hangs up at this. Any byte would reset one that has gone.
        var _ = socket.shutdownOutput();
      }
    }
    later(this::makeWay);
  }

  /** Ends it for the bridge's stop, unless QoS 0 publications may be left to read. */
  void stop(long stoppingForMs) {
    if (predecessor == null && intake.isDrained(stoppingForMs)) {
      drop(Broker.STOPPING);
      // Its client sends those again, perhaps at another bridge and followed by newer values.
      broker.abandon(clientId);
    } else if (stoppingForMs >= LAST_READING_MS) {
      drop(Broker.STOPPING + ", and what is unread is lost");
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
    packets++;
    var _ = ReferenceCountUtil.retain(message);
    inTurn(() -> {
      try {
        if (accepted != null && !ended) {
          read(accepted, message);
        }
      } finally {
        var _ = ReferenceCountUtil.release(message);
      }
    });
  }

  private void read(Accepted parts, MqttMessage message) {
    Throwable fault = message.decoderResult().cause();
    if (fault instanceof TooLongFrameException) {
      end(Disconnect.PACKET_TOO_LARGE, "it sent a packet of over 1 MiB");
    } else if (fault != null) {
      end(Disconnect.MALFORMED_PACKET, "malformed packet: " + fault.getMessage());
    } else if (isServed()
        && !isMute()
        && channel.isActive()
        && channel.bytesBeforeWritable() > MOST_UNREAD_BYTES) {
      end(Disconnect.QUOTA_EXCEEDED, "it asks, but does not read the answers");
    } else {
      leftBytes += isServed() ? 0 : 2 + message.fixedHeader().remainingLength();
      dispatch(parts, message);
    }
  }

  /** If its will is for that topic, that counts from now at the earliest. */
  void postdateWill(String topic) {
    if (will.filter(last -> last.publication().topic().equals(topic)).isPresent()) {
      heardMs = broker.nowMs();
    }
  }

  private void dispatch(Accepted parts, MqttMessage message) {
    Session session = parts.session();
    heardMs = broker.nowMs();
    if (!(message instanceof MqttPublishMessage)) {
      // Clients publish without waiting for their CONNACK.
      session.onHeard();
    }
    switch (message.fixedHeader().messageType()) {
      case PUBLISH -> {
        if (message.fixedHeader().qosLevel() == MqttQoS.AT_MOST_ONCE && isServed()) {
          intake.onQos0();
        }
        parts.publisher().publish((MqttPublishMessage) message);
      }
      case PUBREL -> parts.publisher().release(Packets.id(message));
      case PUBACK, PUBCOMP -> session.completed(Packets.id(message));
      case PUBREC -> {
        if (Packets.isFailure(message)) {
          session.completed(Packets.id(message));
        } else {
          session.inbox.received(Packets.id(message));
        }
      }
      case SUBSCRIBE -> parts.subscriber().subscribe((MqttSubscribeMessage) message);
      case UNSUBSCRIBE -> parts.subscriber().unsubscribe((MqttUnsubscribeMessage) message);
      case PINGREQ -> write(MqttMessage.PINGRESP);
      case DISCONNECT -> disconnect(message);
      default ->
          end(Disconnect.PROTOCOL_ERROR, "unexpected " + message.fixedHeader().messageType());
    }
  }

  private void disconnect(MqttMessage message) {
    boolean normal = true;
    if (message.variableHeader() instanceof MqttReasonCodeAndPropertiesVariableHeader header) {
      normal = header.reasonCode() == Disconnect.NORMAL_DISCONNECT.byteValue();
      if (sessionExpiryS > 0) {
        sessionExpiryS =
            Packets.number(header.properties(), MqttProperties.SESSION_EXPIRY_INTERVAL)
                .orElse(sessionExpiryS);
      }
    }
    if (normal) {
      will.ifPresent(broker.wills()::discard);
      will = Optional.empty();
    }
    close();
  }

  /** Dropping a subscriber is how MQTT can tell it that the bridge hears nothing of a group. */
  void lost(String group) {
    if (accepted != null && accepted.subscriber().needs(group)) {
      drop("the bridge is out of " + group);
    }
  }

  /** The node fires its will, which is true only if it is then disconnected. */
  void onWillFired() {
    for (Connection each = this; each != null; each = each.predecessor) {
      each.will = Optional.empty();
    }
    drop("the bridge is out of its will's group");
  }

  Greeting greeting() {
    return greeting;
  }

  /** Whether its client is still answered here, and has not moved to a later connection. */
  boolean isServed() {
    return !ended && successor == null;
  }

  /** Whether nothing more can be written to it. */
  private boolean isMute() {
    return channel instanceof DuplexChannel socket && socket.isOutputShutdown();
  }

  void write(MqttMessage message) {
    if (isServed()) {
      var _ = channel.writeAndFlush(message);
    }
  }

  /** Closes the connection, telling an MQTT 5 client why. */
  void end(Disconnect code, String reason) {
    if (!ended && greeting.isV5()) {
      var _ =
          channel.writeAndFlush(
              MqttMessageBuilders.disconnect().reasonCode(code.byteValue()).build());
    }
    drop(reason);
  }

  /** Closes it unannounced. Mosquitto's clients then come back, but take a DISCONNECT for final. */
  void drop(String reason) {
    if (!ended) {
      broker.log("dropped " + clientId + ": " + reason);
      close();
    }
  }

  private void close() {
    if (ended) {
      return;
    }
    ended = true;
    if (predecessor != null) {
      predecessor.close();
    }
    if (accepted != null) {
      if (accepted.subscriber().isWaiting()) {
        accepted.session().missed();
      }
      broker.outbox(clientId).forget(reading);
      broker.sessions().close(accepted.session(), sessionExpiryS);
      will.ifPresent(
          last -> broker.wills().schedule(last, heardMs, Math.min(last.delayS(), sessionExpiryS)));
    } else {
      will.ifPresent(broker.wills()::discard);
    }
    broker.detach(clientId, this);
    runHeld();
    var _ = channel.close();
    if (successor != null && !successor.ended) {
      successor.registerWill();
    }
  }

  private void later(Runnable task) {
    var _ = channel.eventLoop().schedule(task, Broker.TICK_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (accepted != null && isServed()) {
      accepted.session().inbox.drain();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      // A bridge that has stood still runs its timers before it has read what came meanwhile.
      long before = packets;
      later(() -> endIfSilent(before));
    }
  }

  private void endIfSilent(long packetsBefore) {
    // While the outbox is full, it is we who are not reading.
    if (packets == packetsBefore && accepted != null && channel.config().isAutoRead()) {
      end(Disconnect.KEEP_ALIVE_TIMEOUT, "silent for longer than its keep-alive");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean lost = cause instanceof IOException || cause.getCause() instanceof SSLException;
    inTurn(() ->
        end(Disconnect.UNSPECIFIED_ERROR, lost ? "connection lost" : "internal error: " + cause));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    inTurn(this::close);
  }
}
