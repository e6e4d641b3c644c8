package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.store.Replica;
import java.util.List;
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
    long pageBytes = MAX_PAGE_BYTES;
    for (Session client : clients()) {
      // A page and the backlog together stay below what counts as falling behind.
      long roomBytes = client.allowanceBytes() / Pace.BEHIND_AT / 4;
      if (nowUs < retryUs || client.backlogBytes() > roomBytes) {
        return Math.max(retryUs, nowUs + LOOK_US);
      }
      pageBytes = Math.clamp(roomBytes, 1, pageBytes);
    }
    behind = false;
    reading = true;
    Function<Replica, T> read = nextPage(pageBytes);
    desk.store.read(
        replicas -> read.apply(replicas.of(group)),
        answer -> {
          reading = false;
          desk.wake();
          answer.match(
              page -> behind |= onPage(page),
              reason -> {
                behind = true;
                retryUs = desk.nowUs() + RETRY_US;
                onFailure(reason);
              });
        });
    return NEVER;
  }
}
