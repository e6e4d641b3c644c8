package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One connection's requests about kept messages, whose answers bear their refs. */
final class Inquiries {
  /** Takes each answer, or null if the connection has ended, and returns whether more may come. */
  interface Handler {
    boolean take(@Nullable JsonNode answer);
  }

  private final Map<String, Handler> byRef = new ConcurrentHashMap<>();

  void open(String ref, Handler handler) {
    byRef.put(ref, handler);
  }

  void close(String ref) {
    byRef.remove(ref);
  }

  /** Returns whether the event was the answer to one of them. */
  boolean take(JsonNode event) {
    String ref = Wire.text(event, "ref");
    if (!ref.startsWith(Keeping.REF_PREFIX)) {
      return false;
    }
    if (byRef.get(ref) instanceof Handler handler && !handler.take(event)) {
      byRef.remove(ref);
    }
    return true;
  }

  void endAll() {
    byRef.values().forEach(handler -> handler.take(null));
    byRef.clear();
  }
}
