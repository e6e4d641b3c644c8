package harrow.bridge;

import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION;

import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttDecoder;
import io.netty.handler.codec.mqtt.MqttIdentifierRejectedException;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/**
 * A connection that has not yet sent CONNECT. It becomes a {@link Connection}, or is turned away.
 */
final class Doorway extends SimpleChannelInboundHandler<MqttMessage> {
  private static final int CONNECT_WITHIN_S = 10;
  private static final String NO_CONNECT = "it sent no valid MQTT CONNECT";

  private final Broker broker;
  private final Supplier<Passwords> currentPasswords;
  private final BridgeFlag bridgeFlag;
  private final MqttDecoder decoder;
  private boolean refused;

  Doorway(
      Broker broker,
      Supplier<Passwords> currentPasswords,
      BridgeFlag bridgeFlag,
      MqttDecoder decoder) {
    this.broker = broker;
    this.currentPasswords = currentPasswords;
    this.bridgeFlag = bridgeFlag;
    this.decoder = decoder;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var _ =
        context
            .executor()
            .schedule(
                () -> {
                  if (!context.isRemoved()) {
                    hangUp(context, "it sent no CONNECT within " + CONNECT_WITHIN_S + " s");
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
      refuse(
          context,
          CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION,
          "it does not speak MQTT 3.1, 3.1.1 or 5");
    } else if (fault instanceof MqttIdentifierRejectedException) {
      refuse(context, CONNECTION_REFUSED_IDENTIFIER_REJECTED, "MQTT 3.1 needs a client id");
    } else if (fault == null && message instanceof MqttConnectMessage connect) {
      consider(context, connect);
    } else {
      hangUp(context, NO_CONNECT);
    }
  }

  private void consider(ChannelHandlerContext context, MqttConnectMessage connect) {
    var header = connect.variableHeader();
    boolean v5 = header.version() == 5;
    Passwords passwords = currentPasswords.get();
    String user = connect.payload().userName();
    var guesser = Guesses.Guesser.at(context.channel().remoteAddress(), passwords.listed(user));
    if (header.willQos() > 2
        || (header.isWillFlag() && !Topics.isName(connect.payload().willTopic()))
        || (header.isWillFlag() && !Publication.areSound(connect.payload().willProperties()))
        || (!header.isWillFlag() && (header.willQos() > 0 || header.isWillRetain()))) {
      hangUp(context, NO_CONNECT);
    } else if (header.properties().getProperty(MqttProperties.AUTHENTICATION_METHOD) != null) {
      refuse(context, CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD, "AUTH is not supported");
    } else if (user != null && !broker.guesses().mayTry(guesser, broker.nowMs())) {
      // No CONNACK, which a client with the right password would take for final.
      hangUp(context, "too many wrong passwords have come from there");
    } else if (!passwords.admit(user, connect.payload().passwordInBytes())) {
      broker.guesses().wasWrong(guesser, broker.nowMs());
      refuse(
          context,
          v5 ? CONNECTION_REFUSED_NOT_AUTHORIZED_5 : CONNECTION_REFUSED_NOT_AUTHORIZED,
          guesser.user().isEmpty()
              ? "it gave no user that the password file has"
              : "wrong password for " + guesser.user());

    } else if (!v5 && !header.isCleanSession() && connect.payload().clientIdentifier().isEmpty()) {
      refuse(context, CONNECTION_REFUSED_IDENTIFIER_REJECTED, "a stored session needs a client id");
    } else {
      admit(context, connect);
    }
  }

  private void admit(ChannelHandlerContext context, MqttConnectMessage connect) {
    String given = connect.payload().clientIdentifier();
    String clientId = given.isEmpty() ? "harrow-" + UUID.randomUUID() : given;
    Connection connection =
        new Connection(
            context.channel(), new Greeting(connect, clientId, bridgeFlag.isSet()), broker);
    decoder.setMaxBytesInMessage(Bridge.MOST_PACKET_BYTES);
    long silenceMs = connect.variableHeader().keepAliveTimeSeconds() * 1500L;
    context
        .pipeline()
        .addLast(new IdleStateHandler(silenceMs, 0, 0, TimeUnit.MILLISECONDS), connection)
        .remove(this);
    connection.open();
  }

  private void refuse(ChannelHandlerContext context, MqttConnectReturnCode code, String why) {
    refused = true;
    broker.log("refused " + context.channel().remoteAddress() + ": " + why);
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
    if (refused || !(cause.getCause() instanceof SSLException tls)) {
      var _ = context.close();
    } else {
      // Netty's message would show the bytes, and so the password.
      hangUp(
          context,
          tls instanceof NotSslRecordException
              ? "it does not use TLS"
              : "TLS failed: " + tls.getMessage());
    }
  }
}
