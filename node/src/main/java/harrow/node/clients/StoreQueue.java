package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static java.util.stream.Collectors.toSet;

import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.store.Replica;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One group's requests that wait for the store, and the sends that wait behind them. Each client's
 * keep their order within a priority, and each is answered in time whatever the disk does. {@link
 * Sends} bounds them, since each is owed an answer.
 */
final class StoreQueue {
  static final String DISK_HANGS = "this node's disk is not answering";
  private static final String BEHIND_ANOTHER = "hold_ms passed while an earlier request was held";

  /**
   * A write that takes longer shows that the disk is overdue: it is ten times what opening the
   * store takes. One with a hold of 0 has asked for no deadline at the disk, and waits that long.
   */
  private static final long DISK_US = 5 * SECOND;

  /** How soon a write that may be a repeat is looked at again: about one sync of a disk. */
  private static final long LOOKUP_US = 10 * MS;

  /** A put, a claim, a release, a kept send or a piece of a file. */
  interface Write<T> {
    /** What must happen before it can start, in words, or null if nothing must. */
    @Nullable String obstacle();

    /** Whether the disk may show, or has shown, that it has been done before. */
    default boolean mayBeRepeat() {
      return false;
    }

    /** Whether its place among its client's writes of other priorities changes nothing. */
    default boolean mayOvertake() {
      return false;
    }

    /** The priority of a will that it fires. Its client's later sends of that wait for it too. */
    default @Nullable Priority firedPriority() {
      return null;
    }

    /** The message of that will, which takes its place once it has been answered. */
    default @Nullable Send takeWill() {
      return null;
    }

    /** It is on the disk, and its client had stopped waiting. */
    default void onStoredLate(T value) {}

    /** Hands it to the store. */
    void start(Consumer<Store.Answer<T>> done);

    /** It is on the disk in time. Returns what is to go out live, if anything. */
    @Nullable Send onStored(T value, Send send);

    /** Until it does, that waits, and so do its client's later sends. */
    default boolean mayGoOut() {
      return true;
    }

    /** Whether that is no longer to go out at all. */
    default boolean isRetracted() {
      return false;
    }

    /** Its client waits no longer. Returns whether it is sure to take no effect. */
    boolean abandon(boolean started);
  }

  /** The sends that keep their order. */
  record Lane(long client, Priority priority) {}

  private final class Entry {
    final Session session;
    long heldUntilUs;
    Send send;
    long expiresUs;

    /** When it went to the disk, by {@link WatchedStore#runningUs}, and how long it had left. */
    long startedUs;

    long patienceUs;
    boolean isOverdue;

    Runnable start = () -> {};
    @Nullable Write<?> write;

    /** Its own lane, and that of a will which it fires. */
    List<Lane> holds;

    Entry(Session session, Send send, @Nullable Priority fired) {
      this.session = session;
      this.send = send;
      holds =
          fired == null || fired == send.priority()
              ? List.of(laneOf(send))
              : List.of(laneOf(send), new Lane(send.client(), fired));
      heldUntilUs = desk.nowUs() + send.holdMs() * MS;
      expiresUs = heldUntilUs;
    }

    @Nullable String obstacle() {
      return write == null ? null : write.obstacle();
    }

    boolean mayGoOut() {
      return write == null || (write.mayGoOut() && !write.isRetracted());
    }

    Send rest() {
      return send.withHoldMs(Math.max(0, (heldUntilUs - desk.nowUs()) / MS));
    }
  }

  private final StoreDesk desk;
  private final String group;
  private final Map<Lane, SequencedSet<Entry>> lanes = new LinkedHashMap<>();

  /** Each entry is in its lane, and in one of these three. */
  private final SequencedSet<Entry> unstarted = new LinkedHashSet<>();

  private final SequencedSet<Entry> atDisk = new LinkedHashSet<>();
  private final SequencedSet<Entry> outgoing = new LinkedHashSet<>();
  private long firstExpiryUs = NEVER;

  /** The clients whose waiting writes do not wait for room at the disk. */
  private final Set<Long> hurried = new HashSet<>();

  private boolean lacksRoom;

  StoreQueue(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
  }

