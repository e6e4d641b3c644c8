package harrow.bridge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The ids of the kept messages for which one session has had no room. The node's disk has them.
 * Whatever else comes in their group meanwhile waits here behind them.
 */
final class Postponed {
  /** An id is shared among the sessions, so this is its place in a set. */
  private static final int ENTRY_BYTES = 48;

  /** Beyond it the session misses them, and is told so. */
  private static final int MOST = 100_000;

  private static final long MOST_BYTES_AT_HAND = Inbox.MOST_BYTES / 4;

  private final Map<String, SequencedSet<String>> byGroup = new HashMap<>();

  /**
   * Those that only wait for their turn. Without them, a steady flow would outrun every reading.
   */
  private final Map<String, Dated> atHand = new HashMap<>();

  /** By the id that they come after. */
  private final Map<String, List<Inbox.Owed>> followers = new HashMap<>();

  /** With their groups. Nothing waits for them. */
  private final Map<String, String> lacking = new LinkedHashMap<>();

  private long followerBytes;
  private long bytesAtHand;
  private int count;

  /** Returns false if there is no room even for that. */
  boolean add(String group, String id, Optional<Dated> message) {
    if (count >= MOST) {
      return false;
    }
    if (byGroup.computeIfAbsent(group, _ -> new LinkedHashSet<>()).add(id)) {
      count++;
      if (message.isPresent() && bytesAtHand < MOST_BYTES_AT_HAND) {
        atHand.put(id, message.get());
        bytesAtHand += message.get().publication().packetBytes(1);
      }
    }
    return true;
  }

  /** Some of its group must have been postponed. Returns false if there is no room. */
  boolean addFollower(Inbox.Owed message) {
    boolean hasRoom = followerBytes + message.bytes() <= Inbox.MOST_BYTES / 2;
    if (hasRoom) {
      follow(
          Objects.requireNonNull(byGroup.get(message.dated().publication().group())).getLast(),
          message);
    }
    return hasRoom;
  }

  void follow(String id, Inbox.Owed message) {
    followers.computeIfAbsent(id, _ -> new ArrayList<>()).add(message);
    followerBytes += message.bytes();
  }

  /** Returns those that were waiting right behind it. */
  List<Inbox.Owed> remove(String group, String id) {
    if (byGroup.get(group) instanceof Set<String> ids && ids.remove(id)) {
      count--;
      bytesAtHand -=
          atHand.remove(id) instanceof Dated held ? held.publication().packetBytes(1) : 0;
      byGroup.remove(group, Set.of());
    }
    List<Inbox.Owed> freed = Objects.requireNonNullElse(followers.remove(id), List.of());
    followerBytes -= freed.stream().mapToLong(Inbox.Owed::bytes).sum();
    return freed;
  }

  /** The disk lacks it. Returns whether that is news. */
  boolean noteLacking(String group, String id) {
    return lacking.size() >= MOST || lacking.put(id, group) == null;
  }

  void onFound(String id) {
    lacking.remove(id);
  }

  /** Postpones again those that the disks of these groups lacked, and gives the others up. */
  void seekAgain(Set<String> groups) {
    lacking.values().retainAll(groups);
    lacking.forEach((id, group) -> add(group, id, Optional.empty()));
  }

  Optional<Dated> atHand(String id) {
    return Optional.ofNullable(atHand.get(id));
  }

  Set<String> groups() {
    return byGroup.keySet();
  }

  /** Oldest first. */
  Set<String> of(String group) {
    return byGroup.get(group) instanceof Set<String> ids ? ids : Set.of();
  }

  long bytes() {
    return (long) ENTRY_BYTES * count + followerBytes;
  }

  Stream<Publication> followers() {
    return followers.values().stream()
        .flatMap(List::stream)
        .map(each -> each.dated().publication());
  }

  /** Without those of QoS 0. */
  Map<String, List<Inbox.Owed>> copyFollowers() {
    Map<String, List<Inbox.Owed>> copy = new HashMap<>(followers);
    copy.replaceAll((_, all) -> all.stream().filter(each -> each.qos() > 0).toList());
    return copy;
  }

  Map<String, List<String>> copy() {
    Map<String, List<String>> copy = new HashMap<>();
    lacking.forEach((id, group) -> copy.computeIfAbsent(group, _ -> new ArrayList<>()).add(id));
    byGroup.forEach(
        (group, ids) -> copy.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(ids));
    return copy;
  }
}
