package harrow.bridge;

import java.util.Optional;

/** MQTT's rules for topic names and filters (5.0 section 4.7), and ours for their first level. */
final class Topics {
  static final String RESERVED = "$harrow";
  static final String VIEWS = RESERVED + "/views/";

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
    return string.codePoints().noneMatch(Topics::isDisallowed);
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

  static boolean matches(String filter, String topic) {
    String[] wanted = filter.split("/", -1);
    String[] levels = topic.split("/", -1);
    for (int i = 0; i < wanted.length; i++) {
      if (wanted[i].equals("#")) {
        return true;
      }
      if (i == levels.length || !(wanted[i].equals("+") || wanted[i].equals(levels[i]))) {
        return false;
      }
    }
    return wanted.length == levels.length;
  }

  /** Returns the group that a filter needs joined; none, for a wildcard over the views. */
  static Optional<String> groupOf(String filter) {
    if (!firstLevel(filter).equals(RESERVED)) {
      return Optional.of(firstLevel(filter));
    }
    return filter.startsWith(VIEWS)
        ? Optional.of(firstLevel(filter.substring(VIEWS.length())))
            .filter(group -> !hasWildcard(group))
        : Optional.empty();
  }
}
