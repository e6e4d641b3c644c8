package harrow.node.clients;

import harrow.node.clients.StoreNotice.Mark;
import harrow.protocol.api.Event;
import harrow.store.Replica;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One client's watch of one group's values. */
final class Watch extends PageFeed<Replica.Page> {
  private final Session session;
  private long cursor;
  private long barrier;

  /** The view in which its wait began. The store may hear of the watch only in a later one. */
  private Event.@Nullable View began;

  /** Whether the page that is being read can show that the client has caught up. */
  private boolean isOfPresentWait;

  private boolean inSnapshot = true;
  private boolean caughtUp;
  private @Nullable String failure;
  private boolean ended;

  Watch(StoreDesk desk, String group, Session session) {
    super(desk, group);
    this.session = session;
    session.setAwaited(this, true);
    tell(Mark.SNAPSHOT_BEGIN);
    onView();
  }

  void onView() {
    if (began == null && !desk.switchboard.awaitsMembership(session, group)) {
      began = desk.openView(group);
    }
  }

  void catchUpAgain() {
    barrier = 0;
    began = null;
    onView();
    isOfPresentWait = false;
    caughtUp = false;
    failure = null;
    session.setAwaited(this, true);
    onChanged();
  }

  void end() {
    ended = true;
    session.setAwaited(this, false);
  }

  @Override
  List<Session> clients() {
    return List.of(session);
  }

  @Override
  Function<Replica, Replica.Page> nextPage(long maxBytes) {
    long after = cursor;
    // That an earlier membership had caught up says nothing of the one that this client will have.
    isOfPresentWait = !desk.switchboard.awaitsMembership(session, group);
    long awaited = barrier;
    onView();
    Predicate<String> isAwaited =
        began instanceof Event.View view
            ? device -> view.members().stream().map(GroupKept::nameOf).anyMatch(device::equals)
            : _ -> true;
    return replica -> replica.read(after, maxBytes, awaited, isAwaited);
  }

  @Override
  long weigh(Replica.Page page) {
    return Weights.of(page);
  }

  @Override
  boolean onPage(Replica.Page page) {
    for (Replica.Value value : page.values()) {
      tell(new StoreNotice.Value(value));
      value
          .conflicts()
          .forEach(loser -> tell(new StoreNotice.Conflict(loser, value.record().stamp())));
    }
    cursor = page.cursor();
    barrier = isOfPresentWait ? page.barrier() : 0;
    if (!page.last()) {
      return true;
    }
    if (inSnapshot) {
      inSnapshot = false;
      tell(Mark.SNAPSHOT_END);
    }
    if (page.failure() instanceof String reason) {
      if (reason.equals(Replica.AWAITS_OTHERS_DISK) && !reason.equals(failure)) {
        // Its own disk has recovered, and must not go on being blamed.
        failure = null;
      }
      onFailure(reason);
    } else if (isOfPresentWait && page.caughtUp() && !caughtUp) {
      caughtUp = true;
      failure = null;
      session.setAwaited(this, false);
      tell(Mark.CAUGHT_UP);
    }
    return false;
  }

  @Override
  void onFailure(String reason) {
    if (failure == null) {
      failure = reason;
      tell(new StoreNotice.WatchFailed(reason));
    }
    session.setAwaited(this, false);
    caughtUp = false;
  }

  private void tell(StoreNotice notice) {
    if (!ended && desk.switchboard.holds(session, group)) {
      session.tell(new Notice.FromStore(group, notice));
    }
  }
}
