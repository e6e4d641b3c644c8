package harrow.bridge;

import io.netty.handler.codec.mqtt.MqttProperties.UserProperty;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** The gaps that one MQTT 5 client is still to be told of, on its next message from each group. */
final class GapMarks {
  private static final String PROPERTY = "harrow-gap";

  private final Map<String, String> untold = new HashMap<>();

  /** Those that went at QoS 0, and so may be lost with the connection. */
  private final Map<String, String> unsure = new HashMap<>();

  void note(String group, String reason) {
    untold.put(group, reason);
  }

  /** The caller must keep the result until it is acknowledged. */
  Publication mark(Publication publication, int qos, Predicate<Publication> fits) {
    if (untold.isEmpty() || !(untold.get(publication.group()) instanceof String reason)) {
      return publication;
    }
    Publication marked = publication.with(new UserProperty(PROPERTY, reason));
    if (!fits.test(marked)) {
      return publication;
    }
    untold.remove(publication.group());
    unsure.compute(publication.group(), (_, _) -> qos == 0 ? reason : null);
    return marked;
  }

  void onDisconnected() {
    unsure.forEach(untold::putIfAbsent);
    unsure.clear();
  }
}
