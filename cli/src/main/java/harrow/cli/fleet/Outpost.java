package harrow.cli.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.cli.front.Words;
import harrow.client.Event;
import harrow.client.Member;
import harrow.client.StoreEvent;
import harrow.client.Value;
import harrow.node.fleet.Board;
import harrow.node.fleet.Report;
import harrow.store.Replica;
import harrow.store.Stamp;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What a command has seen of one fleet group. Its {@link Lookout}'s lock guards it. */
final class Outpost {
  /** An exchange by satellite pauses for up to a second and two round trips. */
  private static final long QUIET_MS = 3000;

  final String group;
  final Board board;

  private final Set<String> listed;

  /** The incarnation of each member of the view, by its name. */
  private Map<String, String> members = Map.of();

  /** The incarnation that wrote each device's report. */
  private final Map<String, String> reportedAs = new HashMap<>();

  private final Map<String, Long> lastSeenMs = new HashMap<>();
  private boolean hasView;
  private boolean hasSnapshot;
  private boolean caughtUp;

  /** The node says when it has caught up with its first view, and not with those who came later. */
  private boolean hasLatecomers;

  /** Another member's disk has failed, so the node will not say that it has caught up. */
  private boolean lacksADisk;

  private long newsMs;
  private long metMs = Long.MIN_VALUE;
  private String failure = "";

  /** Takes the devices that should be there, other than the one that is looking. */
  Outpost(String group, String me, Set<String> listed) {
    board = new Board(me);
    this.group = group;
    this.listed = listed;
  }

  void onView(long nowMs, Event.View view) {
    Map<String, String> next =
        view.members().stream()
            .collect(Collectors.toMap(Member::name, Member::incarnation, (_, later) -> later));
    hasLatecomers |= hasView && !members.entrySet().containsAll(next.entrySet());
    members.keySet().forEach(name -> lastSeenMs.put(name, nowMs));
    boolean hasFoundMore =
        next.keySet().stream().anyMatch(it -> listed.contains(it) && !lastSeenMs.containsKey(it));
    members = next;
    hasView = true;
    metMs = hasFoundMore ? nowMs : metMs;
    newsMs = nowMs;
  }

  void onLeft(long nowMs, String reason) {
    members.keySet().forEach(name -> lastSeenMs.put(name, nowMs));
    members = Map.of();
    hasView = hasSnapshot = caughtUp = hasLatecomers = lacksADisk = false;
    failure = reason;
  }

  void onStore(long nowMs, StoreEvent event) {
    switch (event) {
      case StoreEvent.SnapshotBegin _ -> {
        board.clear();
        failure = "";
      }
      case StoreEvent.Changed(Value value) -> take(nowMs, value, board::take);
      case StoreEvent.Conflict conflict -> take(nowMs, conflict.loser(), board::takeLoser);
      case StoreEvent.Live live -> take(nowMs, live.value(), board::take);
      case StoreEvent.Dropped dropped -> board.drop(dropped.key());
      case StoreEvent.SnapshotEnd _ -> hasSnapshot = true;
      case StoreEvent.CaughtUp _ -> {
        caughtUp = true;
        lacksADisk = false;
        failure = "";
      }
      case StoreEvent.Failed failed -> {
        hasSnapshot = true;
        lacksADisk = failed.reason().equals(Replica.AWAITS_OTHERS_DISK);
        failure = lacksADisk ? "" : failed.reason();
      }
    }
  }

  private void take(long nowMs, Value value, Consumer<Board.Post> taker) {
    newsMs = nowMs;
    String text = value.cleared() ? "" : new String(value.payload().bytes(), UTF_8);
    taker.accept(
        new Board.Post(
            value.key(), value.author(), value.stamp().text(), text, nowMs - ageMs(value)));
    board
        .reportOf(value.author())
        .flatMap(post -> Report.parse(post.text()))
        .ifPresent(report -> reportedAs.put(value.author(), report.incarnation()));
  }

  /**
   * Nodes count the time for which they have held it, whatever their clocks say. That leaves out
   * the time for which a holder was switched off, so after a reboot its stamp is asked too.
   */
  private static long ageMs(Value value) {
    long heldMs = value.expiresIn().map(left -> Report.LIFETIME.minus(left).toMillis()).orElse(0L);
    long stampedMs = System.currentTimeMillis() - Stamp.parse(value.stamp().text()).timeUs() / 1000;
    boolean isCounted = value.freshFor().filter(Duration::isPositive).isPresent();
    return Math.max(0, isCounted ? heldMs : Math.max(heldMs, stampedMs));
  }

  /** Whether all that this node's own disk holds has been read. */
  boolean isRead() {
    return hasSnapshot;
  }

  /**
   * Whether it has met the site, has what those whom it met hold, and has a report of each. One
   * that has just started is in the view a moment before it reports.
   */
  boolean isSettled(long nowMs) {
    return hasMet()
        && !isFetching(nowMs)
        && (lacksADisk
            || members.keySet().stream().filter(listed::contains).allMatch(this::hasReported));
  }

  private boolean hasReported(String device) {
    return members.get(device) instanceof String run && run.equals(reportedAs.get(device));
  }

  /** Whether it is there, and is not perhaps the one whose disk keeps its word from this node. */
  boolean isInTouchWith(String device) {
    return lacksADisk ? hasReported(device) : members.containsKey(device);
  }

  private boolean hasMet() {
    return listed.isEmpty() || listed.stream().anyMatch(members::containsKey);
  }

  /**
   * The devices of one site may each have their own way here, so one that answers speaks for no
   * other.
   */
  boolean hasMetAllBut(Predicate<String> isExcused) {
    return listed.stream().allMatch(it -> members.containsKey(it) || isExcused.test(it));
  }

  /** When it last found a further device, or else before any time. */
  long metMs() {
    return metMs;
  }

  boolean isFetching(long nowMs) {
    boolean isQuiet = nowMs - newsMs >= QUIET_MS;
    return failure.isEmpty() && (lacksADisk ? !isQuiet : !caughtUp || (hasLatecomers && !isQuiet));
  }

  /** Whether a device is there, and is exchanging with this node. */
  boolean isReceiving(long nowMs) {
    return members.size() > 1 && isFetching(nowMs);
  }

  Optional<String> incarnationOf(String device) {
    return Optional.ofNullable(members.get(device));
  }

  Optional<Long> lastSeenMs(String device) {
    return Optional.ofNullable(lastSeenMs.get(device));
  }

  /** Why this node's copy may be stale, or else nothing. */
  String failure() {
    return failure.isEmpty() && !board.overflowed().isEmpty()
        ? "%s has more from %s than can be read".formatted(group, Words.list(board.overflowed()))
        : failure;
  }

  void fail(String reason) {
    failure = reason;
    hasSnapshot = true;
  }
}
