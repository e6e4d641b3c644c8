package harrow.tak;

import harrow.tak.Cot.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * What the clients should see: the latest event of each uid, and the chat, in the order of change.
 * Each client reads on from its last revision. So a new one is filled from the start, and a slow
 * one needs no queue and skips only what has been replaced or has expired.
 */
final class Picture {
  /** For positions, and again for chat. Overflow forgets the oldest. The store bounds markers. */
  private static final long MAX_BYTES = 32 << 20;

  /** What an entry takes besides its text. */
  private static final int ENTRY_BYTES = 256;

  /** Each line of chat is a subject of its own, whatever its uid. */
  private record Subject(boolean isChat, String name) {
    static Subject of(Cot event) {
      return event.kind() == Kind.CHAT
          ? new Subject(true, event.xml())
          : new Subject(false, event.uid());
    }
  }

  private record Entry(long revision, Cot event, Source source, long untilMs) {}

  /** The subjects of one kind, oldest first. */
  private static final class Bounded {
    final SequencedSet<Subject> subjects = new LinkedHashSet<>();
    long bytes;
  }

  private final Map<Subject, Entry> bySubject = new HashMap<>();
  private final NavigableMap<Long, Entry> byRevision = new TreeMap<>();
  private final Map<Kind, Bounded> bounded =
      Map.of(Kind.POSITION, new Bounded(), Kind.CHAT, new Bounded());
  private final LongSupplier nowMs;
  private final Runnable onChange;
  private long revision;

  Picture(LongSupplier nowMs, Runnable onChange) {
    this.nowMs = nowMs;
    this.onChange = onChange;
  }

  /** Returns false if it was there already, and then no client is given it again. */
  boolean show(Cot event, Source source, Duration left) {
    long untilMs = nowMs.getAsLong() + left.toMillis();
    if (bySubject.get(Subject.of(event)) instanceof Entry old) {
      remove(old);
      if (old.event.equals(event) && isFresh(old)) {
        add(new Entry(old.revision, event, old.source, untilMs));
        return false;
      }
      // A client that is slow or away must learn of a deletion for as long as it shows the marker.
      untilMs = event.kind() == Kind.DELETION ? Math.max(untilMs, old.untilMs) : untilMs;
    }
    add(new Entry(++revision, event, source, untilMs));
    onChange.run();
    return true;
  }

  /** Has the clients delete a marker whose value is gone, unless it has gone stale by itself. */
  void withdraw(String uid) {
    if (bySubject.get(new Subject(false, uid)) instanceof Entry old
        && old.event.kind() == Kind.MARKER
        && isFresh(old)) {
      show(
          new Cot(Kind.DELETION, uid, Duration.ZERO, OwnEvents.deletion(uid)),
          Source.ELSEWHERE,
          Duration.ZERO);
    }
  }

  /**
   * Gives what has changed since a revision, but for the reader's own, until {@code take} returns
   * false. Returns the revision from which to go on.
   */
  long read(long after, Source reader, Predicate<String> take) {
    for (Entry entry : byRevision.tailMap(after, false).values()) {
      if (!entry.source.equals(reader) && isFresh(entry) && !take.test(entry.event.xml())) {
        return entry.revision;
      }
    }
    return revision;
  }

  long revision() {
    return revision;
  }

  /** Frees the memory of what has expired. */
  void sweep() {
    bySubject.values().stream().filter(entry -> !isFresh(entry)).toList().forEach(this::remove);
  }

  private boolean isFresh(Entry entry) {
    return entry.untilMs > nowMs.getAsLong();
  }

  private void add(Entry entry) {
    Subject subject = Subject.of(entry.event);
    bySubject.put(subject, entry);
    byRevision.put(entry.revision, entry);
    if (bounded.get(entry.event.kind()) instanceof Bounded kind) {
      kind.subjects.add(subject);
      kind.bytes += bytesOf(entry);
      while (kind.bytes > MAX_BYTES
          && bySubject.get(kind.subjects.getFirst()) instanceof Entry oldest) {
        remove(oldest);
      }
    }
  }

  private void remove(Entry entry) {
    Subject subject = Subject.of(entry.event);
    bySubject.remove(subject);
    byRevision.remove(entry.revision);
    if (bounded.get(entry.event.kind()) instanceof Bounded kind) {
      kind.subjects.remove(subject);
      kind.bytes -= bytesOf(entry);
    }
  }

  private static long bytesOf(Entry entry) {
    return ENTRY_BYTES + (long) entry.event.xml().length();
  }
}
