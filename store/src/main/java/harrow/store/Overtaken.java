package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Post;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * The stretches of authors' orders that were given up while no holder was within reach (H6). Every
 * message that was overtaken and may still come lies in one of them.
 */
final class Overtaken {
  /** For each author. Overflow joins the last ones, which the author's listing parts again. */
  private static final int MAX_STRETCHES = 256;

  private final GroupStorage shelf;

  /** For each author, the time after which a stretch begins, and the last time in it. */
  private final Map<String, NavigableMap<Long, Long>> byAuthor = new TreeMap<>();

  private boolean changed;

  Overtaken(GroupStorage shelf) {
    this.shelf = shelf;
    if (shelf.note(NoteKinds.OVERTAKEN, 0) instanceof byte[] note) {
      for (Reader in = new Reader(note); in.remaining() > 0; ) {
        add(in.text(), in.id(), in.id());
      }
      changed = false;
    }
  }

  /** It must lie beyond that author's other stretches. */
  void add(String author, long afterUs, long upToUs) {
    changed = true;
    NavigableMap<Long, Long> stretches = byAuthor.computeIfAbsent(author, _ -> new TreeMap<>());
    stretches.put(afterUs, upToUs);
    keepToBound(stretches);
  }

  private static void keepToBound(NavigableMap<Long, Long> stretches) {
    while (stretches.size() > MAX_STRETCHES) {
      long upToUs = stretches.pollLastEntry().getValue();
      stretches.put(stretches.lastKey(), upToUs);
    }
  }

  /** The time after which that author's first stretch begins. */
  OptionalLong firstUs(String author) {
    return byAuthor.get(author) instanceof NavigableMap<Long, Long> stretches
        ? OptionalLong.of(stretches.firstKey())
        : OptionalLong.empty();
  }

  /** Whether an earlier message than that one may still come. */
  boolean hasAnyBefore(String author, Post post) {
    if (!(byAuthor.get(author) instanceof NavigableMap<Long, Long> stretches)) {
      return false;
    }
    Map.Entry<Long, Long> first = stretches.firstEntry();
    return first.getValue() < post.timeUs()
        || first.getKey() < Math.min(post.previousUs(), post.timeUs() - 1);
  }

  /** Nothing after the one time and up to the other is awaited. */
  void remove(String author, long afterUs, long upToUs) {
    if (afterUs >= upToUs
        || !(byAuthor.get(author) instanceof NavigableMap<Long, Long> stretches)) {
      return;
    }
    for (var last = stretches.lowerEntry(upToUs);
        last != null && last.getValue() > afterUs;
        last = stretches.lowerEntry(last.getKey())) {
      changed = true;
      stretches.remove(last.getKey());
      if (last.getKey() < afterUs) {
        stretches.put(last.getKey(), afterUs);
      }
      if (last.getValue() > upToUs) {
        stretches.put(upToUs, last.getValue());
      }
    }
    keepToBound(stretches);
    if (stretches.isEmpty()) {
      byAuthor.remove(author);
    }
  }

  /**
   * Of the times that the author's listing covers, only those of its untold messages are awaited.
   */
  void narrow(String author, Listing listing, LongPredicate wasTold) {
    long afterUs = listing.afterUs();
    for (long timeUs : listing.times()) {
      if (contains(author, timeUs) && !wasTold.test(timeUs)) {
        remove(author, afterUs, timeUs - 1);
        afterUs = timeUs;
      }
    }
    remove(author, afterUs, listing.upToUs());
  }

  boolean contains(String author, long timeUs) {
    return byAuthor.get(author) instanceof NavigableMap<Long, Long> stretches
        && stretches.lowerEntry(timeUs) instanceof Map.Entry<Long, Long> stretch
        && timeUs <= stretch.getValue();
  }

  void save() {
    if (changed) {
      changed = false;
      Writer out = new Writer(256);
      byAuthor.forEach((author, stretches) ->
          stretches.forEach((afterUs, upToUs) -> out.text(author).id(afterUs).id(upToUs)));
      shelf.putNote(NoteKinds.OVERTAKEN, 0, out.toBytes());
    }
  }
}
