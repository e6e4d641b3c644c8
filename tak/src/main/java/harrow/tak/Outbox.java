package harrow.tak;

import harrow.tak.Cot.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The markers, deletions and chat that the node has yet to save. TAK has no acknowledgements, so a
 * client never repeats one: each is tried until it is saved, and its sender is told of any trouble.
 * Chat is saved in order. Of a marker's changes the latest is tried, and the others end with it.
 * Each is in {@link Unsaved} too, for the next run to go on with.
 */
final class Outbox {
  /** As {@link Shares}, so one client may have half. Overflow refuses the new event. */
  private static final long MAX_BYTES = 32 << 20;

  /** Markers may not take this, so that chat, alerts and deletions find room. */
  private static final long RESERVE_BYTES = 8 << 20;

  /** So many of the largest events are half of what a node holds for one client. */
  private static final int WINDOW = 64;

  /** A node that has saved nothing for so long is no reason to leave a client unread. */
  private static final long STALL_MS = 2000;

  /** A restart of the node takes less, and is not worth a word. */
  private static final long QUIET_MS = 10_000;

  private static final long FIRST_RETRY_MS = 1000;
  private static final long LONGEST_RETRY_MS = 30_000;

  /** No marker's uid is empty. */
  private static final String CHAT = "";

  /** Hands events to the node. */
  interface Saver {
    /** Why that event must be given up, or null if it is worth trying. */
    @Nullable String refusal(Pending item);

    /**
     * The future completes on the server's thread.
     *
     * @param lane all that waits of its marker, or of the chat
     */
    CompletableFuture<?> save(Pending item, Duration left, Iterable<Pending> lane);

    /** Whether a later change stands in the place of that one, which the node has answered. */
    boolean isReplaced(Pending item);

    /** That is the last change that its sender has made of its marker, and it waits no longer. */
    void onEnded(Pending item);
  }

  /** The chat, or the changes of one marker. */
  private static final class Lane {
    final String name;

    /** A marker's change stays until a later one is saved, which must be seen to beat it. */
    final SequencedSet<Pending> items = new LinkedHashSet<>();

    String trouble = "the node does not answer";
    @Nullable Pending atNode;
    long retryMs;
    long restMs;

    Lane(String name) {
      this.name = name;
    }

    boolean isChat() {
      return name.equals(CHAT);
    }

    Pending next() {
      return isChat() ? items.getFirst() : items.getLast();
    }
  }

  private final Map<String, Lane> lanes = new LinkedHashMap<>();

  /** The markers' lanes that may be tried, by their senders, which take turns. */
  private final SequencedMap<Source, SequencedSet<Lane>> turns = new LinkedHashMap<>();

  /** For each sender with an unsettled item, when all of its items so far will be settled. */
  private final Map<Source, CompletableFuture<Void>> unsettled = new HashMap<>();

  private final Shares bytes = new Shares();
  private final LongSupplier nowMs;
  private final Saver saver;
  private final Unsaved disk;
  private final Warnings warnings;
  private long serial;
  private int atNode;
  private boolean isOpen;

  /** When the node last saved something, or had nothing to save. */
  private long progressMs;

  Outbox(LongSupplier nowMs, Saver saver, Unsaved disk) {
    this.nowMs = nowMs;
    this.saver = saver;
    this.disk = disk;
    warnings = new Warnings(disk);
  }

  /** Takes up what an earlier run has left. It comes before any client's event. */
  void resume(SequencedMap<Long, Unsaved.Held> left, Source log) {
    for (Map.Entry<Long, Unsaved.Held> each : left.entrySet()) {
      serial = Math.max(serial, each.getKey());
      Pending item = new Pending(each.getKey(), each.getValue(), log, nowMs.getAsLong(), 0);
      item.isOnDisk = true;
      item.mayBeSaved = true;
      bytes.add(log, item.event.bytes());
      enter(item).trouble = "the server was not running";
    }
    tick();
  }

  /** The future completes once the event need no longer keep its sender from being read. */
  CompletableFuture<Void> add(Unsaved.Held held, Source source, long readAt) {
    Pending item = new Pending(++serial, held, source, nowMs.getAsLong(), readAt);
    long capacity = MAX_BYTES + (item.event.kind() == Kind.MARKER ? 0 : RESERVE_BYTES);
    if (!bytes.take(source, item.event.bytes(), capacity)) {
      close(item, "was not shared: too much is waiting for the node.");
      saver.onEnded(item);
      return item.tried;
    }
    item.isOnDisk = disk.add(item.serial, held);
    CompletableFuture<Void> all = CompletableFuture.allOf(settled(source), item.settled);
    unsettled.put(source, all);
    var _ = all.thenRun(() -> unsettled.remove(source, all));
    offer(enter(item));
    launch();
    releaseIfStalled(item);
    return item.tried;
  }

  private Lane enter(Pending item) {
    progressMs = lanes.isEmpty() ? nowMs.getAsLong() : progressMs;
    Lane lane = lanes.computeIfAbsent(laneOf(item.event), Lane::new);
    lane.items.add(item);
    return lane;
  }

  /** A feed with much to send waits longer, since it would soon be refused. */
  private void releaseIfStalled(Pending item) {
    long patienceMs = bytes.of(item.source) < MAX_BYTES / 4 ? STALL_MS : QUIET_MS;
    if (nowMs.getAsLong() - progressMs >= patienceMs) {
      item.tried.complete(null);
    }
  }

  /** Completes once each of its events so far is saved, or it has been told that one is not. */
  CompletableFuture<Void> settled(Source source) {
    return unsettled.getOrDefault(source, CompletableFuture.completedFuture(null));
  }

