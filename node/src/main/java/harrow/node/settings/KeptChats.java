package harrow.node.settings;

import harrow.crypto.Names;
import harrow.store.kept.Body;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The groups in which the operator wants what people type to be kept, by glob, and for how long.
 * The first that matches counts.
 */
public record KeptChats(Map<String, Duration> byGlob) {
  /** Reads settings such as {@code ops-*=24h}, or throws {@link IllegalArgumentException}. */
  static KeptChats parse(List<String> settings) {
    Map<String, Duration> byGlob = new LinkedHashMap<>();
    for (String setting : settings) {
      String[] parts = setting.split("=", -1);
      if (parts.length != 2) {
        throw new IllegalArgumentException(
            "a chat is kept by GROUP=TIME, such as ops=24h, and not '" + setting + "'");
      }
      byGlob.putIfAbsent(Names.checkGlob(parts[0].strip()), lifetime(parts[1].strip()));
    }
    return new KeptChats(byGlob);
  }

  /** Reads how long a message is to be kept, or throws {@link IllegalArgumentException}. */
  public static Duration lifetime(String text) {
    if (!text.matches("[1-9][0-9]{0,8}[smhd]")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a time such as 90s, 30m, 24h or 7d");
    }
    Duration time = Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    if (time.toSeconds() > Body.MAX_KEEP_S) {
      throw new IllegalArgumentException("a message is kept for at most 366d, and not " + text);
    }
    return time;
  }

  /** It is 0 if that group's chat is not kept. */
  public long secondsFor(String group) {
    return byGlob.entrySet().stream()
        .filter(each -> Names.matches(each.getKey(), group))
        .mapToLong(each -> each.getValue().toSeconds())
        .findFirst()
        .orElse(0);
  }
}
