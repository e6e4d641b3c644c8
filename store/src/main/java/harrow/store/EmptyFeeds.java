package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Recipients;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Forgets feeds whose messages are gone, but none that a device or a reader needs for its gap
 * (H12).
 */
final class EmptyFeeds {
  private static final long LOOK_GAP_US = 3600 * SECOND;

  private final Posts posts;
  private final Reach reach;
  private final Records records;
  private long lookUs;

  /** The one that was set at the last look. It serves if the view has yet to give all. */
  private @Nullable Barrier earlier;

  private long earlierUs;

  EmptyFeeds(Posts posts, Reach reach) {
    this.posts = posts;
    this.reach = reach;
    records = posts.records;
  }

  /** Does what is due, and returns when more will be. */
  long advance() {
    long nowUs = records.nowUs();
    if (nowUs >= lookUs) {
      lookUs = nowUs + LOOK_GAP_US;
      posts.keys.forgetOldest();
      prolong(nowUs);
      forget(nowUs);
    }
    return lookUs;
  }

  /** A feed stays on offer until each recipient has been in step with this node since its loss. */
  private void prolong(long nowUs) {
    List<Feed> empty =
        posts.feeds.ofMessages().stream()
            .filter(feed -> feed.count == 0 && posts.feeds.lastGone(feed) > 0)
            .toList();
    if (empty.isEmpty() || !posts.hasRoom()) {
      return;
    }
    Map<String, Long> seenUs = noteWhoIsHere(nowUs);
    Entitlement entitlement = posts.feeds.entitlement;
    for (Feed feed : empty) {
      if (feed.idleUs(nowUs) <= Feed.OFFERED_US / 2) {
        continue;
      }
      if (feed.gaps.goneSeq != posts.feeds.lastGone(feed)) {
        feed.gaps.goneSeq = posts.feeds.lastGone(feed);
        feed.gaps.goneUs = feed.activeUs;
      }
      if (entitlement.recipientsOf(feed, feed.gaps.goneSeq) instanceof Recipients list
          && list.names().stream()
              .filter(name -> seenUs.getOrDefault(name, Long.MIN_VALUE) <= feed.gaps.goneUs)
              .anyMatch(name -> entitlement.isOwed(list, name))) {
        feed.activeUs = nowUs;
        posts.feeds.touch(feed);
      }
    }
  }

  /** Returns when each device was last found in step with this node. */
  private Map<String, Long> noteWhoIsHere(long nowUs) {
    long epochUs = posts.rows.epochUs();
    Map<String, Long> seenUs = new TreeMap<>();
    if (records.shelf.note(NoteKinds.LAST_SEEN, 0) instanceof byte[] note) {
      for (Reader in = new Reader(note); in.remaining() > 0; ) {
        seenUs.put(in.text(), in.id() - epochUs);
      }
    }
    Barrier now = reach.barrier();
    Barrier passed =
        now.hasPassed() ? now : earlier != null && earlier.hasPassed() ? earlier : null;
    long passedUs = now.equals(passed) ? nowUs : earlierUs;
    earlier = now;
    earlierUs = nowUs;
    if (passed != null && !passed.givers().isEmpty()) {
      passed.givers().forEach(name -> seenUs.put(name, passedUs));
      Writer out = new Writer(32 * seenUs.size());
      seenUs.forEach((name, atUs) -> out.text(name).id(atUs + epochUs));
      records.shelf.putNote(NoteKinds.LAST_SEEN, 0, out.toBytes());
    }
    seenUs.put(records.self().name(), Long.MAX_VALUE);
    return seenUs;
  }

  /**
   * One is remembered for as long again as it was offered, so that no neighbour teaches it afresh.
   * After that only the last is left of those that would give a reader the same gap.
   */
  private void forget(long nowUs) {
    List<Feed> idle =
        posts.feeds.all().stream()
            .filter(feed -> feed.idleUs(nowUs) >= 2 * Feed.OFFERED_US)
            .sorted(Comparator.comparingLong(feed -> -feed.lastGapArrival()))
            .toList();
    ConsumerNotes consumers = new ConsumerNotes(posts);
    Set<List<Object>> covered = new HashSet<>();
    for (Feed feed : idle) {
      String author = feed.author.name();
      boolean isNeeded = false;
      for (GapReason reason : feed.gaps.raised.keySet()) {
        isNeeded |= covered.add(List.of(author, reason));
      }
      if (feed.lostArrival > 0) {
        isNeeded |= covered.add(List.of(author, GapReason.EXPIRED));
        for (long consumer : consumers.thatMissed(feed)) {
          isNeeded |= covered.add(List.of(author, consumer));
        }
      }
      if (!isNeeded) {
        posts.feeds.remove(feed);
      }
    }
  }
}
