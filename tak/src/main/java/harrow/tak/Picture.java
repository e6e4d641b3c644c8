package harrow.tak;

import harrow.tak.Cot.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the clients should see: markers, positions and chat, in the order of change. Each client
 * reads on from its last revision. So a new one is filled from the start, and a slow one needs no
 * queue and skips only what has been replaced or has expired.
 *
 * <p>A position covers the marker of its uid while it lasts, and never removes it.
 */
final class Picture {
  /** For positions, and again for chat. Overflow forgets the oldest. The store bounds markers. */
  private static final long MAX_BYTES = 32 << 20;

  /** A client may read a marker long after it was written to its connection. */
  private static final long UNREAD_MS = Duration.ofHours(1).toMillis();

  /** A member that gives nothing must not keep the markers from a new client. */
  static final long HEAL_MS = 60_000;

  private static final class Entry {
    final Kind kind;
    final String uid;

    /** It is null once only a deletion of the server's own making can take its place. */
    @Nullable Cot event;

    /** The client that is not given it. */
    Source source;

    long revision;
    long untilMs;

    /** Until then a client that is slow or away may show an earlier event of its uid. */
    long riskUntilMs;

    Entry(Kind kind, String uid, @Nullable Cot event, Source source, long untilMs) {
      this.kind = kind;
      this.uid = uid;
      this.event = event;
      this.source = source;
      this.untilMs = untilMs;
      riskUntilMs = untilMs;
    }

    boolean shows(Cot other) {
      return event != null && event.xml().equals(other.xml());
    }

    long bytes() {
      return event == null ? 0 : event.bytes();
    }

    /** What a client is given at that time, if anything. */
    @Nullable Xml xmlAt(long nowMs) {
      if (event != null && nowMs < (kind == Kind.DELETION ? riskUntilMs : untilMs)) {
        return event.shown();
      }
      return nowMs < riskUntilMs ? new Xml(OwnEvents.deletion(uid)) : null;
    }
  }

  private final Map<String, Entry> markers = new HashMap<>();

  /** These two have the oldest first. Each line of chat stands by itself, whatever its uid. */
  private final SequencedMap<String, Entry> positions = new LinkedHashMap<>();

  private final SequencedMap<Xml, Entry> chat = new LinkedHashMap<>();

  /** The uids that have both a position and a marker. Only the position has a revision. */
  private final Set<String> covered = new HashSet<>();

  private final NavigableMap<Long, Entry> byRevision = new TreeMap<>();
  private final LongSupplier nowMs;
  private final Runnable onChange;
  private long revision;
  private long positionBytes;
  private long chatBytes;

  /** The highest revisions of chat that was forgotten before its time, and at its time. */
  private long evictedChat;

  private long expiredChat;
  private long evictedUntilMs;

  /** The latest heal, the revision at that time, and the latest whose markers have all come. */
  private long heal;

  private long revisionAtHeal;
  private long finishedHeal;

  Picture(LongSupplier nowMs, Runnable onChange) {
    this.nowMs = nowMs;
    this.onChange = onChange;
  }

  /** No client is given a marker or a line of chat again while it is there already. */
  void show(Cot event, Source source, Duration left) {
    long now = nowMs.getAsLong();
    Entry entry = new Entry(event.kind(), event.uid(), event, source, now + left.toMillis());
    if (event.kind() == Kind.POSITION) {
      showPosition(entry);
    } else if (event.kind() == Kind.CHAT) {
      showChat(event.xml(), entry);
    } else if (markers.get(event.uid()) instanceof Entry old
        && old.shows(event)
        && now < old.untilMs) {
      old.untilMs = entry.untilMs;
      old.riskUntilMs = Math.max(old.riskUntilMs, entry.untilMs);
    } else {
      showMarker(entry);
    }
  }

  /**
   * Has the clients delete a marker, unless it has gone stale by itself.
   *
   * @param risk for how long a client may show it, as far as is known elsewhere
   */
  void withdraw(String uid, Source source, Duration risk) {
    long now = nowMs.getAsLong();
    if (markers.get(uid) instanceof Entry old
        && old.kind == Kind.DELETION
        && !covered.contains(uid)) {
      old.riskUntilMs = Math.max(old.riskUntilMs, now + risk.toMillis());
    } else if (risk.isPositive() || has(uid)) {
      showMarker(new Entry(Kind.DELETION, uid, null, source, now + risk.toMillis()));
    }
  }