  /** The client that has sent an event which has come from the node, if it still waits here. */
  Source sourceOf(Cot event) {
    if (lanes.get(laneOf(event)) instanceof Lane lane) {
      for (Pending item : lane.items) {
        if (item.mayBeSaved && item.event.xml().equals(event.xml())) {
          return item.source;
        }
      }
    }
    return Source.ELSEWHERE;
  }

  /** Markers are put only while the node's values are known. */
  void setOpen(boolean isOpen) {
    this.isOpen = isOpen;
    if (isOpen) {
      retryAll();
    }
  }

  /** Tries all again at once, since the node is back. */
  void retryAll() {
    lanes.values().forEach(lane -> lane.retryMs = 0);
    tick();
  }

  /** It is called about once a second. */
  void tick() {
    long now = nowMs.getAsLong();
    for (Lane lane : List.copyOf(lanes.values())) {
      for (Pending item : List.copyOf(lane.items)) {
        if (item.isClosed) {
          continue;
        }
        // A deletion's stale time says nothing of its marker's.
        if (now >= item.untilMs
            && item.event.kind() != Kind.DELETION
            && !item.equals(lane.atNode)) {
          item.isStale = true;
          close(item, "went stale before it could be shared: " + lane.trouble + ".");
          if (lane.isChat()) {
            remove(lane, item);
          }
        } else if (!item.isOverdue && now >= item.sinceMs + (item.isOnDisk ? QUIET_MS : 0)) {
          warnings.add(item, lane.trouble);
        }
        releaseIfStalled(item);
      }
      offer(lane);
    }
    launch();
  }

  /**
   * Tells the senders of all that waits that the server is stopping, and returns how much it is.
   */
  int abandon() {
    for (Pending item : waiting()) {
      item.tell(
          "may not have been shared, and the server is stopping. "
              + (item.isOnDisk ? "It will try again at its next start." : "Send it again."));
    }
    return size();
  }

  /** How many events have senders that wait for them. */
  int size() {
    return waiting().size();
  }

  private List<Pending> waiting() {
    return lanes.values().stream()
        .flatMap(lane -> lane.items.stream())
        .filter(item -> !item.isClosed)
        .toList();
  }

  private boolean isReady(Lane lane) {
    return !lane.items.isEmpty() && lane.atNode == null && nowMs.getAsLong() >= lane.retryMs;
  }

  /** Chat has one event at the node at most, and needs no turn. */
  private void offer(Lane lane) {
    if (isReady(lane) && lane.isChat()) {
      start(lane);
    } else if (isReady(lane)) {
      turns.computeIfAbsent(lane.next().source, _ -> new LinkedHashSet<>()).add(lane);
    }
  }

  private void launch() {
    while (isOpen && atNode < WINDOW && !turns.isEmpty()) {
      Map.Entry<Source, SequencedSet<Lane>> turn = turns.pollFirstEntry();
      Lane lane = turn.getValue().removeFirst();
      if (!turn.getValue().isEmpty()) {
        turns.put(turn.getKey(), turn.getValue());
      }
      if (isReady(lane)) {
        start(lane);
      }
    }
  }

  private void start(Lane lane) {
    Pending item = lane.next();
    if (saver.refusal(item) instanceof String reason) {
      close(item, "was not shared: " + reason + ".");
      remove(lane, item);
      saver.onEnded(item);
      offer(lane);
      return;
    }
    lane.atNode = item;
    int places = lane.isChat() ? 0 : 1;
    atNode += places;
    var _ =
        saver
            .save(
                item, Duration.ofMillis(Math.max(1, item.untilMs - nowMs.getAsLong())), lane.items)
            .whenComplete((_, failure) -> {
              lane.atNode = null;
              atNode -= places;
              if (failure == null) {
                onSaved(lane, item);
              } else {
                onFailed(lane, Objects.requireNonNullElse(failure.getCause(), failure));
              }
              launch();
            });
    item.mayBeSaved = true;
  }

  private void onSaved(Lane lane, Pending saved) {
    progressMs = nowMs.getAsLong();
    lane.restMs = 0;
    boolean stays = !lane.isChat() && !saved.equals(lane.items.getLast());
    Map<Source, Pending> lastOfEach = new HashMap<>();
    for (boolean isAtSaved = false; !isAtSaved; ) {
      Pending item = lane.items.getFirst();
      isAtSaved = item.equals(saved);
      String words =
          saver.isReplaced(item) ? "was replaced by a later change." : "has now been shared.";
      close(item, item.hasWarned ? words : "");
      lastOfEach.put(item.source, item);
      if (!(isAtSaved && stays)) {
        remove(lane, item);
      }
    }
    if (!lane.isChat()) {
      lane.items.forEach(later -> lastOfEach.remove(later.source));
      lastOfEach.values().forEach(saver::onEnded);
    }
    offer(lane);
  }

  private void onFailed(Lane lane, Throwable failure) {
    lane.trouble = String.valueOf(failure.getMessage());
    lane.restMs = Math.clamp(2 * lane.restMs, FIRST_RETRY_MS, LONGEST_RETRY_MS);
    lane.retryMs = nowMs.getAsLong() + lane.restMs;
  }

  /** Gives its sender the last word on it, if there is any and it has not had one. */
  private static void close(Pending item, String words) {
    if (!item.isClosed && !words.isEmpty()) {
      item.tell(words);
    }
    item.isClosed = true;
    item.settle();
  }

  private void remove(Lane lane, Pending item) {
    lane.items.remove(item);
    disk.remove(item.serial);
    bytes.add(item.source, -item.event.bytes());
    if (lane.items.isEmpty()) {
      lanes.remove(lane.name);
    }
  }

  private static String laneOf(Cot event) {
    return event.kind() == Kind.CHAT ? CHAT : event.uid();
  }
}
