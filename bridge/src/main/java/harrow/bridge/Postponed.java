package harrow.bridge;

import harrow.client.KeptMessage;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The ids of the kept messages for which one session has had no room. The node's disk has them.
 * Whatever else comes in their group meanwhile waits here behind them.
 */
final class Postponed {
  /** An id is shared among the sessions, so this is its place in a set. */
  private static final int ENTRY_BYTES = 48;

  private static final int SLOT_BYTES = 160;

  /** Beyond it the session misses them, and is told so. */
  private static final int MOST = 100_000;

  private static final long MOST_BYTES_AT_HAND = Inbox.MOST_BYTES / 4;

  /** One group's ids with their places, and the others by the place that they come after. */
  private record Line(
      SequencedMap<String, Long> ids, NavigableMap<Long, List<Inbox.Owed>> followers) {}

  /** A keyed message replaces the last of the same slot. */
  private record Slot(String group, String author, Optional<String> key) {
    static Slot of(KeptMessage message) {
      return new Slot(message.group(), message.from(), message.key());
    }
  }

  private record Keyed(String id, Instant sent) {}

  private final Map<Slot, Keyed> keyed = new HashMap<>();
  private final Map<String, Slot> slots = new HashMap<>();
  private final Map<String, Line> byGroup = new HashMap<>();

  /**
   * Those that only wait for their turn. Without them, a steady flow would outrun every reading.
   */
  private final Map<String, Dated> atHand = new HashMap<>();

  /** With their groups. Nothing waits for them. */
  private final Map<String, String> lacking = new LinkedHashMap<>();

  /** Those of which it is known. An earlier run's are found to have expired when they are read. */
  private final Map<String, Long> expiresAtMs = new HashMap<>();

  /** For how long the nodes keep those that wait or are lacking, where that is known. */
  private final Map<String, Long> keptUntilMs = new HashMap<>();

  /** Those that an earlier run left, and that may come at any time. The oldest is first. */
  private final SequencedSet<String> inherited = new LinkedHashSet<>();

  /** Nothing here expires before it. */
  private long soonestMs = Dated.NEVER;

  private long followerBytes;
  private long bytesAtHand;
  private long places;
  private int count;

  /** Returns false if there is no room even for that. */
  boolean add(String group, String id, Optional<Dated> message) {
    boolean hasRoom = count < MOST;
    if (hasRoom) {
      enter(group, id);
      message.ifPresent(held -> hold(id, held));
    }
    return hasRoom;
  }

  void noteExpiry(String id, long atMs) {
    if (atMs != Dated.NEVER) {
      expiresAtMs.put(id, atMs);
      soonestMs = Math.min(soonestMs, atMs);
    }
  }

  /** Drops the followers that have expired, and returns the ids that have, with their groups. */
  Map<String, String> expire(long nowMs) {
    if (nowMs < soonestMs) {
      return Map.of();
    }
    soonestMs = Dated.NEVER;
    Map<String, String> expired = new HashMap<>();
    byGroup.forEach((group, line) -> {
      line.followers.values().forEach(all -> all.removeIf(each -> drops(each, nowMs)));
      line.followers.values().removeIf(List::isEmpty);
      line.ids.keySet().stream()
          .filter(id -> hasCome(expiresAtMs.getOrDefault(id, Dated.NEVER), nowMs))
          .forEach(id -> expired.put(id, group));
    });
    return expired;
  }

  private boolean drops(Inbox.Owed follower, long nowMs) {
    boolean expired = hasCome(follower.dated().expiresAtMs(), nowMs);
    followerBytes -= expired ? follower.bytes() : 0;
    return expired;
  }

  private boolean hasCome(long atMs, long nowMs) {
    soonestMs = atMs > nowMs ? Math.min(soonestMs, atMs) : soonestMs;
    return atMs <= nowMs;
  }

  /** Takes one that had room in an earlier run, here or in the inbox. */
  void restore(String group, String id) {
    enter(group, id);
    inherited.add(id);
  }