  /** Learns for how long a client may show a version of that marker which has been replaced. */
  void noteRisk(String uid, Duration risk) {
    if (markers.get(uid) instanceof Entry entry) {
      entry.riskUntilMs = Math.max(entry.riskUntilMs, nowMs.getAsLong() + risk.toMillis());
    } else {
      withdraw(uid, Source.ELSEWHERE, risk);
    }
  }

  /** Whether that marker is on the map. */
  boolean has(String uid) {
    return markers.get(uid) instanceof Entry entry
        && entry.kind != Kind.DELETION
        && nowMs.getAsLong() < entry.untilMs;
  }

  /** Whether that is the latest version of its marker. */
  boolean shows(Cot change) {
    return markers.get(change.uid()) instanceof Entry entry && entry.shows(change);
  }

  /** For how long a client may still show some version of that marker. */
  Duration riskOf(String uid) {
    return Duration.ofMillis(
        markers.get(uid) instanceof Entry entry
            ? Math.max(0, entry.riskUntilMs - nowMs.getAsLong())
            : 0);
  }

  /** Whether the sender of a change, which was read at that revision, ends with what is here. */
  boolean agreesWith(Cot change, Source sender, long readAt) {
    return !(markers.get(change.uid()) instanceof Entry entry)
        || entry.shows(change)
        || (entry.kind == Kind.DELETION && change.kind() == Kind.DELETION)
        || (entry.revision > readAt && !entry.source.equals(sender));
  }

  private void showMarker(Entry entry) {
    if (entry.kind == Kind.ALERT) {
      // Its sender's own copy goes stale in seconds.
      entry.source = Source.ELSEWHERE;
    }
    if (positions.get(entry.uid) instanceof Entry position) {
      forgetPosition(position);
      succeed(position, entry);
    }
    if (markers.put(entry.uid, entry) instanceof Entry old) {
      byRevision.remove(old.revision, old);
      succeed(old, entry);
    }
    publish(entry);
  }

  /**
   * Nothing shows whether a client had read an event when it sent its own. So once it may have been
   * given any of that uid, it is given all, its own included.
   */
  private static void succeed(Entry old, Entry entry) {
    entry.source = old.source.equals(entry.source) ? entry.source : Source.ELSEWHERE;
    entry.riskUntilMs = Math.max(entry.riskUntilMs, old.riskUntilMs);
  }

  private void showPosition(Entry entry) {
    if (positions.get(entry.uid) instanceof Entry old) {
      forgetPosition(old);
    }
    if (markers.get(entry.uid) instanceof Entry marker) {
      byRevision.remove(marker.revision, marker);
      covered.add(entry.uid);
    }
    positions.put(entry.uid, entry);
    positionBytes += entry.bytes();
    publish(entry);
    while (positionBytes > MAX_BYTES) {
      endPosition(positions.firstEntry().getValue());
    }
  }

  private void forgetPosition(Entry position) {
    positions.remove(position.uid);
    covered.remove(position.uid);
    byRevision.remove(position.revision);
    positionBytes -= position.bytes();
  }

  private void endPosition(Entry position) {
    forgetPosition(position);
    if (markers.get(position.uid) instanceof Entry marker) {
      marker.source = Source.ELSEWHERE;
      if (has(marker.uid)) {
        publish(marker);
      } else {
        // Those who have had the position need no deletion of what it replaced.
        marker.revision = position.revision;
        byRevision.put(marker.revision, marker);
      }
    }
  }

  private void showChat(Xml line, Entry entry) {
    if (chat.get(line) instanceof Entry old) {
      old.untilMs = Math.max(old.untilMs, entry.untilMs);
      return;
    }
    entry.riskUntilMs = 0;
    chat.put(line, entry);
    chatBytes += entry.bytes();
    publish(entry);
    while (chatBytes > MAX_BYTES) {
      evictedUntilMs = Math.max(evictedUntilMs, chat.firstEntry().getValue().untilMs);
      evictedChat = forgetChat(chat.firstEntry().getKey());
    }
  }

  /** Returns its revision. */
  private long forgetChat(Xml line) {
    Entry entry = Objects.requireNonNull(chat.remove(line));
    byRevision.remove(entry.revision);
    chatBytes -= entry.bytes();
    return entry.revision;
  }

  private void publish(Entry entry) {
    entry.revision = ++revision;
    byRevision.put(revision, entry);
    onChange.run();
  }

  /** The other side may have changed them, so new clients get them only once that is known. */
  void doubtMarkers(long number) {
    heal = number;
    revisionAtHeal = revision;
  }

  void trustMarkers(long upToHeal) {
    if (upToHeal > finishedHeal) {
      finishedHeal = upToHeal;
      onChange.run();
    }
  }

