package harrow.node.fleet;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.node.clients.Notice;
import harrow.node.clients.Outlet;
import harrow.node.clients.Request;
import harrow.node.clients.Session;
import harrow.node.clients.StoreNotice;
import harrow.node.clients.StoreRequest;
import harrow.node.clients.Switchboard;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.store.Draft;
import harrow.store.Replica;
import harrow.store.StandIn;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The node's own client in one fleet group. It is only passing, so a device that is switched off is
 * missed by nobody, and no uplink pays for a search.
 */
final class Visit implements Outlet {
  /** A join or a put that was refused is tried again after this. */
  private static final long RETRY_US = 5 * SECOND;

  final Board board;

  private final Switchboard switchboard;
  private final Session session;
  private final String me;
  private final String group;
  private final Predicate<String> keys;
  private final Runnable wake;
  private final Queue<Notice> unread = new ArrayDeque<>();

  /** The text of each key that is on its way to the disk, by the put's {@code ref}. */
  private final Map<String, Map.Entry<String, String>> unstored = new HashMap<>();

  private Event.@Nullable View view;
  private boolean joined;
  private boolean informed;
  private boolean mayBeStale;
  private long puts;
  private long retryUs = Long.MIN_VALUE;
  private long newsUs;

  /** It keeps the values of those keys, and calls {@code wake} when {@link #advance} has work. */
  Visit(Switchboard switchboard, String me, String group, Predicate<String> keys, Runnable wake) {
    this.switchboard = switchboard;
    this.me = me;
    this.group = group;
    this.keys = keys;
    this.wake = wake;
    board = new Board(me);
    session = switchboard.connect(this);
  }

  @Override
  public void tell(Notice notice) {
    // The answer to a resignation must not wake the agent, which would ask again.
    boolean isIdle =
        notice instanceof Notice.Message
            || notice instanceof Notice.Resigned
            || (notice instanceof Notice.Rejected refusal && !group.equals(refusal.group()));
    if (!isIdle) {
      unread.add(notice);
      wake.run();
    }
  }

  @Override
  public long backlogBytes() {
    return 0;
  }

  /** Reads what it has been told, and returns when it must be called again. */
  long advance(long nowUs) {
    while (unread.poll() instanceof Notice notice) {
      read(nowUs, notice);
    }
    if (!joined && nowUs >= retryUs) {
      joined = true;
      newsUs = nowUs;
      ask(nowUs, new Request.Join(group, Optional.empty(), true));
      ask(nowUs, new Request.ForStore(new StoreRequest.Watch(group)));
    }
    return retryUs > nowUs ? retryUs : NEVER;
  }

  private void read(long nowUs, Notice notice) {
    switch (notice) {
      case Notice.View(Event.View next, long _) -> {
        view = next;
        newsUs = nowUs;
      }
      case Notice.FromStore(String _, StoreNotice told) -> read(nowUs, told);
      case Notice.Outcome outcome when unstored.remove(outcome.ref()) != null ->
          retryUs = nowUs + RETRY_US;
      case Notice.Left _ -> end(nowUs);
      case Notice.Rejected refusal when group.equals(refusal.group()) -> end(nowUs);
      default -> {}
    }
  }

  private void read(long nowUs, StoreNotice notice) {
    switch (notice) {
      case StoreNotice.Value(Replica.Value value) -> take(nowUs, value, board::take);
      case StoreNotice.Conflict conflict -> take(nowUs, conflict.value(), board::takeLoser);
      case StoreNotice.Stored stored
          when unstored.remove(stored.ref()) instanceof Map.Entry<String, String> put ->
          board.take(new Board.Post(put.getKey(), me, stored.stamp().text(), put.getValue(), 0));
      case StoreNotice.Mark.SNAPSHOT_BEGIN -> board.clear();
      case StoreNotice.Mark.CAUGHT_UP -> {
        informed = joined;
        mayBeStale = false;
      }
      case StoreNotice.WatchFailed failed -> {
        informed = joined;
        mayBeStale = !failed.reason().equals(Replica.AWAITS_OTHERS_DISK);
      }
      default -> {}
    }
  }

  private void take(long nowUs, Replica.Value value, Consumer<Board.Post> taker) {
    newsUs = nowUs;
    Draft draft = value.record().draft();
    // What stands in for a revoked device's value has a stamp that its author never gave it.
    if (value.dropped() || StandIn.of(value.record().content()) != null) {
      board.drop(draft.key());
    } else if (keys.test(draft.key())) {
      String text = draft.clear() ? "" : new String(draft.payload().bytes(), UTF_8);
      taker.accept(
          new Board.Post(draft.key(), value.author(), value.record().stamp().text(), text, 0));
    }
  }

  private void end(long nowUs) {
    view = null;
    joined = false;
    informed = false;
    retryUs = nowUs + RETRY_US;
  }

  /** Whether the board has all that the first view's members held, or all that it can get. */
  boolean isInformed() {
    return informed && view != null;
  }

  /**
   * Whether this node's own store has failed, so that the board may hold what a revocation has
   * voided.
   */
  boolean mayBeStale() {
    return mayBeStale;
  }

  /** When it joined, or last had a view or a value. */
  long newsUs() {
    return newsUs;
  }

  boolean hasCompany() {
    return view != null && view.members().size() > 1;
  }

  /** Whether another of the node's clients is in the group. */
  boolean isShared() {
    return switchboard.isWantedBesides(session, group);
  }

  /** It is empty until there is a view. */
  String incarnation() {
    return view == null ? "" : view.me().substring(me.length() + 1);
  }

  /** Returns false if it cannot take one for that key just now. The board shows if it is stored. */
  boolean put(long nowUs, String key, String text, long lifetimeS) {
    if (!isInformed() || nowUs < retryUs || isPutting(key)) {
      return false;
    }
    String ref = Long.toString(++puts);
    unstored.put(ref, Map.entry(key, text));
    Payload payload = new Payload(text.getBytes(UTF_8), true);
    Draft draft = new Draft(key, payload, false, lifetimeS);
    Request.Send live = new Request.Send(group, ref, payload);
    ask(nowUs, new Request.ForStore(new StoreRequest.Put(live, draft, "", null)));
    return true;
  }

  boolean isPutting(String key) {
    return unstored.values().stream().anyMatch(put -> put.getKey().equals(key));
  }

  void ask(long nowUs, Request request) {
    switchboard.handle(nowUs, session, request);
  }

  /** Ends the node's membership, so that the next has another incarnation. */
  void renew(long nowUs, String reason) {
    switchboard.vacate(nowUs, group, reason);
    informed = false;
  }

  void close(long nowUs) {
    switchboard.disconnect(nowUs, session);
  }
}