  /** Whether an earlier run left it, so that nothing is known of its key or its time. */
  boolean isInherited(String id) {
    return inherited.contains(id);
  }

  private void enter(String group, String id) {
    Line line =
        byGroup.computeIfAbsent(group, _ -> new Line(new LinkedHashMap<>(), new TreeMap<>()));
    if (line.ids.putIfAbsent(id, ++places) == null) {
      count++;
    }
  }

  /** Remembers for how long a message that waits here may yet reach the disk. */
  void noteKeptUntil(KeptMessage message, long untilMs) {
    if (of(message.group()).contains(message.id())) {
      keptUntilMs.put(message.id(), untilMs);
    }
  }

  /** The node's disk has just got it. If it was lacking, it waits here again, before later ones. */
  void onFetched(KeptMessage message, long untilMs) {
    if (lacking.containsKey(message.id())) {
      var _ = add(message.group(), message.id(), Optional.empty());
      keptUntilMs.put(message.id(), untilMs);
    }
    // A reading that is under way may have ended before it.
    noteKeptUntil(message, untilMs);
  }

  /** Remembers the key of a message that waits here. */
  void noteKey(KeptMessage message) {
    if (of(message.group()).contains(message.id())) {
      keyed.put(Slot.of(message), new Keyed(message.id(), message.sent()));
      slots.put(message.id(), Slot.of(message));
    }
  }

  /** The id of the one that waits here, and that this keyed message replaces. */
  Optional<String> replacedBy(KeptMessage message) {
    return Optional.ofNullable(keyed.get(Slot.of(message)))
        .filter(old -> !old.id.equals(message.id()) && !old.sent.isAfter(message.sent()))
        .filter(old -> !message.conflicts().contains(old.id))
        .map(Keyed::id);
  }

  void hold(String id, Dated message) {
    if (bytesAtHand < MOST_BYTES_AT_HAND && atHand.putIfAbsent(id, message) == null) {
      bytesAtHand += message.publication().packetBytes(1);
    }
  }

  /** Whether a plain message waits before it. The log's order is not that of their coming. */
  boolean isBehindAFollower(String group, String id) {
    return byGroup.get(group) instanceof Line line
        && line.followers.lowerKey(line.ids.getOrDefault(id, 0L)) != null;
  }

  /** Some of its group must have been postponed. Returns false if there is no room. */
  boolean addFollower(Inbox.Owed message) {
    boolean hasRoom = followerBytes + message.bytes() <= Inbox.MOST_BYTES / 2;
    if (hasRoom) {
      follow("", message);
    }
    return hasRoom;
  }

  /** Puts it behind that id, or behind all if there is no such. */
  void follow(String id, Inbox.Owed message) {
    Line line = lineOf(message);
    line.followers
        .computeIfAbsent(line.ids.getOrDefault(id, places), _ -> new ArrayList<>())
        .add(message);
    followerBytes += message.bytes();
    soonestMs = Math.min(soonestMs, message.dated().expiresAtMs());
  }

  private Line lineOf(Inbox.Owed message) {
    return Objects.requireNonNull(byGroup.get(message.dated().publication().group()));
  }

  /** Returns those that no longer wait behind any. */
  List<Inbox.Owed> remove(String group, String id) {
    if (!(byGroup.get(group) instanceof Line line) || line.ids.remove(id) == null) {
      return List.of();
    }
    count--;
    expiresAtMs.remove(id);
    if (!lacking.containsKey(id)) {
      forget(id);
    }
    bytesAtHand -= atHand.remove(id) instanceof Dated held ? held.publication().packetBytes(1) : 0;
    if (line.ids.isEmpty()) {
      byGroup.remove(group);
    }
    var free =
        line.followers.headMap(
            line.ids.isEmpty() ? Long.MAX_VALUE : line.ids.firstEntry().getValue());
    List<Inbox.Owed> freed = free.values().stream().flatMap(List::stream).toList();
    free.clear();
    followerBytes -= freed.stream().mapToLong(Inbox.Owed::bytes).sum();
    return freed;
  }

