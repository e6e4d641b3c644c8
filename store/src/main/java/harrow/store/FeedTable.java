package harrow.store;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of one group's feeds of one kind: those of messages, or those of files. A
 * look-up pages one feed in, and a listing pages all in. Only the {@link FeedPager} pages any out.
 *
 * <p>A feed is never two objects at once, so other classes may hold one for as long as they like.
 */
final class FeedTable {
  /** A feed that is paged out, for as long as another class may still hold it. */
  private static final class Lent extends WeakReference<Feed> {
    final boolean wasUnshared;

    Lent(Feed feed) {
      super(feed);
      wasUnshared = feed.isUnshared();
    }
  }

  private final FeedNotes notes;
  private final boolean isOfFiles;
  private final NavigableMap<Long, Feed> byPosition = new TreeMap<>();
  private Map<Long, Feed> byKey = new HashMap<>();
  private final Map<String, List<Feed>> byAuthor = new HashMap<>();
  private Map<Long, Lent> lent = new HashMap<>();
  private int pagedOut;
  private int pagedOutUnshared;

  FeedTable(FeedNotes notes, boolean isOfFiles) {
    this.notes = notes;
    this.isOfFiles = isOfFiles;
  }

  void add(Feed feed) {
    byKey.put(feed.key(), feed);
    // Only one author's own feeds can be made to share a position, and then one is not offered.
    byPosition.putIfAbsent(feed.position(), feed);
    byAuthor.computeIfAbsent(feed.author.name(), _ -> new ArrayList<>()).add(feed);
  }

  void remove(Feed feed) {
    if (feed.equals(find(feed.key()))) {
      byKey.remove(feed.key());
      byPosition.remove(feed.position(), feed);
      byAuthor.getOrDefault(feed.author.name(), new ArrayList<>()).remove(feed);
    }
  }

  @Nullable Feed findInMemory(long key) {
    return byKey.get(key);
  }

  @Nullable Feed find(long key) {
    Feed feed = byKey.get(key);
    return feed == null && pagedOut > 0 ? pageIn(key) : feed;
  }

  private @Nullable Feed pageIn(long key) {
    Lent was = lent.remove(key);
    Feed feed = was != null && was.get() instanceof Feed held ? held : notes.reload(key);
    if (feed == null || feed.isFile() != isOfFiles) {
      return null;
    }
    pagedOut--;
    pagedOutUnshared -= (was == null ? feed.isUnshared() : was.wasUnshared) ? 1 : 0;
    add(feed);
    return feed;
  }

  NavigableMap<Long, Feed> byPosition() {
    pageInAll();
    return byPosition;
  }

  List<Feed> of(String author) {
    pageInAll();
    return inMemoryOf(author);
  }

  List<Feed> inMemoryOf(String author) {
    return byAuthor.getOrDefault(author, List.of());
  }

  private void pageInAll() {
    if (pagedOut > 0) {
      notes.keys().forEach(this::find);
      // Any that is still missing has been damaged, and a neighbour may teach it afresh.
      pagedOut = 0;
      pagedOutUnshared = 0;
    }
  }

  int inMemory() {
    return byKey.size();
  }

  /** Whether a feed that is paged out has messages that may be on no other disk. */
  boolean hasUnsharedPagedOut() {
    return pagedOut > 0 && pagedOutUnshared > 0;
  }

  /** Drops from memory those for which the disk can stand in. */
  void pageOut(Predicate<Feed> isOnDisk) {
    Collection<Feed> all = byAuthor.values().stream().flatMap(List::stream).toList();
    List<Feed> staying = new ArrayList<>();
    for (Feed feed : all) {
      if (isOnDisk.test(feed)) {
        lent.put(feed.key(), new Lent(feed));
        pagedOut++;
        pagedOutUnshared += feed.isUnshared() ? 1 : 0;
      } else {
        staying.add(feed);
      }
    }
    // A hash table that is only cleared keeps its size.
    byKey = new HashMap<>();
    byPosition.clear();
    byAuthor.clear();
    staying.forEach(this::add);
  }

  /** Forgets the paged-out feeds that nobody holds any more. */
  void forgetUnheld() {
    if (lent.values().removeIf(each -> each.refersTo(null))) {
      lent = new HashMap<>(lent);
    }
  }
}
