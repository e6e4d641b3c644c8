package harrow.web.talk;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A group's latest entries, in memory only: a plain message is never written to a disk. They are
 * numbered without gaps, so a page can tell where some were forgotten before it had read them.
 */
final class Transcript {
  /** Overflow of either bound forgets the oldest entry. */
  static final int MOST_ENTRIES = 20_000;

  private static final int MOST_BYTES = 16 << 20;

  private record Held(Entry entry, int bytes) {}

  private final Feed feed;
  private final SequencedMap<String, Held> entries = new LinkedHashMap<>();
  private long count;
  private long bytes;

  Transcript(Feed feed) {
    this.feed = feed;
  }

  void add(Entry entry) {
    entry.fields.put("n", ++count);
    publish(entry);
  }

  @Nullable Entry find(String key) {
    return entries.get(key) instanceof Held held ? held.entry() : null;
  }

  Stream<Entry> entries() {
    return entries.values().stream().map(Held::entry);
  }

  void changed(Entry entry) {
    if (entries.containsKey(entry.key)) {
      publish(entry);
    }
  }

  private void publish(Entry entry) {
    Held held = new Held(entry, feed.publish(entry));
    bytes += held.bytes() - (entries.put(entry.key, held) instanceof Held was ? was.bytes() : 0);
    while (entries.size() > MOST_ENTRIES || bytes > MOST_BYTES) {
      Held oldest = entries.pollFirstEntry().getValue();
      bytes -= oldest.bytes();
      feed.remove(oldest.entry());
    }
  }
}
