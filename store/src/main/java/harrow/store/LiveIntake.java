package harrow.store;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.wire.MalformedException;
import harrow.store.kept.Digest;
import harrow.store.kept.LivePost;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import harrow.store.kept.Recipients;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stores the kept messages that come in a view, and knows which of this node's own may yet (H3).
 */
public final class LiveIntake {
  final RecentlyLive recent = new RecentlyLive();
  private final Kept kept;
  private final Records records;
  private final Exchange exchange;

  /**
   * This node's saved messages that may yet go out live. A failed transaction changes nothing in
   * that.
   */
  private final Set<MessageId> inFlight = new HashSet<>();

  /** Whether the open transaction has taken a live message. */
  private boolean hasUncommitted;

  /** Whether one of this node's own messages has ceased to be in flight in the open transaction. */
  private boolean ownCameBack;

  LiveIntake(Kept kept, Records records, Exchange exchange) {
    this.kept = kept;
    this.records = records;
    this.exchange = exchange;
  }

  /**
   * Has a message that was stored just now expire as if it had been so old when this job was
   * queued.
   */
  public void backdate(MessageId id, long ageUs) {
    long sinceUs = records.nowUs() - records.waitedUs() - ageUs;
    if (sinceUs < records.nowUs() - SECOND && kept.posts().feeds.find(id) instanceof Feed feed) {
      kept.posts().backdate(feed, id.seq(), sinceUs);
    }
  }

  /**
   * Takes a message that was delivered in its view, and whose signature the caller has checked.
   *
   * @param oldestUs the most that its age can have been when this job was queued
   * @return whether it was new here
   */
  public boolean onLive(Credential author, LivePost live, RecentlyLive.Place place, long oldestUs) {
    hasUncommitted = true;
    recent.reach(place);
    inFlight.remove(live.id(author.name()));
    Post post = live.post();
    Feed feed = feedOf(author, live);
    if (feed != null) {
      recent.add(place, feed.id, post.seq());
    }
    if (feed != null && feed.had.contains(post.seq())) {
      ownCameBack |= feed.land(post.seq());
      kept.posts().order.stir(feed);
      return false;
    }
    long freshUntilUs =
        Freshness.until(
            records.nowUs() - records.waitedUs(), post.body().keepS() * SECOND - oldestUs);
    if (feed == null
        || (kept.posts().mayHold(feed)
            && !kept.posts().merge(feed, post, NEVER, freshUntilUs, false))) {
      onMissed(place);
    }
    return true;
  }

  private @Nullable Feed feedOf(Credential author, LivePost live) {
    Feeds feeds = kept.posts().feeds;
    Feed feed = new Feed(records.group, live.header(), author);
    if (feeds.find(feed.id) instanceof Feed known) {
      return known;
    }
    Digest id = feed.header.recipients();
    try {
      Recipients list =
          feeds.entitlement.find(id) instanceof Recipients held
              ? held
              : live.recipients().length > 0
                  ? Recipients.parse(live.recipients())
                  : Recipients.of(kept.belonging(), author);
      feed.activeUs = records.nowUs();
      return list.id().equals(id)
              && feed.header.isSignedBy(author, records.group)
              && feeds.add(feed, list, Posts.SLACK)
          ? feed
          : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  /** Some live messages were not stored. */
  public void onMissed(RecentlyLive.Place last) {
    recent.onMissed(last);
    kept.reach.onMissed();
  }

  /** This node's own live message has had its outcome, which shows nothing of others' disks. */
  public void onOutcome(MessageId id) {
    inFlight.remove(id);
    if (kept.posts().feeds.find(id) instanceof Feed feed) {
      if (feed.land(id.seq())) {
        // Neighbours may have asked for it already, and been refused.
        exchange.partners().forEach(Partner::offerAgain);
        kept.outsiders.onChanged();
        ownCameBack = true;
        kept.posts().order.stir(feed);
      }

      kept.receipts().onSent(feed);
    }
  }

  boolean hasLostInFlight() {
    return inFlight.stream()
        .anyMatch(id ->
            !(kept.posts().feeds.find(id) instanceof Feed feed && feed.had.contains(id.seq())));
  }

  void onLoaded(Feeds feeds) {
    for (MessageId id : inFlight) {
      if (feeds.find(id) instanceof Feed feed) {
        feed.inFlight.add(id.seq());
      }
    }
  }

  void beforeCommit() {
    if (ownCameBack) {
      // Left to the next transaction, their arrivals would cost a sync of their own.
      ownCameBack = false;
      kept.posts().order.releaseNow(records.self().name());
    }
  }

  void onCommit(List<MessageId> sent) {
    inFlight.addAll(sent);
    hasUncommitted = false;
  }

  void onRollback() {
    ownCameBack = false;
    if (hasUncommitted) {
      hasUncommitted = false;
      onMissed(recent.last());
    }
  }
}
