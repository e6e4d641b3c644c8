package harrow.web.http;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection, which has one request at a time. */
final class Visit extends SimpleChannelInboundHandler<HttpObject> {
  /** Closing at once, with a body unread, could lose the refusal on its way. */
  private static final int LINGER_S = 2;

  private final Site site;
  private final boolean tls;
  private final Consumer<String> log;
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private Site.@Nullable Route route;
  private @Nullable Exchange answering;
  private boolean keepAlive;
  private boolean refused;

  Visit(Site site, boolean tls, Consumer<String> log) {
    this.site = site;
    this.tls = tls;
    this.log = log;
  }

  /** Whether the site has accepted a request that is not yet answered in full. */
  boolean isInUse() {
    return route != null && !refused;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    Channel channel = context.channel();
    try {
      if (!refused) {
        take(channel, part);
      }
    } catch (Refusal refusal) {
      refuse(channel, refusal);
    }
  }

  /** Ends a request, or the answer to it, whose permit has ended since it began. */
  void review(Channel channel) {
    try {
      if (answering != null) {
        answering.confirmPermit();
      } else if (route != null && !refused) {
        route.permit().check();
      }
    } catch (Refusal refusal) {
      refuse(channel, refusal);
    }
  }

  private void refuse(Channel channel, Refusal refusal) {
    refused = true;
    Runnable linger =
        () -> {
          var _ = channel.eventLoop().schedule(() -> channel.close(), LINGER_S, SECONDS);
        };
    new Exchange(channel, new byte[0], false, Site.Permit.ANYBODY, linger)
        .reply(refusal.status(), String.valueOf(refusal.getMessage()));
  }

  private void take(Channel channel, HttpObject part) throws Refusal {
    if (part.decoderResult().isFailure()) {
      throw new Refusal(BAD_REQUEST, "that is not an HTTP request, or its head is too long");
    }
    if (part instanceof HttpRequest head) {
      if (route != null) {
        // No browser asks again before it has its answer, and answers must not pile up unread.
        refused = true;
        var _ = channel.close();
        return;
      }
      Origins.check(head, tls);
      keepAlive = HttpUtil.isKeepAlive(head);
      route = site.route(new QueryStringDecoder(head.uri()).rawPath(), head);
      checkSize(route, HttpUtil.getContentLength(head, 0L));
    }
    if (part instanceof HttpContent content && route instanceof Site.Route accepted) {
      checkSize(accepted, (long) body.size() + content.content().readableBytes());
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
      if (content instanceof LastHttpContent) {
        byte[] whole = body.toByteArray();
        body = new ByteArrayOutputStream();
        accepted.permit().check();
        answering =
            new Exchange(channel, whole, keepAlive, accepted.permit(), () -> answered(channel));
        accepted.handler().handle(answering);
      }
    }
  }

  private void answered(Channel channel) {
    route = null;
    answering = null;
    if (!keepAlive) {
      var _ = channel.close();
    }
  }

  private static void checkSize(Site.Route route, long bytes) throws Refusal {
    if (bytes > route.mostBodyBytes()) {
      throw new Refusal(
          REQUEST_ENTITY_TOO_LARGE, "the request is over " + route.mostBodyBytes() + " bytes");
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // Netty raises the first whether or not a write is making progress.
    if (event instanceof IdleStateEvent idle && !idle.isFirst()) {
      var _ = context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Phones vanish, and browsers break off a handshake to ask about the certificate.
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      log.accept("a request failed: " + cause);
    }
    var _ = context.close();
  }
}
