package harrow.protocol.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Identity;
import harrow.protocol.kept.Digest;
import harrow.protocol.kept.Post;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * This node's messages that it signed before it had met anybody, and that have not left its disk
 * (H6). An old or empty disk with a slow clock dates them before those that it has lost. So if its
 * clock leaps, they move with it, and are signed again under the same ids.
 */
final class Provisional {
  /** No restart is quicker, so a smaller error cannot put a message before the last run's. */
  private static final long LEAP_US = SECOND / 2;

  private final Supplier<Identity> me;
  private final Posts posts;
  private final List<Feed> unsaved = new ArrayList<>();
  private long leadUs;

  Provisional(Supplier<Identity> me, Posts posts) {
    this.me = me;
    this.posts = posts;
    leadUs = posts.records.postClock().leadUs();
    // They may have been settled in the file that this is a copy of, or by a write that failed.
    GroupStorage shelf = posts.records.shelf;
    boolean isCopy =
        shelf.note(NoteKinds.PROVISIONAL, 0) instanceof byte[] note
            && FileOrigin.read(new Reader(note)).differsFrom(shelf.origin());
    long settledUs = settledTimes().max().orElse(0);
    settleIf(feed -> isCopy || feed.latestUs < settledUs);
  }

  void add(Feed feed) {
    feed.isProvisional = true;
    feed.beganAlone = true;
    saveSettled();
    Writer out = new Writer(16);
    posts.records.shelf.origin().write(out);
    posts.records.shelf.putNote(NoteKinds.PROVISIONAL, 0, out.toBytes());
  }

  private LongStream settledTimes() {
    return posts.feeds.of(me.get().name()).stream()
        .filter(feed -> !feed.isProvisional && !feed.isFile())
        .mapToLong(feed -> feed.latestUs);
  }

  private List<Feed> feeds() {
    return posts.feeds.of(me.get().name()).stream()
        .filter(feed -> feed.isProvisional && feed.author.equals(me.get().credential()))
        .toList();
  }

  boolean exist() {
    return !feeds().isEmpty();
  }

  /** Whether their times are known to be too low. */
  boolean areBehind() {
    return posts.records.postClock().leadUs() - leadUs > LEAP_US && exist();
  }

  /** If so this disk may be a backup, and only the neighbours can say whether they have left it. */
  boolean includeAnEarlierRuns() {
    return feeds().stream().anyMatch(feed -> !feed.isOfThisRun);
  }

  /** A neighbour knows of that feed. */
  void onKnown(Feed known) {
    if (known.isProvisional) {
      settleIf(feed -> !feed.isOfThisRun || known.isOfThisRun);
    }
  }

  /**
   * Moves them as far as the clock has leapt, if they still can be. Returns whether it had leapt.
   */
  boolean catchUp() {
    boolean hasLeapt = areBehind();
    if (hasLeapt && !isKnownToLackSome()) {
      // Nothing shows an earlier run's to be too low, and a backup's may have been replaced since.
      settleIf(feed -> !feed.isOfThisRun);
    }
    if (areBehind()
        && feeds().stream()
            .anyMatch(
                feed -> !feed.inFlight.isEmpty())) { // A live copy may yet go out as it was signed.
      settle();
      return true;
    }
    boolean behind = areBehind();
    long leapUs = posts.records.postClock().leadUs() - leadUs;
    List<Feed> all = feeds();
    if (behind) {
      long settledUs =
          settledTimes()
              .filter(timeUs -> all.stream().allMatch(feed -> timeUs < feed.latestUs))
              .max()
              .orElse(0);
      all.forEach(feed -> move(feed, settledUs, leapUs));
      posts.keys.onMoved(all, leapUs);
    }
    leadUs += behind || all.isEmpty() ? leapUs : 0;
    return hasLeapt;
  }

  /** Whether a neighbour has told of messages of this node that its disk has never had. */
  private boolean isKnownToLackSome() {
    return posts.feeds.of(me.get().name()).stream()
        .anyMatch(feed ->
            !feed.isFile() && !posts.feeds.isVoid(feed) && feed.extent.lastSeq > feed.had.last());
  }

  /** They may leave the disk from now on. */
  void settle() {
    settleIf(_ -> true);
  }

  private void settleIf(Predicate<Feed> which) {
    for (Feed feed : feeds().stream().filter(which).toList()) {
      feed.isProvisional = false;
      unsaved.add(feed);
    }
  }

  /** It is a step of its own, since a full disk must still give them. */
  void saveSettled() {
    unsaved.stream()
        .filter(feed -> feed.equals(posts.feeds.find(feed.key())))
        .forEach(posts.feeds::touch);
    unsaved.clear();
  }

  private void move(Feed feed, long settledUs, long leapUs) {
    Digest link = Digest.NONE;
    for (List<HeldPost> page = pageOf(feed, 1);
        !page.isEmpty();
        page = pageOf(feed, page.getLast().post().seq() + 1)) {
      for (HeldPost held : page) {
        Post was = held.post();
        long previousUs = was.previousUs() + (was.previousUs() > settledUs ? leapUs : 0);
        Post moved = was.at(was.timeUs() + leapUs, previousUs, link).signedBy(me.get(), feed.id);
        posts.rewrite(held, moved);
        link = moved.linkForNext(feed.id);
      }
    }
    feed.latestUs += leapUs;
    feed.isClosed = true;
    posts.order.onMoved(feed, leapUs);
    posts.feeds.touch(feed);
  }

  private List<HeldPost> pageOf(Feed feed, long fromSeq) {
    List<HeldPost> page = new ArrayList<>();
    posts.rows.inFeed(
        feed.key(),
        fromSeq,
        Long.MAX_VALUE,
        row -> page.add(HeldPost.of(feed, row)) && page.size() < Posts.BATCH_ROWS);
    return page;
  }
}
