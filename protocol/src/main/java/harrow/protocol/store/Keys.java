package harrow.protocol.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Payload;
import harrow.protocol.kept.FeedHeader;
import harrow.protocol.kept.Post;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of an author's kept messages with one key stands (H1).
 *
 * <p>A replacement may expire before what it has replaced. Its author then also signs a tombstone,
 * which lasts for as long as that. It has the form of a claim without a claimant, so that every
 * build carries it and none shows it.
 */
final class Keys {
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
    int succession = Integer.compare(author.block(), other.feed().author.block());
    return succession == 0 ? post.timeUs() > other.post().timeUs() : succession > 0;
  }

  static boolean isTombstone(Content content) {
    return content.kind() == RecordKind.CLAIM && content.claimant().isEmpty();
  }

  /** Whether a tombstone shows that it has been replaced. */
  boolean isBuried(Feed feed, Post post) {
    return !of(feed, post).isEmpty()
        && tombstone(feed.author, post) instanceof Held tombstone
        && tombstone.record().stamp().timeUs() > post.timeUs();
  }

  /** This node's own message has replaced one that some device may hold until then. */
  void bury(Credential self, Post replacement, long untilUs) {
    long endUs =
        Math.max(untilUs, tombstone(self, replacement) instanceof Held last ? last.dueUs() : 0);
    Draft draft =
        new Draft(
            nameOf(self, replacement),
            new Payload(new byte[0], false),
            false,
            Math.ceilDiv(endUs - records.nowUs(), SECOND));
    hasNews |=
        records.merge(
            records.sign(new Content(RecordKind.CLAIM, replacement.timeUs(), draft, "", 0)));
  }

  /** Whether there is a new tombstone to offer. It says so only once. */
  boolean takeNews() {
    boolean any = hasNews;
    hasNews = false;
    return any;
  }

  private @Nullable Held tombstone(Credential author, Post post) {
    return records.get(RecordKind.CLAIM, nameOf(author, post)) instanceof Held held
            && held.author().name().equals(author.name())
            && held.author().block() == author.block()
            && isTombstone(held.record().content())
        ? held
        : null;
  }

  /** A hash, since claims also go to members that are no recipients. */
  private String nameOf(Credential author, Post post) {
    String whole = author.name() + "/" + author.block() + "/" + post.body().key();
    return "kept " + HexFormat.of().toHexDigits(records.slotOf(RecordKind.CLAIM, whole).rest());
  }
}
