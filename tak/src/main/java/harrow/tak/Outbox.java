package harrow.tak;

import harrow.client.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The markers, deletions and chat that the node has yet to save. TAK has no acknowledgements, so a
 * client never repeats one: each is tried until it is saved or stale, and its sender is told of any
 * trouble. A deletion is tried even then, since its marker would stay. Chat is saved in order, and
 * so are the changes of each marker. Each is in {@link Unsaved} too, for the next run to go on
 * with.
 */
final class Outbox {
  /** Overflow refuses the new event. */
  private static final long MAX_BYTES = 16 << 20;

  private static final int ITEM_BYTES = 256;

  /** So many of the largest events are half of what a node holds for one client. */
  private static final int WINDOW = 64;

  /** A restart of the node takes less, and is not worth a word. */
  private static final long QUIET_MS = 10_000;

  private static final long FIRST_RETRY_MS = 1000;
  private static final long LONGEST_RETRY_MS = 30_000;

  /**
   * Hands an event to the node. The future completes on the server's thread. Only an event of an
   * earlier run has a {@linkplain Unsaved.Found floor}.
   */
  interface Saver {
    CompletableFuture<?> save(Cot event, Duration left, @Nullable Stamp floor);
  }

  private static final class Item {
    final long serial;
    final Cot event;
    final Source source;
    final long sinceMs;
    final long untilMs;
    final CompletableFuture<Void> tried = new CompletableFuture<>();

    /** It completes once the event is saved, or its sender has been told that it is not. */
    final CompletableFuture<Void> settled = new CompletableFuture<>();

    String trouble = "the node does not answer";
    long retryMs;
    long restMs;
    boolean isAtNode;
    boolean hasWarned;
    boolean isOnDisk;
    @Nullable Stamp floor;

    /**
     * Whether its sender has since been given another event of that uid, and so needs this back.
     */
    boolean isOvertaken;

    Item(long serial, Cot event, Source source, long sinceMs, long untilMs) {
      this.serial = serial;
      this.event = event;
      this.source = source;
      this.sinceMs = sinceMs;
      this.untilMs = untilMs;
    }
  }

  private final Map<String, List<Item>> lanes = new HashMap<>();

  /** The first item of each lane, unless it is at the node or rests after a failure. */
  private final NavigableMap<Long, Item> ready = new TreeMap<>();

  /** For each sender with an unsettled item, when all of its items so far will be settled. */
  private final Map<Source, CompletableFuture<Void>> unsettled = new HashMap<>();

  private final LongSupplier nowMs;
  private final Saver saver;
  private @Nullable Unsaved disk;
  private long serial;
  private long bytes;
  private int atNode;

  Outbox(LongSupplier nowMs, Saver saver) {
    this.nowMs = nowMs;
    this.saver = saver;
  }

  /** Takes up what an earlier run has left. It comes before any client's event. */
  void resume(Unsaved from, NavigableMap<Long, Unsaved.Found> left, Source log) {
    disk = from;
    long now = nowMs.getAsLong();
    for (Map.Entry<Long, Unsaved.Found> each : left.entrySet()) {
      Unsaved.Found found = each.getValue();
      serial = each.getKey();
      Item item = new Item(serial, found.event(), log, now, now + found.left().toMillis());
      item.isOnDisk = true;
      item.floor = found.floor();
      item.trouble = "the server was not running";
      enter(item);
    }
    tick();
  }

  /** The future completes once the event has had its first try, or has waited too long for it. */
  CompletableFuture<Void> add(Cot event, Source source, Duration lifetime, Stamp floor) {
    if (bytes >= MAX_BYTES) {
      source.tell(nameOf(event) + " was not shared: too much is waiting for the node.");
      return CompletableFuture.completedFuture(null);
    }
    Item item =
        new Item(
            ++serial, event, source, nowMs.getAsLong(), nowMs.getAsLong() + lifetime.toMillis());
    item.isOnDisk = disk != null && disk.add(item.serial, event, lifetime, floor);
    enter(item);
    CompletableFuture<Void> all = CompletableFuture.allOf(settled(source), item.settled);
    unsettled.put(source, all);
    var _ = all.thenRun(() -> unsettled.remove(source, all));
    launch();
    return item.tried;
  }

  private void enter(Item item) {
    List<Item> same = lanes.computeIfAbsent(laneOf(item.event), _ -> new ArrayList<>());
    same.add(item);
    bytes += bytesOf(item);
    if (same.size() == 1) {
      ready.put(item.serial, item);
    }
  }

  /** Completes once each of its events so far is saved, or it has been told that one is not. */
  CompletableFuture<Void> settled(Source source) {
    return unsettled.getOrDefault(source, CompletableFuture.completedFuture(null));
  }

