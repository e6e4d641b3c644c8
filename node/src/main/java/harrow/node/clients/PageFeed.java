package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.store.Replica;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads pages from the store, one at a time and only as fast as its clients take them, so that no
 * backlog needs a queue.
 */
abstract class PageFeed<T> {
  /**
   * A client's socket can empty without waking the node, so one that is full is looked at this
   * often.
   */
  static final long LOOK_US = 20 * MS;

  private static final long MAX_PAGE_BYTES = 256 << 10;
  private static final long RETRY_US = 2 * SECOND;

  final StoreDesk desk;
  final String group;

  /** The feed that was served longest ago is served first. */
  long lastTurn;

  /** Whether its last page was out of date. */
  boolean rereads;

  private long retryUs;
  private boolean behind = true;
  private boolean reading;

  PageFeed(StoreDesk desk, String group) {
    this.desk = desk;
    this.group = group;
  }

  /** While there are none, nothing is read. */
  abstract List<Session> clients();

  /** What the store's thread is to do for the next page. */
  abstract Function<Replica, T> nextPage(long maxBytes);

  /** About how much memory a page takes. It is called on the store's thread. */
  abstract long weigh(T page);

  /** Returns whether more can be read at once. */
  abstract boolean onPage(T page);

  abstract void onFailure(String reason);

  boolean isReading() {
    return reading;
  }

  void onChanged() {
    behind = true;
  }

  /** Reads on if the clients have room, and returns when to look again. */
  long advance(long nowUs) {
    if (!behind || reading || clients().isEmpty()) {
      return NEVER;
    }
    if (nowUs < retryUs
        || clients().stream().anyMatch(each -> each.backlogBytes() > roomOf(each))) {
      return Math.max(retryUs, nowUs + LOOK_US);
    }
    desk.pages.ask(this);
    return NEVER;
  }

  /** A page and a backlog of this size together stay below what counts as falling behind. */
  static long roomOf(Session client) {
    return client.allowanceBytes() / Pace.BEHIND_AT / 4;
  }

  Function<Replica, T> begin() {
    behind = false;
    reading = true;
    long pageBytes = MAX_PAGE_BYTES;
    for (Session client : clients()) {
      pageBytes = Math.clamp(roomOf(client), 1, pageBytes);
    }
    return nextPage(pageBytes);
  }

  /** There is no page if other feeds had taken the room, or if it was out of date. */
  void onRead(Optional<T> page) {
    reading = false;
    if (page.isEmpty() || onPage(page.get())) {
      behind = true;
    }
  }

  void onUnreadable(String reason) {
    reading = false;
    behind = true;
    retryUs = desk.nowUs() + RETRY_US;
    onFailure(reason);
  }
}
