package harrow.web.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;

/** One request's body, and the way to answer it once. */
public final class Exchange {
  /** The page runs its own files only, can turn no string into markup, and talks only to us. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob: data:;"
          + " connect-src 'self'; frame-src 'self'; frame-ancestors 'self'; base-uri 'none';"
          + " form-action 'none'; require-trusted-types-for 'script'";

  private final Channel channel;
  private final byte[] body;
  private final boolean keepAlive;
  private final Site.Permit permit;
  private final Runnable afterwards;

  Exchange(
      Channel channel, byte[] body, boolean keepAlive, Site.Permit permit, Runnable afterwards) {
    this.permit = permit;
    this.keepAlive = keepAlive;
    this.channel = channel;
    this.body = body;
    this.afterwards = afterwards;
  }

  /** Returns this exchange, with more to do once its answer has gone or has failed to. */
  public Exchange andThen(Runnable more) {
    return new Exchange(
        channel,
        body,
        keepAlive,
        permit,
        () -> {
          afterwards.run();
          more.run();
        });
  }

  /** Whether the asker may still be told anything. If not, this closes the connection. */
  public boolean confirmPermit() {
    try {
      permit.check();
      return true;
    } catch (Refusal ended) {
      var _ = channel.close();
      return false;
    }
  }

  public byte[] body() {
    return body;
  }

  public void reply(HttpResponseStatus status, String line) {
    reply(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
  }

  public void reply(HttpResponseStatus status, String type, byte[] content) {
    if (!confirmPermit()) {
      afterwards.run();
      return;
    }
    HttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(content));
    HttpUtil.setContentLength(response, content.length);
    HttpUtil.setKeepAlive(response, keepAlive);
    channel.writeAndFlush(guarded(response, type)).addListener(_ -> afterwards.run());
  }

  /** Begins an answer that ends with the connection. The caller writes its {@code HttpContent}. */
  public Channel stream(String type) {
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    HttpUtil.setTransferEncodingChunked(response, true);
    HttpUtil.setKeepAlive(response, false);
    var _ = channel.writeAndFlush(guarded(response, type));
    return channel;
  }

  private static HttpResponse guarded(HttpResponse response, String type) {
    response
        .headers()
        .set("content-type", type)
        .set("cache-control", "no-store")
        .set("content-security-policy", POLICY)
        .set("cross-origin-opener-policy", "same-origin")
        .set("cross-origin-resource-policy", "same-origin")
        .set("referrer-policy", "same-origin")
        .set("x-content-type-options", "nosniff");
    return response;
  }
}
