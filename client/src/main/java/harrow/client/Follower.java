package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One {@link Keeping#follow}. A message comes from the node's disk, which knows its author's order.
 * Its live copy is held meanwhile, and is told instead once it is clear that the disk will not.
 *
 * <p>Only the listener's thread uses it, but for {@link #request} and {@link #end}.
 */
final class Follower {
  /** Overflow drops the oldest live copy, which leaves that message to the disk. */
  private static final long MAX_HELD_BYTES = 32 << 20;

  /**
   * It is enough for some 2,000 feeds. Overflow leaves out the oldest, which a later run repeats.
   */
  private static final int MAX_AHEAD_CHARS = 64 << 10;

  /** Where a message stands among its author's. */
  private record Place(String author, long order, String id) {}

  private static final Comparator<Place> AS_SENT =
      Comparator.comparingLong(Place::order)
          .thenComparing(place -> KeptIds.Id.of(place.id()).number())
          .thenComparing(Place::id);

  private record Held(KeptMessage message, Place place, long sinceNanos, long bytes) {
    Duration left() {
      Duration left = message.expiresIn().minusNanos(System.nanoTime() - sinceNanos);
      return left.isNegative() ? Duration.ZERO : left;
    }
  }

  final String group;
  private final Consumer<KeptEvent> listener;
  private final BiConsumer<String, Runnable> unlessOnDisk;
  private final SequencedMap<String, Held> held = new LinkedHashMap<>();

  /** Those of them that the disk may not have, and whether the node has said that it has not. */
  private final Map<String, Boolean> doubted = new HashMap<>();

  private final NavigableMap<Place, Held> byPlace =
      new TreeMap<>(Comparator.comparing(Place::author).thenComparing(AS_SENT));

  private final KeptIds told;
  private final Replacements replacements = new Replacements();

  /** Those told ahead of the node's cursor. Our cursors name them, so no later run repeats them. */
  private final KeptIds ahead;

  private volatile String nodeCursor;
  private volatile boolean ended;
  private List<String> present = List.of();
  private long heldBytes;
  private boolean upToDate;
  private boolean diskHasFailed;

  /**
   * Begins after a cursor, which may be empty.
   *
   * @param unlessOnDisk asks the node for the message with an id, and runs a task if it has none
   */
  Follower(
      String group,
      String after,
      Consumer<KeptEvent> listener,
      BiConsumer<String, Runnable> unlessOnDisk) {
    this.group = group;
    this.listener = listener;
    this.unlessOnDisk = unlessOnDisk;
    nodeCursor = KeptIds.before(after);
    told = KeptIds.parse(after);
    ahead = KeptIds.parse(after);
  }

  ObjectNode request() {
    return KeptWire.request("follow", group).put("after", nodeCursor.isEmpty() ? null : nodeCursor);
  }

  void end() {
    ended = true;
  }

  void onLive(KeptMessage message, long order) {
    String id = message.id();
    if (told.contains(id) || (held.containsKey(id) && !message.proved())) {
      return;
    }
    drop(id);
    Held copy =
        new Held(
            message,
            new Place(message.from(), order, id),
            System.nanoTime(),
            512L + message.payload().bytes().length);
    held.put(id, copy);
    byPlace.put(copy.place, copy);
    heldBytes += copy.bytes;
    while (heldBytes > MAX_HELD_BYTES) {
      drop(held.firstEntry().getKey());
    }
    if (diskHasFailed) {
      release(_ -> true);
    }
  }

  void onView(Event.View view) {
    replacements.onView(group);
    present = view.members().stream().map(Member::name).toList();
    askAfterOrphans();
  }

  void onReconnected() {
    upToDate = false;
    diskHasFailed = false;
    present = List.of();
  }

  void onAnswer(JsonNode answer) {
    if (Wire.text(answer, "event").equals("live_only")) {
      String feed = KeptIds.Id.of(Wire.text(answer, "id")).feed();
      release(copy -> KeptIds.Id.of(copy.message.id()).feed().equals(feed));
    } else {
      KeptWire.event(answer).ifPresent(event -> on(event, KeptWire.order(answer)));
    }
  }

  private void on(KeptEvent event, long order) {
    switch (event) {
      case KeptEvent.Arrived(KeptMessage message, String cursor) ->
          onStored(message, order, cursor);
      case KeptEvent.Expired(String _, List<String> authors, String cursor, String reason) -> {
        doubt(copy -> authors.contains(copy.message.from()) && copy.left().toSeconds() == 0);
        listener.accept(new KeptEvent.Expired(group, authors, moveTo(cursor), reason));
      }
      case KeptEvent.UpToDate(String _, String cursor) -> {
        upToDate = true;
        diskHasFailed = false;
        askAfterOrphans();
        listener.accept(new KeptEvent.UpToDate(group, moveTo(cursor)));
      }
      case KeptEvent.Failed _ -> {
        diskHasFailed = true;
        listener.accept(event);
        release(_ -> true);
      }
      case KeptEvent.Live _ -> throw new IllegalStateException("no answer is live");
    }
  }

  private void onStored(KeptMessage message, long order, String cursor) {
    drop(message.id());
    if (message.key().isPresent()) {
      held.values().stream()
          .map(Held::message)
          .filter(message::replaces)
          .toList()
          .forEach(replaced -> drop(replaced.id()));
    }
    // The disk has passed its author's earlier ones, so they must come now or be out of order.
    heldOf(message.from()).headMap(new Place(message.from(), order, message.id())).values().stream()
        .filter(copy -> copy.message.proved() || doubted.containsKey(copy.place.id))
        .toList()
        .forEach(this::release);
    ahead.remove(message.id());
    String next = moveTo(cursor);
    if (!ended && !told.contains(message.id())) {
      told.add(message.id());
      var _ = replacements.isOutdated(message);
      listener.accept(new KeptEvent.Arrived(message, next));
    }
    releaseLacking(message.from());
  }

  private NavigableMap<Place, Held> heldOf(String author) {
    return byPlace.subMap(
        new Place(author, Long.MIN_VALUE, ""),
        true,
        new Place(author + '\0', Long.MIN_VALUE, ""),
        false);
  }

  private void onLacking(Held copy) {
    Optional<String> key = copy.message.key();
    if (key.isPresent()
        && heldOf(copy.place.author).tailMap(copy.place, false).values().stream()
            .anyMatch(later -> later.message.proved() && later.message.replaces(copy.message))) {
      drop(copy.place.id);
    }
    doubted.replace(copy.place.id, true);
    releaseLacking(copy.place.author);
  }

  /** Tells those that no longer wait for an earlier one to come from the disk. */
  private void releaseLacking(String author) {
    NavigableMap<Place, Held> copies = heldOf(author);
    for (var next = copies.firstEntry(); next != null; next = copies.higherEntry(next.getKey())) {
      if (doubted.getOrDefault(next.getKey().id, false)) {
        release(next.getValue());
      } else if (next.getValue().message.proved()) {
        return;
      }
    }
  }

  /** What the node has not written by the time that its author is gone may never be fetched. */
  private void askAfterOrphans() {
    if (upToDate) {
      doubt(copy ->
          doubted.containsKey(copy.place.id)
              || (copy.message.proved() && !present.contains(copy.message.from())));
    }
  }

  /** While the disk has a backlog to tell, a copy that was released would overtake that. */
  private void doubt(Predicate<Held> doubtful) {
    for (Held copy : inOrder(doubtful)) {
      doubted.putIfAbsent(copy.place.id, false);
      if (upToDate) {
        unlessOnDisk.accept(copy.message.id(), () -> onLacking(copy));
      }
    }
  }

  private List<Held> inOrder(Predicate<Held> wanted) {
    return held.values().stream()
        .filter(wanted)
        .sorted(Comparator.comparing(Held::place, AS_SENT))
        .toList();
  }

  private void release(Predicate<Held> wanted) {
    inOrder(wanted).forEach(this::release);
  }

  private void release(Held copy) {
    KeptMessage live = copy.message;
    if (ended || !copy.equals(held.get(live.id()))) {
      return;
    }
    drop(live.id());
    if (replacements.isOutdated(live)) {
      return;
    }
    // An id that is not proved may be another member's way to silence the true message.
    if (live.proved()) {
      told.add(live.id());
      ahead.add(live.id());
    }
    listener.accept(new KeptEvent.Arrived(live.expiringIn(copy.left()), moveTo(nodeCursor)));
  }

  private void drop(String id) {
    if (held.remove(id) instanceof Held copy) {
      heldBytes -= copy.bytes;
      doubted.remove(id);
      byPlace.remove(copy.place);
    }
  }

  private String moveTo(String cursor) {
    nodeCursor = cursor;
    return cursor + ahead.text(MAX_AHEAD_CHARS);
  }
}
