package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Recipients;
import harrow.store.kept.Spans;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/** What other devices have signed for, as this node has it on its disk (H7). */
final class StoredReceipts {
  /** Overflow forgets the one that was read first, which is on the disk. */
  private static final int MAX_CACHED = 8;

  /** What one credential of a name has signed for. Another may be on another device. */
  record Signed(int generation, Spans stored) {}

  private final GroupStorage shelf;
  private final Entitlement entitlement;
  private final SequencedMap<Feed, Map<String, Signed>> cached = new LinkedHashMap<>();
  private final Set<Feed> changed = new HashSet<>();

  StoredReceipts(GroupStorage shelf, Entitlement entitlement) {
    this.shelf = shelf;
    this.entitlement = entitlement;
  }

  /** By the devices' names. */
  Map<String, Signed> of(Feed feed) {
    if (!cached.containsKey(feed) && cached.size() >= MAX_CACHED) {
      write(cached.firstEntry().getKey());
      cached.pollFirstEntry();
    }
    return cached.computeIfAbsent(feed, this::read);
  }

  /** Returns whether any of it is news. */
  boolean add(Feed feed, String device, int generation, Spans numbers) {
    Spans stored =
        of(feed).get(device) instanceof Signed known && known.generation == generation
            ? known.stored
            : new Spans();
    long before = stored.size();
    stored.addAll(numbers);
    if (stored.size() == before) {
      return false;
    }
    of(feed).put(device, new Signed(generation, stored));
    changed.add(feed);
    return true;
  }

  void remove(Feed feed, String device) {
    if (of(feed).remove(device) != null) {
      changed.add(feed);
    }
  }

  private Map<String, Signed> read(Feed feed) {
    Map<String, Signed> byDevice = new HashMap<>();
    if (shelf.note(NoteKinds.RECEIPTS, feed.key()) instanceof byte[] note) {
      for (Reader in = new Reader(note); in.remaining() > 0; ) {
        byDevice.put(in.text(), new Signed(in.upTo(Integer.MAX_VALUE), Spans.readAll(in)));
      }
    } else if (shelf.note(NoteKinds.FORMAT_2_RECEIPTS, feed.key()) instanceof byte[] note
        && entitlement.find(feed.header.recipients()) instanceof Recipients list) {
      for (Reader in = new Reader(note); in.remaining() > 0; ) {
        String device = in.text();
        Spans stored = Spans.read(in);
        if (!Feed.mayBeInvented(stored)) {
          byDevice.put(device, new Signed(list.generationOf(device), stored));
        }
      }
    }
    return byDevice;
  }

  /** Returns whether anything had changed. */
  boolean save() {
    boolean any = !changed.isEmpty();
    changed.forEach(this::write);
    changed.clear();
    return any;
  }

  private void write(Feed feed) {
    if (changed.contains(feed) && cached.get(feed) instanceof Map<String, Signed> byDevice) {
      Writer out = new Writer(256);
      byDevice.forEach(
          (device, signed) -> signed.stored.write(out.text(device).number(signed.generation)));
      shelf.putNote(NoteKinds.RECEIPTS, feed.key(), out.toBytes());
    }
  }
}
