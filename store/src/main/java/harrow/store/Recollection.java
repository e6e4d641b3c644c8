package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Belonging;
import harrow.store.kept.FeedHeader;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Knows who has given this run all that they hold of this device's messages, and so of its tokens
 * (H14). No start can tell that its disk is not an old one, so each begins with nobody.
 */
final class Recollection {
  /** After this a send goes on in doubt. It leaves a third of the default hold for the disk. */
  private static final long PATIENCE_US = 20 * SECOND;

  private final Records records;
  private final Exchange exchange;
  private final Reach reach;
  private final Supplier<Belonging> belonging;
  private final Set<String> givers = new HashSet<>();

  /** Whether the present view has given all that it can. A member may have been elsewhere since. */
  private boolean hasView;

  /** Whether views follow each other too fast for that, and an earlier one has given all. */
  private boolean isOutpaced;

  private Search search;
  private boolean isUncommitted;
  private long pendingSinceUs = NEVER;

  Recollection(Records records, Exchange exchange, Reach reach, Supplier<Belonging> belonging) {
    this.records = records;
    this.exchange = exchange;
    this.reach = reach;
    this.belonging = belonging;
    search = reach.search();
  }

  void onView() {
    hasView = false;
  }

  void onLeft() {
    hasView = false;
    isOutpaced = false;
    search = reach.search();
  }

  void onCommit() {
    isUncommitted = false;
  }

  void onRollback() {
    if (isUncommitted) {
      forget();
    }
  }

  /** The disk no longer has what was given. */
  void forget() {
    givers.clear();
    hasView = false;
    isOutpaced = false;
  }

  void advance() {
    String self = records.self().name();
    if (!hasView && exchange.hasCompany() && search.isOver() && !reach.hasRefused(self)) {
      hasView = reach.barrier().hasPassed();
      isOutpaced = !hasView;
      isUncommitted = true;
      pendingSinceUs = NEVER;
      givers.add(self);
      givers.addAll(search.barrier().givers());
    }
  }

  boolean isPending() {
    advance();
    if (hasView || isOutpaced || isAlone() || haveAllGiven()) {
      pendingSinceUs = NEVER;
      return false;
    }
    pendingSinceUs = Math.min(pendingSinceUs, records.nowUs());
    return records.nowUs() - pendingSinceUs < PATIENCE_US;
  }

  Recall recall(Posts posts) {
    advance();
    boolean hasLost = hasLost(posts);
    if (!hasLost && haveAllGiven()) {
      return Recall.WHOLE;
    }
    return isAlone() || (!hasLost && hasView && havePresentGiven())
        ? Recall.OF_VIEW
        : Recall.PARTIAL;
  }

  private boolean isAlone() {
    return belonging.get().present().size() <= 1;
  }

  private boolean havePresentGiven() {
    return !givers.isEmpty() && givers.containsAll(belonging.get().present().keySet());
  }

  private boolean haveAllGiven() {
    return havePresentGiven() && givers.containsAll(belonging.get().generations().keySet());
  }

  /** Whether a message that this disk never had has gone, and so may have left a token behind. */
  private boolean hasLost(Posts posts) {
    return posts.feeds.of(records.self().name()).stream()
        .filter(feed -> feed.header.kind() == FeedHeader.Kind.MESSAGES && !posts.feeds.isVoid(feed))
        .filter(feed -> feed.idleUs(records.nowUs()) < Tokens.GRACE_US)
        .anyMatch(
            feed -> feed.had.firstAbsent(1) <= Math.max(feed.extent.lastSeq, feed.expiredSeq));
  }
}