  /** It waits until {@link #startAll}. */
  <T> void add(Session session, Send send, Write<T> write) {
    Entry entry = new Entry(session, send, write.firedPriority());
    entry.start = () -> write.start(answer -> onAnswer(entry, write, answer));
    entry.write = write;
    if (send.holdMs() == 0 || (!write.mayOvertake() && hasOtherLanes(send))) {
      hurried.add(send.client());
    }
    enter(entry, unstarted);
  }

  private boolean hasOtherLanes(Send send) {
    for (Priority other : Priority.values()) {
      if (other != send.priority() && lanes.containsKey(new Lane(send.client(), other))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the send has been put behind its client's requests, lest it overtake them. */
  boolean delays(Session session, Send send) {
    if (lanes.isEmpty() || !lanes.containsKey(laneOf(send))) {
      return false;
    }
    enter(new Entry(session, send, null), outgoing);
    return true;
  }

  private void enter(Entry entry, SequencedSet<Entry> stage) {
    stage.add(entry);
    entry.holds.forEach(lane -> lanes.computeIfAbsent(lane, _ -> new LinkedHashSet<>()).add(entry));
    firstExpiryUs = Math.min(firstExpiryUs, entry.expiresUs);
    desk.wake();
  }

  /**
   * Behind others that wait, a new entry is left to the next {@link #startAll}, which looks at them
   * all. One that is more urgent than the first goes before the disk is given more of those.
   */
  void startIfAlone() {
    Send last = unstarted.getLast().send;
    if (unstarted.size() == 1
        || (last.priority().compareTo(unstarted.getFirst().send.priority()) < 0
            && Objects.requireNonNull(lanes.get(laneOf(last))).size() == 1)) {
      startAll();
    }
  }

  /** A disk that is behind gets nothing more, since nothing else would bound its queue. */
  void startAll() {
    if (unstarted.isEmpty() || isDiskBehind()) {
      return;
    }
    for (Entry entry : ready()) {
      unstarted.remove(entry);
      atDisk.add(entry);
      desk.jobs.countStarted(group, entry.send.priority(), 1);
      entry.expiresUs = entry.send.holdMs() == 0 ? desk.nowUs() + DISK_US : entry.expiresUs;
      entry.startedUs = desk.store.runningUs();
      entry.patienceUs = Math.min(DISK_US, entry.expiresUs - desk.nowUs());
      entry.start.run();
    }
  }

  private List<Entry> ready() {
    Map<Priority, Integer> room = new EnumMap<>(Priority.class);
    Set<Lane> blocked = new HashSet<>();
    List<Entry> ready = new ArrayList<>();
    lacksRoom = false;
    for (Iterator<Entry> waiting = unstarted.iterator();
        waiting.hasNext() && blocked.size() < lanes.size(); ) {
      Entry entry = waiting.next();
      Lane lane = laneOf(entry.send);
      int left = room.computeIfAbsent(lane.priority, it -> desk.jobs.roomFor(group, it));
      if (blocked.contains(lane) || entry.obstacle() != null) {
        blocked.add(lane);
      } else if (left <= 0 && !hurried.contains(lane.client)) {
        blocked.add(lane);
        lacksRoom = true;
      } else {
        room.put(lane.priority, left - 1);
        ready.add(entry);
      }
    }
    hurried.retainAll(blocked.stream().map(Lane::client).collect(toSet()));
    return ready;
  }

  private boolean isDiskBehind() {
    return desk.jobs.hasAbandonedWrites() || desk.isDiskOverdue();
  }

  private boolean isOverdue(Entry entry) {
    return Math.min(atDiskUs(entry), desk.store.silentUs()) >= DISK_US;
  }

  private long atDiskUs(Entry entry) {
    return desk.store.runningUs() - entry.startedUs;
  }

  private <T> void onAnswer(Entry entry, Write<T> write, Store.Answer<T> answer) {
    desk.jobs.countStarted(group, entry.send.priority(), -1);
    desk.wake();
    if (!atDisk.remove(entry)) {
      desk.jobs.countAbandoned(-1);
      if (entry.isOverdue) {
        desk.countOverdue(-1);
      }
      answer.match(write::onStoredLate, _ -> {});
      desk.jobs.tell(group, Replica::announce);
      return;
    }
    answer.match(
        value -> onStored(entry, write.onStored(value, entry.send)),
        reason -> {
          fail(entry, reason, answer.inDoubt());
          leaveLane(entry);
        });
  }

  private void onStored(Entry entry, @Nullable Send live) {
    if (live == null) {
      leaveLane(entry);
      return;
    }
    entry.send = live;
    entry.expiresUs = entry.heldUntilUs;
    outgoing.add(entry);
    drain(laneOf(live));
    if (outgoing.contains(entry)) {
      firstExpiryUs = Math.min(firstExpiryUs, entry.expiresUs);
    }
  }

  /** Lets out what has waited for {@link Write#mayGoOut}. */
  void drainAll() {
    if (!outgoing.isEmpty()) {
      giveUp(
          outgoing, entry -> entry.write != null && entry.write.isRetracted(), "it was retracted");
      List.copyOf(lanes.keySet()).forEach(this::drain);
    }
  }

  /** Answers what has waited for too long, and returns when more may have. */
  long expire(long nowUs) {
    long hungUs = desk.isDiskOverdue() ? giveUpOnDisk(nowUs) : NEVER;
    if (nowUs >= firstExpiryUs) {
      expireHolds(nowUs);
      // Those that waited behind them may go now.
      return nowUs;
    }
    return Math.min(hungUs, firstExpiryUs);
  }

  /**
   * A disk that hangs must not silence anybody, so a lane in which a send or a will waits loses its
   * writes at once. Any other's hold counts from when the disk fell silent, so that a client which
   * writes one thing at a time does not wait it out for each. Returns when to look again.
   */
  private long giveUpOnDisk(long nowUs) {
    long silentUs = desk.store.silentUs();
    Set<Lane> given = new HashSet<>();
    outgoing.forEach(entry -> given.add(laneOf(entry.send)));
    long nextUs = NEVER;
    for (Entry entry : unstarted) {
      long leftUs = entry.send.holdMs() * MS - silentUs;
      if (entry.write != null && entry.write.firedPriority() != null) {
        given.addAll(entry.holds);
      } else if (leftUs > 0) {
        nextUs = Math.min(nextUs, nowUs + leftUs);
      }
    }
    Predicate<Entry> isInTheWay = entry -> entry.holds.stream().anyMatch(given::contains);
    giveUp(atDisk, isInTheWay, desk.whyOverdue());
    giveUp(
        unstarted, isInTheWay.or(entry -> entry.send.holdMs() * MS <= silentUs), desk.whyOverdue());
    return nextUs;
  }

  private void expireHolds(long nowUs) {
    for (Entry entry : atDisk) {
      // Time for which the whole node stood still is not held against its disk.
      long leftUs = desk.store.hangs() ? 0 : entry.patienceUs - atDiskUs(entry);
      entry.expiresUs = leftUs > 0 ? Math.max(entry.expiresUs, nowUs + leftUs) : entry.expiresUs;
    }
    awaitLookups(nowUs);
    Predicate<Entry> due = entry -> entry.expiresUs <= nowUs;

    // Sends go first, or giving up a put would let those behind it out after their time.
    giveUp(outgoing, due, BEHIND_ANOTHER);
    giveUp(atDisk, due, this::waitForDisk);
    giveUp(unstarted, due, this::waitToStart);
    firstExpiryUs =
        lanes.values().stream()
            .flatMap(SequencedSet::stream)
            .mapToLong(entry -> entry.expiresUs)
            .reduce(NEVER, Math::min);
  }

  /**
   * A hold of 0 sets no deadline at the disk, and only the disk knows a repeat. But one that is
   * behind a held request is itself held, whatever the disk says.
   */
  private void awaitLookups(long nowUs) {
    Set<Lane> held = new HashSet<>();
    for (Entry entry : unstarted) {
      if (held.contains(laneOf(entry.send))) {
        continue;
      }
      if (entry.write == null || !entry.write.mayBeRepeat()) {
        if (entry.expiresUs > nowUs) {
          held.add(laneOf(entry.send));
        }
      } else if (entry.send.holdMs() == 0
          && nowUs < entry.heldUntilUs + DISK_US
          && !isDiskBehind()) {
        entry.expiresUs = nowUs + LOOKUP_US;
      }
    }
  }

  /** Only a disk that is overdue has failed. A short hold can pass at any. */
  private String waitForDisk(Entry entry) {
    return desk.isDiskOverdue() || (atDisk.contains(entry) && isOverdue(entry))
        ? "hold_ms passed, and " + desk.whyOverdue()
        : "hold_ms passed while this node's disk was still writing";
  }

  private String waitToStart(Entry entry) {
    if (isDiskBehind()) {
      return waitForDisk(entry);
    }
    return entry.obstacle() instanceof String obstacle
        ? "hold_ms passed before " + obstacle
        : lacksRoom ? waitForDisk(entry) : BEHIND_ANOTHER;
  }

  /** What a sound disk is writing is not held, nor are the sends that wait for that alone. */
  Held held() {
    int waiting = unstarted.size() + outgoing.size();
    if (desk.isDiskOverdue()) {
      return new Held(waiting + atDisk.size(), desk.whyOverdue());
    } else if (unstarted.isEmpty()) {
      return atDisk.isEmpty() ? new Held(waiting, "an earlier send with its key") : Held.NONE;
    }
    return new Held(
        waiting,
        unstarted.getFirst().obstacle() instanceof String obstacle
            ? "nothing could be saved before " + obstacle
            : "this node's disk is busy");
  }

  /** Refuses what those clients have asked for, unless the disk has it already. */
  void dismiss(Predicate<Session> gone, String reason) {
    if (lacksRoom) {
      // A client need not stay for as long as the disk takes.
      unstarted.stream()
          .filter(entry -> gone.test(entry.session))
          .forEach(entry -> hurried.add(entry.send.client()));
      startAll();
    }
    giveUp(outgoing, entry -> gone.test(entry.session), reason);
    giveUp(unstarted, entry -> gone.test(entry.session), reason);
  }

  /** Answers every request. What the disk has begun may yet be saved, and so ends unknown. */
  void giveUpAll(String reason) {
    lacksRoom = false;
    dismiss(_ -> true, reason);
    giveUp(atDisk, _ -> true, reason);
  }

  private void giveUp(SequencedSet<Entry> stage, Predicate<Entry> which, String reason) {
    giveUp(stage, which, _ -> reason);
  }

  private void giveUp(
      SequencedSet<Entry> stage, Predicate<Entry> which, Function<Entry, String> reason) {
    for (Entry entry : stage.stream().filter(which).toList()) {
      String why = reason.apply(entry);
      boolean started = atDisk.contains(entry);
      boolean isSaved = outgoing.contains(entry);
      if (stage.remove(entry)) {
        if (started) {
          abandon(entry);
        }
        fail(entry, why, !isSaved && entry.write != null && !entry.write.abandon(started));
        leaveLane(entry);
      }
    }
  }

  /** A client's short hold is no reason to tell the others that the disk has failed. */
  private void abandon(Entry entry) {
    desk.jobs.countAbandoned(1);
    entry.isOverdue = isOverdue(entry);
    if (entry.isOverdue) {
      desk.countOverdue(1);
    }
  }

  /** Only what is sure to take no effect is called refused. */
  private void fail(Entry entry, String reason, boolean inDoubt) {
    Result result = inDoubt ? Result.Unknown.onDisk(reason) : new Result.Refused(reason);
    desk.sends.fail(group, entry.send, result);
  }

  private void leaveLane(Entry entry) {
    List<Lane> left = new ArrayList<>(entry.holds);
    Send will = entry.write == null ? null : entry.write.takeWill();
    if (will != null) {
      entry.send = will;
      entry.holds = List.of(laneOf(will));
      entry.expiresUs = entry.heldUntilUs = desk.nowUs() + will.holdMs() * MS;
      left.remove(laneOf(will));
      enter(entry, outgoing);
      drain(laneOf(will));
    }
    for (Lane lane : left) {
      Objects.requireNonNull(lanes.get(lane)).remove(entry);
      drain(lane);
    }
  }

  private void drain(Lane key) {
    SequencedSet<Entry> lane = Objects.requireNonNull(lanes.get(key));
    while (!lane.isEmpty() && lane.getFirst().mayGoOut() && outgoing.remove(lane.getFirst())) {
      Entry next = lane.removeFirst();
      desk.dispatch(next.session, group, next.rest());
    }
    if (lane.isEmpty()) {
      lanes.remove(key);
    }
  }

  boolean isEmpty() {
    return lanes.isEmpty();
  }

  private static Lane laneOf(Send send) {
    return new Lane(send.client(), send.priority());
  }
}
