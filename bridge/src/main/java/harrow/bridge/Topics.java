package harrow.bridge;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.stream.Stream;

/** MQTT's rules for topic names and filters (5.0 section 4.7), and ours for their first level. */
final class Topics {
  static final String RESERVED = "$harrow";
  static final String VIEWS = RESERVED + "/views/";
  static final String GAPS = RESERVED + "/gaps/";
  static final String FORGERIES = RESERVED + "/forgeries/";
  static final String REFUSALS = RESERVED + "/refusals";

  private Topics() {}

  static String firstLevel(String topic) {
    int slash = topic.indexOf('/');
    return slash < 0 ? topic : topic.substring(0, slash);
  }

  static boolean isName(String topic) {
    return !topic.isEmpty() && !hasWildcard(topic) && isText(topic);
  }

  /** A client may hang up on any other string (5.0 section 1.5.4), and Mosquitto's do. */
  static boolean isText(String string) {
    for (int i = 0; i < string.length(); i++) {
      if (string.charAt(i) < ' ' || string.charAt(i) > '~') {
        return string.codePoints().noneMatch(Topics::isDisallowed);
      }
    }
    return true;
  }

  private static boolean isDisallowed(int point) {
    boolean nonCharacter = (point & 0xfffe) == 0xfffe || (point >= 0xfdd0 && point <= 0xfdef);
    return nonCharacter
        || Character.isISOControl(point)
        || Character.getType(point) == Character.SURROGATE;
  }

  static boolean hasWildcard(String topic) {
    return topic.contains("+") || topic.contains("#");
  }

  static boolean isFilter(String filter) {
    String[] levels = filter.split("/", -1);
    for (int i = 0; i < levels.length; i++) {
      boolean wildcard = levels[i].equals("+") || (levels[i].equals("#") && i == levels.length - 1);
      if (!wildcard && hasWildcard(levels[i])) {
        return false;
      }
    }
    return !filter.isEmpty() && filter.indexOf('\0') < 0;
  }

  /** Given a second filter as the topic, says whether the first matches all that it does. */
  static boolean matches(String filter, String topic) {
    if (topic.startsWith("$") != filter.startsWith("$")) {
      return false; // MQTT-4.7.2-1
    }
    int at = 0;
    for (int from = 0; from <= filter.length(); from = levelEnd(filter, from) + 1) {
      if (filter.startsWith("#", from)) {
        return true;
      }
      if (at > topic.length() || topic.startsWith("#", at)) {
        return false;
      }
      int length = levelEnd(topic, at) - at;
      boolean same =
          levelEnd(filter, from) - from == length && filter.regionMatches(from, topic, at, length);
      if (!same && !filter.startsWith("+", from)) {
        return false;
      }
      at += length + 1;
    }
    return at > topic.length();
  }

  private static int levelEnd(String topic, int from) {
    int slash = topic.indexOf('/', from);
    return slash < 0 ? topic.length() : slash;
  }

  /** Returns what the filter matches, looking only at the topics that begin as it does. */
  static <T> Stream<T> select(NavigableMap<String, T> byTopic, String filter) {
    if (!hasWildcard(filter)) {
      return Stream.ofNullable(byTopic.get(filter));
    }
    String prefix = filter.split("/?[+#]", 2)[0];
    return byTopic.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
        .filter(each -> matches(filter, each.getKey()))
        .map(Map.Entry::getValue);
  }

  /** Returns the one group that a filter is about, unless a wildcard stands in its place. */
  static Optional<String> groupOf(String filter) {
    return Stream.of(VIEWS, GAPS, FORGERIES, "")
        .filter(filter::startsWith)
        .findFirst()
        .map(prefix -> firstLevel(filter.substring(prefix.length())))
        .filter(group -> !hasWildcard(group) && !group.equals(RESERVED));
  }

  /** Whether the filter misses something while the bridge is out of the group. */
  static boolean needs(String filter, String group) {
    return hasWildcard(firstLevel(filter)) || groupOf(filter).filter(group::equals).isPresent();
  }
}