  private void forget(String id) {
    keptUntilMs.remove(id);
    inherited.remove(id);
    if (slots.remove(id) instanceof Slot slot) {
      keyed.computeIfPresent(slot, (_, last) -> last.id.equals(id) ? null : last);
    }
  }

  /** The disk lacks it. Returns whether that is news. */
  boolean noteLacking(String group, String id, long nowMs) {
    if (!lacking.containsKey(id)) {
      if (lacking.size() >= MOST && !inherited.isEmpty()) {
        // Most of those that never come were replaced, or expired, long ago.
        stopSeeking(inherited.getFirst());
      }
      keptUntilMs.computeIfPresent(
          id, (_, untilMs) -> untilMs > nowMs && lacking.size() < MOST ? untilMs : null);
    }
    return lacking.size() >= MOST || lacking.put(id, group) == null;
  }

  /** Whether one that the disk lacks is still kept by others, so that the node will fetch it. */
  boolean mayYetCome(String id) {
    return keptUntilMs.containsKey(id);
  }

  /** It has been found, replaced or given up. */
  void stopSeeking(String id) {
    lacking.remove(id);
    forget(id);
  }

  boolean lacksAny() {
    return !lacking.isEmpty();
  }

  /** Postpones again those that may yet come. */
  void seekAwaited() {
    lacking.forEach((id, group) -> {
      if (mayYetCome(id)) {
        var _ = add(group, id, Optional.empty());
      }
    });
  }

  /**
   * Postpones again those that the disks of these groups lacked, and gives up the others that
   * cannot come. Returns the groups in which one has expired while it was awaited.
   */
  Set<String> seekAgain(Set<String> groups, long nowMs) {
    Set<String> lost = new HashSet<>();
    new LinkedHashMap<>(lacking)
        .forEach((id, group) -> {
          if (keptUntilMs.getOrDefault(id, Dated.NEVER) <= nowMs) {
            lost.add(group);
            stopSeeking(id);
          } else if (groups.contains(group)) {
            var _ = add(group, id, Optional.empty());
          } else if (!mayYetCome(id) && !isInherited(id)) {
            stopSeeking(id);
          }
        });
    return lost;
  }

  Optional<Dated> atHand(String id) {
    return Optional.ofNullable(atHand.get(id));
  }

  Set<String> groups() {
    return byGroup.keySet();
  }

  /** Oldest first. */
  Set<String> of(String group) {
    return byGroup.get(group) instanceof Line line ? line.ids.keySet() : Set.of();
  }

  long bytes() {
    return (long) ENTRY_BYTES * (count + expiresAtMs.size() + keptUntilMs.size() + inherited.size())
        + (long) SLOT_BYTES * slots.size()
        + followerBytes;
  }

  Stream<Publication> followers() {
    return byGroup.values().stream()
        .flatMap(line -> line.followers.values().stream())
        .flatMap(List::stream)
        .map(each -> each.dated().publication());
  }

  /** By the id that they come after, and without those of QoS 0. */
  Map<String, List<Inbox.Owed>> copyFollowers() {
    Map<String, List<Inbox.Owed>> copy = new HashMap<>();
    for (Line line : byGroup.values()) {
      long next = Long.MAX_VALUE;
      for (var id : line.ids.reversed().entrySet()) {
        line.followers.subMap(id.getValue(), next).values().stream()
            .flatMap(List::stream)
            .filter(each -> each.qos() > 0)
            .forEach(each -> copy.computeIfAbsent(id.getKey(), _ -> new ArrayList<>()).add(each));
        next = id.getValue();
      }
    }
    return copy;
  }

  Map<String, List<String>> copy() {
    Map<String, List<String>> copy = new HashMap<>();
    lacking.forEach((id, group) -> copy.computeIfAbsent(group, _ -> new ArrayList<>()).add(id));
    byGroup.forEach((group, line) ->
        copy.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(line.ids.keySet()));
    return copy;
  }
}
