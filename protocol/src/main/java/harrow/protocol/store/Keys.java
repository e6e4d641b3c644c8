package harrow.protocol.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Payload;
import harrow.protocol.kept.FeedHeader;
import harrow.protocol.kept.Post;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of an author's kept messages with one key stands (H1).
 *
 * <p>A replacement may expire before what it has replaced. Its author then also signs a tombstone,
 * which lasts for as long as that. It has the form of a claim without a claimant, so that every
 * build carries it and none shows it.
 */
final class Keys {
  /** Each hour, those beyond this are forgotten, the oldest first. */
  private static final int MAX_EXPIRED = 16 << 10;

  private final Records records;
  private boolean hasNews;

  Keys(Records records) {
    this.records = records;
  }

  static String of(Feed feed, Post post) {
    return feed.header.kind() == FeedHeader.Kind.KEYED ? post.body().key() : "";
  }

  /** A device that has taken over a name beats its predecessor, whatever times that one signs. */
  static boolean beats(Credential author, Post post, HeldPost other) {
    int succession = succession(author, other.feed().author);
    return succession == 0 ? post.timeUs() > other.post().timeUs() : succession > 0;
  }

  /**
   * Credentials with the same key are one device's, which a restore can take back to the earlier.
   */
  static int succession(Credential one, Credential other) {
    return one.hasKeysOf(other) ? 0 : Integer.compare(one.block(), other.block());
  }

  static boolean isTombstone(Content content) {
    return content.kind() == RecordKind.CLAIM && content.claimant().isEmpty();
  }

  /** Whether a tombstone shows that it has been replaced. */
  boolean isBuried(Feed feed, Post post) {
    return !of(feed, post).isEmpty()
        && namesOf(feed.author, post)
            .anyMatch(name ->
                tombstone(feed.author, name) instanceof Held tombstone
                    && (succession(tombstone.author(), feed.author) > 0
                        || tombstone.record().stamp().timeUs() > post.timeUs()));
  }

  /** Notes this node's own message, which may have replaced one that its disk has lost. */
  void onExpired(Feed feed, Post post) {
    putExpired(idOf(feed.author, 0, post), feed.key(), post.timeUs());
  }

  private void putExpired(long id, long feed, long timeUs) {
    records.shelf.putNote(NoteKinds.EXPIRED_KEY, id, new Writer(16).id(timeUs).id(feed).toBytes());
  }

  /** See {@link Provisional}. */
  void onMoved(List<Feed> feeds, long leapUs) {
    for (long id : records.shelf.notes(NoteKinds.EXPIRED_KEY)) {
      if (records.shelf.note(NoteKinds.EXPIRED_KEY, id) instanceof byte[] note) {
        Reader in = new Reader(note);
        long timeUs = in.id();
        long feed = in.id();
        if (feeds.stream().anyMatch(each -> each.key() == feed)) {
          putExpired(id, feed, timeUs + leapUs);
        }
      }
    }
  }

  void forgetOldest() {
    records.shelf.notes(NoteKinds.EXPIRED_KEY).reversed().stream()
        .skip(MAX_EXPIRED)
        .forEach(id -> records.shelf.removeNote(NoteKinds.EXPIRED_KEY, id));
  }

  /**
   * This node has fetched a message of its own, which lasts until then. Returns whether it has
   * signed a tombstone.
   *
   * @param isOfThisRun tells the feeds that are later than it, whatever their times say
   */
  boolean buryIfReplaced(Credential self, Post lost, long untilUs, LongPredicate isOfThisRun) {
    LongBinaryOperator rank =
        (timeUs, feed) -> isOfThisRun.test(feed) ? Math.max(timeUs, lost.timeUs() + 1) : timeUs;
    long laterUs = 0;
    if (records.shelf.note(NoteKinds.EXPIRED_KEY, idOf(self, 0, lost)) instanceof byte[] note) {
      Reader in = new Reader(note);
      laterUs = rank.applyAsLong(in.id(), in.id());
    }
    if (records.shelf.posts().withKey(self.name(), lost.body().key())
            instanceof PostStorage.Row held
        && held.dueUs() < untilUs) {
      laterUs = Math.max(laterUs, rank.applyAsLong(held.timeUs(), held.feed()));
    }
    if (laterUs > lost.timeUs()) {
      bury(self, lost, laterUs, untilUs);
    }
    return laterUs > lost.timeUs();
  }

  /**
   * This node's message of that time has replaced one with that one's key, which some device may
   * hold until then.
   */
  void bury(Credential self, Post post, long timeUs, long untilUs) {
    namesOf(self, post).forEach(name -> bury(self, name, timeUs, untilUs));
  }

  private void bury(Credential self, String name, long timeUs, long untilUs) {
    Held last = tombstone(self, name);
    long endUs = Math.max(untilUs, last == null ? 0 : last.dueUs());
    Draft draft =
        new Draft(
            name,
            new Payload(new byte[0], false),
            false,
            Math.max(0, Math.ceilDiv(endUs - records.nowUs(), SECOND)));
    hasNews |= records.merge(records.sign(new Content(RecordKind.CLAIM, timeUs, draft, "", 0)));
  }

  /** Whether there is a new tombstone to offer. It says so only once. */
  boolean takeNews() {
    boolean any = hasNews;
    hasNews = false;
    return any;
  }

  private @Nullable Held tombstone(Credential author, String name) {
    return records.peek(RecordKind.CLAIM, name) instanceof Held held
            && held.author().name().equals(author.name())
            && succession(held.author(), author) >= 0
            && isTombstone(held.record().content())
        ? held
        : null;
  }

  /**
   * Hashes, since claims also go to members that are no recipients. The first serves all of a
   * name's credentials, and older builds know only the last.
   */
  private Stream<String> namesOf(Credential author, Post post) {
    return Stream.of(0, author.block())
        .distinct()
        .map(block -> "kept " + HexFormat.of().toHexDigits(idOf(author, block, post)));
  }

  private long idOf(Credential author, int block, Post post) {
    return records
        .slotOf(RecordKind.CLAIM, author.name() + "/" + block + "/" + post.body().key())
        .rest();
  }
}
