package harrow.tak;

import harrow.serving.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import java.nio.channels.SocketChannel;
import java.security.cert.Certificate;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Decides who is let in, and who stays. */
public abstract sealed class Doorway {
  /** Takes a new connection, and calls {@code enter} if and when it is let in. */
  abstract void consider(
      Channel channel, SocketChannel socket, Runnable enter, Consumer<String> refuse);

  /** Cuts off those that are in, and no longer may be. It is called about once a second. */
  void review() {}

  /** Lets in the local users that pass the test, without TLS. */
  public static Doorway forUsers(Predicate<SocketChannel> welcome) {
    return new Local(welcome);
  }

  /** Lets in whoever shows the certificate of a standing invitation. */
  public static Doorway forInvited(Tls tls, Invitations invitations) {
    return new Invited(tls, invitations);
  }

  private static final class Local extends Doorway {
    private final Predicate<SocketChannel> welcome;

    Local(Predicate<SocketChannel> welcome) {
      this.welcome = welcome;
    }

    @Override
    void consider(Channel channel, SocketChannel socket, Runnable enter, Consumer<String> refuse) {
      if (welcome.test(socket)) {
        channel.pipeline().addLast(new XmlOnly(refuse));
        enter.run();
      } else {
        refuse.accept("its user may not open the node's socket, or it has closed already");
      }
    }
  }

  /** Ends at once a client that begins with TLS or HTTP, and would otherwise wait for ever. */
  private static final class XmlOnly extends ChannelInboundHandlerAdapter {
    private static final byte BYTE_ORDER_MARK = (byte) 0xef;

    private final Consumer<String> refuse;

    XmlOnly(Consumer<String> refuse) {
      this.refuse = refuse;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      int first = bytes.forEachByte(each -> Character.isWhitespace(each));
      if (first >= 0 && (bytes.getByte(first) == '<' || bytes.getByte(first) == BYTE_ORDER_MARK)) {
        context.fireChannelRead(bytes);
        context.pipeline().remove(this);
        return;
      }
      bytes.release();
      if (first >= 0) {
        refuse.accept("it does not speak plain XML");
      }
    }
  }

  private static final class Invited extends Doorway {
    /** Overflow closes the oldest, so that strangers who say nothing keep nobody out. */
    private static final int MAX_HANDSHAKES = TakServer.MAX_CLIENTS;

    /** When all dial at once, as after a restart, each handshake ends only with the last. */
    private static final int HANDSHAKE_S = 60;

    private final Tls tls;
    private final Invitations invitations;
    private final SequencedSet<Channel> handshakes = new LinkedHashSet<>();
    private final Set<Guard> admitted = new HashSet<>();

    Invited(Tls tls, Invitations invitations) {
      this.tls = tls;
      this.invitations = invitations;
    }

    @Override
    void consider(Channel channel, SocketChannel socket, Runnable enter, Consumer<String> refuse) {
      SslHandler handler = tls.handler(channel);
      handler.setHandshakeTimeout(HANDSHAKE_S, TimeUnit.SECONDS);
      Muffler muffler = new Muffler();
      channel.pipeline().addLast(handler, muffler);
      handshakes.add(channel);
      if (handshakes.size() > MAX_HANDSHAKES) {
        var _ = handshakes.removeFirst().close();
      }
      handler
          .handshakeFuture()
          .addListener(done -> {
            handshakes.remove(channel);
            if (!done.isSuccess()) {
              // Netty's message would show the bytes.
              refuse.accept(
                  done.cause() instanceof NotSslRecordException
                      ? "it does not use TLS"
                      : "TLS failed: " + done.cause());
              return;
            }
            Certificate certificate = handler.engine().getSession().getPeerCertificates()[0];
            Guard guard =
                new Guard(handler, channel, () -> invitations.stands(certificate), refuse);
            channel.pipeline().replace(muffler, null, guard);
            if (guard.check()) {
              admitted.add(guard);
              channel.closeFuture().addListener(_ -> admitted.remove(guard));
              enter.run();
            }
          });
    }

    @Override
    void review() {
      List.copyOf(admitted).forEach(Guard::check);
    }
  }

  /** Passes on nothing that a person sends once their invitation has been withdrawn. */
  private static final class Guard extends ChannelInboundHandlerAdapter {
    private final SslHandler tls;
    private final Channel channel;
    private final BooleanSupplier stands;
    private final Consumer<String> refuse;
    private boolean isOut;

    Guard(SslHandler tls, Channel channel, BooleanSupplier stands, Consumer<String> refuse) {
      this.tls = tls;
      this.channel = channel;
      this.stands = stands;
      this.refuse = refuse;
    }

    /** Returns whether the person may stay. */
    boolean check() {
      if (!isOut && !stands.getAsBoolean()) {
        isOut = true;
        // A polite close waits for a client that does not read, and sends it all that is queued.
        tls.setCloseNotifyFlushTimeoutMillis(1);
        if (channel.isOpen()) {
          channel.config().setOption(ChannelOption.SO_LINGER, 0);
        }
        refuse.accept("its invitation has been withdrawn or replaced");
      }
      return !isOut;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (check()) {
        context.fireChannelRead(message);
      } else {
        ((ByteBuf) message).release();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!isOut) {
        context.fireExceptionCaught(cause);
      }
    }
  }

  /** The handshake's own future reports its failure. */
  private static final class Muffler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
    }
  }
}
