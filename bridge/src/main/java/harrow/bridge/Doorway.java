package harrow.bridge;

import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_ACCEPTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_QOS_NOT_SUPPORTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttIdentifierRejectedException;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringProperty;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** A connection that has not yet sent CONNECT. It becomes a {@link Session}, or is turned away. */
final class Doorway extends SimpleChannelInboundHandler<MqttMessage> {
  private static final int CONNECT_WITHIN_S = 10;
  private static final String NO_CONNECT = "it sent no valid MQTT CONNECT";

  private final Broker broker;
  private final Groups groups;
  private final Passwords passwords;
  private boolean refused;

  Doorway(Broker broker, Groups groups, Passwords passwords) {
    this.passwords = passwords;
    this.broker = broker;
    this.groups = groups;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var _ =
        context
            .executor()
            .schedule(
                () -> {
                  if (!context.isRemoved()) {
                    var _ = context.close();
                  }
                },
                CONNECT_WITHIN_S,
                TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, MqttMessage message) {
    if (refused) {
      return;
    }
    Throwable fault = message.decoderResult().cause();
    if (fault instanceof MqttUnacceptableProtocolVersionException) {
      refuse(context, CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION);
    } else if (fault instanceof MqttIdentifierRejectedException) {
      refuse(context, CONNECTION_REFUSED_IDENTIFIER_REJECTED);
    } else if (fault == null && message instanceof MqttConnectMessage connect) {
      consider(context, connect);
    } else {
      hangUp(context, NO_CONNECT);
    }
  }

  private void consider(ChannelHandlerContext context, MqttConnectMessage connect) {
    var header = connect.variableHeader();
    boolean v5 = header.version() == 5;
    String user = connect.payload().userName();
    var guesser = Guesses.Guesser.at(context.channel().remoteAddress(), passwords.listed(user));
    if (header.willQos() > 2
        || (header.isWillFlag() && !Topics.isName(connect.payload().willTopic()))
        || (header.isWillFlag() && !Publication.areSound(connect.payload().willProperties()))
        || (!header.isWillFlag() && (header.willQos() > 0 || header.isWillRetain()))) {
      hangUp(context, NO_CONNECT);
    } else if (header.properties().getProperty(MqttProperties.AUTHENTICATION_METHOD) != null) {
      refuse(context, CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD);
    } else if (user != null && !broker.guesses().mayTry(guesser, broker.nowMs())) {
      // No CONNACK, which a client with the right password would take for final.
      hangUp(context, "too many wrong passwords have come from there");
    } else if (!passwords.admit(user, connect.payload().passwordInBytes())) {
      broker.guesses().wasWrong(guesser, broker.nowMs());
      refuse(context, v5 ? CONNECTION_REFUSED_NOT_AUTHORIZED_5 : CONNECTION_REFUSED_NOT_AUTHORIZED);
    } else if (v5 && header.willQos() == 2) {
      refuse(context, CONNECTION_REFUSED_QOS_NOT_SUPPORTED);
    } else if (!v5 && !header.isCleanSession() && connect.payload().clientIdentifier().isEmpty()) {
      refuse(context, CONNECTION_REFUSED_IDENTIFIER_REJECTED);
    } else {
      admit(context, connect);
    }
  }

  private void admit(ChannelHandlerContext context, MqttConnectMessage connect) {
    MqttProperties limits = limits();
    String clientId = connect.payload().clientIdentifier();
    if (clientId.isEmpty()) {
      clientId = "harrow-" + UUID.randomUUID();
      limits.add(new StringProperty(MqttProperties.ASSIGNED_CLIENT_IDENTIFIER, clientId));
    }
    var _ =
        context.writeAndFlush(
            MqttMessageBuilders.connAck()
                .returnCode(CONNECTION_ACCEPTED)
                .properties(limits)
                .build());
    long silenceMs = connect.variableHeader().keepAliveTimeSeconds() * 1500L;
    Session session = new Session(context.channel(), clientId, connect, broker, groups);
    context
        .pipeline()
        .addLast(new IdleStateHandler(silenceMs, 0, 0, TimeUnit.MILLISECONDS), session)
        .remove(this);
    broker.attach(clientId, session);
  }

  /** What an MQTT 5 client is told that it may not use. */
  private static MqttProperties limits() {
    MqttProperties limits = new MqttProperties();
    limits.add(new IntegerProperty(MqttProperties.MAXIMUM_QOS, 1));
    limits.add(new IntegerProperty(MqttProperties.SESSION_EXPIRY_INTERVAL, 0));
    limits.add(new IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, Bridge.MOST_PACKET_BYTES));
    limits.add(new IntegerProperty(MqttProperties.SUBSCRIPTION_IDENTIFIER_AVAILABLE, 0));
    limits.add(new IntegerProperty(MqttProperties.SHARED_SUBSCRIPTION_AVAILABLE, 0));
    return limits;
  }

  private void refuse(ChannelHandlerContext context, MqttConnectReturnCode code) {
    refused = true;
    broker.log("refused " + context.channel().remoteAddress() + ": " + code);
    var _ =
        context
            .writeAndFlush(MqttMessageBuilders.connAck().returnCode(code).build())
            .addListener(ChannelFutureListener.CLOSE);
  }

  private void hangUp(ChannelHandlerContext context, String why) {
    refused = true;
    broker.log("dropped " + context.channel().remoteAddress() + ": " + why);
    var _ = context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
