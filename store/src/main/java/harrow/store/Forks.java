package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Post;
import harrow.store.kept.Spans;
import java.util.Map;
import java.util.TreeMap;

/**
 * Marks each kept message that may be older than one of its author's that was told before it (H13).
 *
 * <p>Two messages have an order only if the disk that sent one knew of the other. An emptied or
 * restored disk forks its author's history, and clocks cannot say which branch is the later.
 */
final class Forks {
  private final Records records;
  private final Feeds feeds;
  private final Overtaken overtaken;

  /** When each author's last fork was found, until a message has come that is younger than that. */
  private final Map<String, Long> foundUs = new TreeMap<>();

  Forks(Records records, Feeds feeds, Overtaken overtaken) {
    this.records = records;
    this.feeds = feeds;
    this.overtaken = overtaken;
    if (records.shelf.note(NoteKinds.FORKS, 0) instanceof byte[] note) {
      for (Reader in = new Reader(note); in.remaining() > 0; ) {
        foundUs.put(in.text(), in.id() - records.shelf.posts().epochUs());
      }
    }
  }

  /**
   * That message is about to be told. One that came live is from the disk that is running now, and
   * so is later than all that any other has sent.
   *
   * @param toldUs the latest time among its author's messages that have been told
   */
  void onTurn(Feed feed, Post post, boolean late, long freshUntilUs, long toldUs) {
    String author = feed.author.name();
    if (late && post.timeUs() < toldUs) {
      // It was overtaken. The gap that said so ends now, and a later reader will not be told it.
      mark(feed, post);
    }
    if (late && isFork(feed, post, toldUs)) {
      foundUs.put(author, records.nowUs());
      save();
      mark(feed, post);
    } else if (foundUs.get(author) instanceof Long sinceUs) {
      if (late && freshUntilUs - post.body().keepS() * SECOND <= sinceUs) {
        mark(feed, post);
      } else {
        foundUs.remove(author);
        save();
      }
    }
  }

  /** Whether it passes over one that has been told, or those that have been told pass over it. */
  private boolean isFork(Feed feed, Post post, long toldUs) {
    String author = feed.author.name();
    long knownUs = post.lastKnownUs();
    long timeUs = post.timeUs();
    if (knownUs >= toldUs || feed.releasedUs >= timeUs) {
      return false;
    }
    return !overtaken.contains(author, timeUs)
        || feeds.of(author).stream()
            .anyMatch(other -> other.releasedUs > knownUs && other.releasedUs < timeUs);
  }

  /** Overflow marks the lowest ones too. */
  private static void mark(Feed feed, Post post) {
    feed.unordered.add(post.seq());
    if (feed.unordered.ranges() > Spans.MAX_SPANS) {
      feed.unordered.add(1, feed.unordered.highest(Spans.MAX_SPANS / 2).nextPresent(0));
    }
  }

  private void save() {
    long epochUs = records.shelf.posts().epochUs();
    Writer out = new Writer(64);
    foundUs.forEach((author, atUs) -> out.text(author).id(atUs + epochUs));
    records.shelf.putNote(NoteKinds.FORKS, 0, out.toBytes());
  }
}
