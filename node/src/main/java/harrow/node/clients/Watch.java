package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.node.clients.StoreNotice.Mark;
import harrow.protocol.store.Replica;

/**
 * One client's watch of one group. It is a cursor into the store, which is read only as fast as the
 * client takes it, so neither a large snapshot nor a slow watcher needs a queue.
 */
final class Watch {
  private static final long MAX_PAGE_BYTES = 256 << 10;

  /**
   * A client's socket can empty without waking the node, so one that is full is looked at this
   * often.
   */
  private static final long LOOK_US = 20 * MS;

  private static final long RETRY_US = 2 * SECOND;

  private final StoreDesk desk;
  private final String group;
  private final Session session;
  private long cursor;
  private long retryUs;
  private boolean behind = true;
  private boolean reading;
  private boolean inSnapshot = true;
  private boolean caughtUp;
  private boolean failed;
  private boolean ended;

  Watch(StoreDesk desk, String group, Session session) {
    this.desk = desk;
    this.group = group;
    this.session = session;
    tell(Mark.SNAPSHOT_BEGIN);
  }

  void onChanged() {
    behind = true;
  }

  void end() {
    ended = true;
  }

  /** Reads on if the client has room, and returns when to look again. */
  long advance(long nowUs) {
    if (!behind || reading) {
      return NEVER;
    }
    // A page and the backlog together stay below what counts as falling behind.
    long roomBytes = session.allowanceBytes() / Pace.BEHIND_AT / 4;
    if (nowUs < retryUs || session.backlogBytes() > roomBytes) {
      return Math.max(retryUs, nowUs + LOOK_US);
    }
    behind = false;
    reading = true;
    long after = cursor;
    // That an earlier membership had caught up says nothing of the one that this client will have.
    boolean isOwnMembership = !desk.awaitsMembership(session, group);
    long pageBytes = Math.clamp(roomBytes, 1, MAX_PAGE_BYTES);
    desk.store.read(
        replicas -> replicas.of(group).read(after, pageBytes),
        answer -> {
          reading = false;
          desk.wake();
          answer.match(
              page -> onPage(page, isOwnMembership),
              reason -> {
                behind = true;
                retryUs = desk.nowUs() + RETRY_US;
                onFailure(reason);
              });
        });
    return NEVER;
  }

  private void onPage(Replica.Page page, boolean isOwnMembership) {
    page.values().forEach(value -> tell(new StoreNotice.Value(value)));
    cursor = page.cursor();
    if (!page.last()) {
      behind = true;
      return;
    }
    if (inSnapshot) {
      inSnapshot = false;
      tell(Mark.SNAPSHOT_END);
    }
    if (page.failure() instanceof String reason) {
      onFailure(reason);
    } else if (isOwnMembership && page.caughtUp() && !caughtUp) {
      caughtUp = true;
      failed = false;
      tell(Mark.CAUGHT_UP);
    }
  }

  void onFailure(String reason) {
    if (!failed) {
      tell(new StoreNotice.WatchFailed(reason));
    }
    failed = true;
    caughtUp = false;
  }

  private void tell(StoreNotice notice) {
    if (!ended && desk.holds(session, group)) {
      session.tell(new Notice.FromStore(group, notice));
    }
  }
}
