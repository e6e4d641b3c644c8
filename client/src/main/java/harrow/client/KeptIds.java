package harrow.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A set of kept messages' ids. An id is a feed's name and a number, so a run of them takes one
 * range. Overflow forgets the oldest, which may then be told twice. Not thread-safe.
 */
public final class KeptIds {
  private static final int MAX_RANGES = 64 << 10;
  private static final Pattern ID = Pattern.compile("(.+)\\.([0-9]{1,10})");
  private static final Pattern RANGE = Pattern.compile("\\+([^+]+)\\.([0-9]{1,10})-([0-9]{1,10})");

  /** The two parts of an id. */
  record Id(String feed, long number) {
    static Id of(String id) {
      Matcher parts = ID.matcher(id);
      return parts.matches()
          ? new Id(parts.group(1), Long.parseLong(parts.group(2)))
          : new Id(id, 0);
    }
  }

  /** From each range's first number to its last. The feed that grew last is last. */
  private final SequencedMap<String, NavigableMap<Long, Long>> feeds = new LinkedHashMap<>();

  private int ranges;

  /** Undoes {@link #text}, and skips whatever comes before that. */
  public static KeptIds parse(String text) {
    KeptIds ids = new KeptIds();
    for (var range : RANGE.matcher(text).results().toList().reversed()) {
      ids.put(range.group(1), Long.parseLong(range.group(2)), Long.parseLong(range.group(3)));
    }
    return ids;
  }

  /** What comes before the ids in a text. From there a follower's cursor tells them again. */
  public static String before(String text) {
    return text.split("\\+", 2)[0];
  }

  /** The newest ranges that fit, each after a plus sign. */
  public String text(int maxChars) {
    StringBuilder text = new StringBuilder();
    for (var feed : feeds.reversed().entrySet()) {
      for (var range : feed.getValue().reversed().entrySet()) {
        String next = "+" + feed.getKey() + "." + range.getKey() + "-" + range.getValue();
        if (text.length() + next.length() > maxChars) {
          return text.toString();
        }
        text.append(next);
      }
    }
    return text.toString();
  }

  /** Returns whether it has this id. */
  public boolean contains(String text) {
    Id id = Id.of(text);
    return firstOfRange(id.feed, id.number) >= 0;
  }

  /** Adds an id, and returns whether it was new. */
  public boolean add(String text) {
    Id id = Id.of(text);
    boolean isNew = firstOfRange(id.feed, id.number) < 0;
    if (isNew) {
      long below = firstOfRange(id.feed, id.number - 1);
      long last =
          firstOfRange(id.feed, id.number + 1) < 0 ? id.number : take(id.feed, id.number + 1);
      put(id.feed, below < 0 ? id.number : below, last);
    }
    return isNew;
  }

  void remove(String text) {
    Id id = Id.of(text);
    long first = firstOfRange(id.feed, id.number);
    if (first >= 0) {
      long last = take(id.feed, first);
      put(id.feed, first, id.number - 1);
      put(id.feed, id.number + 1, last);
    }
  }

  /** The first number of the range that has this one, or -1. */
  private long firstOfRange(String feed, long number) {
    return feeds.get(feed) instanceof NavigableMap<Long, Long> held
            && held.floorEntry(number) instanceof Map.Entry<Long, Long> range
            && range.getValue() >= number
        ? range.getKey()
        : -1;
  }

  private void put(String feed, long first, long last) {
    if (first > last) {
      return;
    }
    NavigableMap<Long, Long> held = feeds.computeIfAbsent(feed, _ -> new TreeMap<>());
    feeds.putLast(feed, held);
    if (held.put(first, last) == null && ++ranges > MAX_RANGES) {
      take(feeds.firstEntry().getKey(), feeds.firstEntry().getValue().firstKey());
    }
  }

  /** Removes the range that begins there, and returns its last number. */
  private long take(String feed, long first) {
    NavigableMap<Long, Long> held = Objects.requireNonNull(feeds.get(feed));
    long last = Objects.requireNonNull(held.remove(first));
    ranges--;
    if (held.isEmpty()) {
      feeds.remove(feed);
    }
    return last;
  }
}