  /** The client that must not be given an event which has come from the node, if any. */
  Source sourceOf(Cot event) {
    return lanes.getOrDefault(laneOf(event), List.of()).stream()
        .filter(item -> item.event.equals(event) && !item.isOvertaken)
        .map(item -> item.source)
        .findFirst()
        .orElse(Source.ELSEWHERE);
  }

  /** All clients but that one have been given a change of that marker. */
  void onShown(String uid, Source source) {
    lanes
        .getOrDefault(uid, List.of())
        .forEach(item -> item.isOvertaken |= !item.source.equals(source));
  }

  /** Tries all again at once, since the node is back. */
  void retryAll() {
    lanes.values().forEach(same -> same.getFirst().retryMs = 0);
    tick();
  }

  /** It is called about once a second. */
  void tick() {
    long now = nowMs.getAsLong();
    for (Item item : items()) {
      if (!item.isAtNode && now >= item.untilMs && item.event.kind() != Cot.Kind.DELETION) {
        giveUp(item);
      } else if (!item.hasWarned && now >= item.sinceMs + (item.isOnDisk ? QUIET_MS : 0)) {
        item.hasWarned = true;
        item.source.tell(
            "%s is not shared yet: %s. %s"
                .formatted(
                    nameOf(item.event),
                    item.trouble,
                    secure(item)
                        ? "The server has it on disk, and will try again."
                        : "It will be tried again. If you are disconnected before you hear that it is shared, send it again."));
        item.settled.complete(null);
        item.tried.complete(null);
      }
    }
    for (List<Item> same : lanes.values()) {
      if (!same.getFirst().isAtNode && now >= same.getFirst().retryMs) {
        ready.put(same.getFirst().serial, same.getFirst());
      }
    }
    launch();
  }

  /**
   * Tells the senders of all that waits that the server is stopping, and returns how much it is.
   */
  int abandon() {
    for (Item item : items()) {
      item.source.tell(
          nameOf(item.event)
              + " may not have been shared, and the server is stopping. "
              + (secure(item) ? "It will try again at its next start." : "Send it again."));
    }
    return size();
  }

  /** Returns whether nothing but the loss of this machine's disk can lose it now. */
  private boolean secure(Item item) {
    return item.isOnDisk && disk != null && disk.sync(item.serial);
  }

  private List<Item> items() {
    return lanes.values().stream().flatMap(List::stream).toList();
  }

  int size() {
    return lanes.values().stream().mapToInt(List::size).sum();
  }

  private void launch() {
    while (atNode < WINDOW && !ready.isEmpty()) {
      Item item = ready.pollFirstEntry().getValue();
      item.isAtNode = true;
      atNode++;
      Duration left =
          item.event.kind() == Cot.Kind.DELETION
              ? item.event.lifetime()
              : Duration.ofMillis(Math.max(1, item.untilMs - nowMs.getAsLong()));
      var _ =
          saver
              .save(item.event, left, item.floor)
              .whenComplete((_, failure) -> {
                item.isAtNode = false;
                atNode--;
                if (failure == null) {
                  onSaved(item);
                } else {
                  onFailed(item, Objects.requireNonNullElse(failure.getCause(), failure));
                }
                launch();
              });
    }
  }

  private void onSaved(Item item) {
    if (item.hasWarned) {
      item.source.tell(nameOf(item.event) + " has now been shared.");
    }
    remove(item);
  }

  private void onFailed(Item item, Throwable failure) {
    item.trouble = String.valueOf(failure.getMessage());
    item.restMs = Math.clamp(2 * item.restMs, FIRST_RETRY_MS, LONGEST_RETRY_MS);
    item.retryMs = nowMs.getAsLong() + item.restMs;
    lanes.getOrDefault(laneOf(item.event), List.of()).forEach(each -> each.trouble = item.trouble);
    item.tried.complete(null);
  }

  private void giveUp(Item item) {
    item.source.tell(
        nameOf(item.event) + " went stale before it could be shared: " + item.trouble + ".");
    remove(item);
  }

  private void remove(Item item) {
    List<Item> same = Objects.requireNonNull(lanes.get(laneOf(item.event)));
    same.remove(item);
    ready.remove(item.serial);
    if (disk != null) {
      disk.remove(item.serial);
    }
    bytes -= bytesOf(item);
    if (same.isEmpty()) {
      lanes.remove(laneOf(item.event));
    } else if (!same.getFirst().isAtNode) {
      ready.put(same.getFirst().serial, same.getFirst());
    }
    item.settled.complete(null);
    item.tried.complete(null);
  }

  /** No marker's uid is empty. */
  private static String laneOf(Cot event) {
    return event.kind() == Cot.Kind.CHAT ? "" : event.uid();
  }

  private static long bytesOf(Item item) {
    return ITEM_BYTES + (long) item.event.xml().length();
  }

  private static String nameOf(Cot event) {
    return switch (event.kind()) {
      case CHAT -> "Your message";
      case DELETION -> "Your deletion of " + event.uid();
      default -> "Your marker " + event.uid();
    };
  }
}