  long revision() {
    return revision;
  }

  /** Uncovers the markers whose positions have expired. It is called about once a second. */
  void tick() {
    long now = nowMs.getAsLong();
    for (String uid : List.copyOf(covered)) {
      if (positions.get(uid) instanceof Entry position && position.untilMs <= now) {
        endPosition(position);
      }
    }
    if (finishedHeal < heal) {
      // A reader's patience may have ended.
      onChange.run();
    }
  }

  /** Frees the memory of what has expired, and of the connections that have ended. */
  void sweep() {
    long now = nowMs.getAsLong();
    positions.values().stream()
        .filter(each -> each.untilMs <= now)
        .toList()
        .forEach(this::endPosition);
    for (Xml line : List.copyOf(chat.keySet())) {
      if (chat.get(line) instanceof Entry entry && entry.untilMs <= now) {
        expiredChat = Math.max(expiredChat, forgetChat(line));
      }
    }
    for (Entry marker : List.copyOf(markers.values())) {
      marker.event = now < marker.untilMs ? marker.event : null;
      if (now >= marker.riskUntilMs + UNREAD_MS) {
        markers.remove(marker.uid);
        covered.remove(marker.uid);
        byRevision.remove(marker.revision, marker);
      }
    }
    byRevision
        .values()
        .forEach(each -> each.source = each.source.isConnected() ? each.source : Source.ELSEWHERE);
  }

  /** One client's place. */
  final class Reader {
    private final Source client;
    private final long joinedAt = revision;
    private final SequencedSet<String> corrections = new LinkedHashSet<>();
    private final long awaitedHeal = heal;
    private final long awaitedUntilMs = nowMs.getAsLong() + HEAL_MS;

    /** It passes over the markers up to this revision, and reads them after that heal. */
    private final long withheldTo = finishedHeal < heal ? revisionAtHeal : 0;

    private long releasedTo;
    private long readTo;
    private long excusedTo;

    Reader(Source client) {
      this.client = client;
    }

    /** See {@link Source#correct}. */
    void correct(String uid) {
      if (markers.get(uid) instanceof Entry marker) {
        marker.source = Source.ELSEWHERE;
        if (marker.revision <= readTo) {
          corrections.add(uid);
        }
      }
    }

    boolean isBehind() {
      return readTo < revision || !corrections.isEmpty() || isOwedWithheld();
    }

    private boolean isOwedWithheld() {
      return releasedTo < withheldTo
          && (finishedHeal >= awaitedHeal || nowMs.getAsLong() >= awaitedUntilMs);
    }

    private boolean isWithheld(Entry entry) {
      return entry.kind == Kind.MARKER && entry.revision <= withheldTo;
    }

    /** Returns whether there is room for more. */
    private boolean readWithheld(long now, Predicate<Xml> take) {
      for (Entry entry : byRevision.subMap(releasedTo, false, withheldTo, true).values()) {
        releasedTo = entry.revision;
        if (isWithheld(entry) && entry.xmlAt(now) instanceof Xml xml && !take.test(xml)) {
          return false;
        }
      }
      releasedTo = withheldTo;
      return true;
    }

    /** Gives what the client lacks, until {@code take} returns false. */
    void read(Predicate<Xml> take) {
      long now = nowMs.getAsLong();
      long lostTo =
          Math.max(
              evictedChat > joinedAt || now < evictedUntilMs ? evictedChat : 0,
              expiredChat > joinedAt ? expiredChat : 0);
      if (lostTo > Math.max(readTo, excusedTo)) {
        excusedTo = lostTo;
        var _ =
            take.test(
                new Xml(
                    OwnEvents.notice(
                        "Some earlier chat is left out: the server no longer holds it.")));
      }
      while (!corrections.isEmpty()) {
        if (markers.get(corrections.removeFirst()) instanceof Entry marker
            && marker.xmlAt(now) instanceof Xml xml
            && !take.test(xml)) {
          return;
        }
      }
      if (isOwedWithheld() && !readWithheld(now, take)) {
        return;
      }
      for (Entry entry : byRevision.tailMap(readTo, false).values()) {
        readTo = entry.revision;
        // Chat that came while it was connected is owed however late.
        long atMs = entry.kind == Kind.CHAT && readTo > joinedAt ? Long.MIN_VALUE : now;
        if (!entry.source.equals(client)
            && !isWithheld(entry)
            && entry.xmlAt(atMs) instanceof Xml xml
            && !take.test(xml)) {
          return;
        }
      }
      readTo = revision;
    }
  }
}
