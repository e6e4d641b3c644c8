package harrow.web.http;

import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static io.netty.handler.codec.http.HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.util.regex.Pattern;

/** Keeps out the requests that another site's page can make a browser send. */
final class Origins {
  private static final Pattern LOOPBACK =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  private Origins() {}

  static void check(HttpRequest head, boolean tls) throws Refusal {
    String host = head.headers().get("host", "");
    // Any site can point a name of its own at 127.0.0.1. With TLS it would still lack a token.
    if (!tls && !LOOPBACK.matcher(host).matches()) {
      throw new Refusal(FORBIDDEN, "open this page as localhost or 127.0.0.1");
    }
    String origin = head.headers().get("origin");
    if (origin != null && !origin.equals((tls ? "https://" : "http://") + host)) {
      throw new Refusal(FORBIDDEN, "other sites' pages may not use this one");
    }
    // A form cannot send this type, and another site's script must first ask leave.
    if (!head.method().equals(HttpMethod.GET)
        && !String.valueOf(HttpUtil.getMimeType(head)).equals("application/json")) {
      throw new Refusal(UNSUPPORTED_MEDIA_TYPE, "use GET, or POST with application/json");
    }
  }
}
