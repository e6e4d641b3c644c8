package harrow.web.http;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import harrow.crypto.Resources;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the resources in the directory {@code page} beside a class. */
public final class Assets implements Site {
  private static final Pattern NAME = Pattern.compile("/[a-z]+\\.(html|css|js|svg)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private final Class<?> neighbour;
  private final Map<String, byte[]> loaded = new HashMap<>();

  public Assets(Class<?> neighbour) {
    this.neighbour = neighbour;
  }

  @Override
  public Route route(String path, HttpRequest head) throws Refusal {
    Matcher name = NAME.matcher(path.equals("/") ? "/index.html" : path);
    if (head.method().equals(HttpMethod.GET)
        && name.matches()
        && loaded.computeIfAbsent(name.group(), this::load) instanceof byte[] content) {
      String type = TYPES.get(name.group(1)) + "; charset=utf-8";
      return new Route(exchange -> exchange.reply(OK, type, content));
    }
    throw new Refusal(NOT_FOUND, "there is no such page");
  }

  private byte @Nullable [] load(String name) {
    try {
      return Resources.read(neighbour, "page" + name).orElse(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
