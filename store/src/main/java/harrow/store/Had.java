package harrow.store;

import harrow.store.kept.Cursor;
import harrow.store.kept.Digest;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * The kept messages and gaps that a reader need not be told of (H6). Messages are named by their
 * ids, so they need not be on the disk yet. Its bounds only forget, which repeats a message.
 */
public final class Had {
  /** As many as a group can hold. */
  private static final int MAX_FEEDS = 16 << 10;

  static final int MAX_MARKS = 16 << 10;
  static final int MAX_GAPS = 1024;

  /** A feed, as a message's id names it. */
  record FeedName(String author, long nonce) {
    static FeedName of(MessageId id) {
      return new FeedName(id.author(), id.nonce());
    }

    static FeedName of(Feed feed) {
      return of(feed.idOf(0));
    }

    MessageId idOf(long seq) {
      return new MessageId(author, nonce, seq);
    }
  }

  /** The messages of one feed from the first up to a number. */
  public record Run(MessageId first, long lastSeq) {}

  final SequencedMap<FeedName, Spans> feeds = new LinkedHashMap<>();
  final SequencedSet<Digest> marks = new LinkedHashSet<>();

  /** The cursors of gaps, each of which names what it stands for. */
  final SequencedSet<Cursor> gaps = new LinkedHashSet<>();

  /**
   * Names a live copy whose signature could not be checked. Its id will not do, since another
   * member could send it to silence the true message.
   */
  public static Digest markOf(MessageId id, Post post) {
    return post.linkForNext(new Digest(id.nonce(), id.author().hashCode()));
  }

  public void add(MessageId id) {
    if (id.seq() >= 1 && id.seq() <= Spans.MAX_SEQ) {
      of(FeedName.of(id)).add(id.seq());
    }
  }

  public void remove(MessageId id) {
    if (feeds.get(FeedName.of(id)) instanceof Spans numbers && numbers.contains(id.seq())) {
      numbers.remove(id.seq());
      if (numbers.isEmpty()) {
        feeds.remove(FeedName.of(id));
      }
    }
  }

  public void addMark(Digest mark) {
    marks.add(mark);
    if (marks.size() > MAX_MARKS) {
      marks.removeFirst();
    }
  }

  public void addGap(Cursor cursor) {
    if (cursor.gap() != 0 && gaps.add(cursor) && gaps.size() > MAX_GAPS) {
      gaps.removeFirst();
    }
  }

  public void addAll(Had later) {
    later.feeds.forEach((feed, numbers) -> of(feed).addAll(numbers));
    later.marks.forEach(this::addMark);
    later.gaps.forEach(this::addGap);
  }

  public boolean contains(PostReader.Message message) {
    MessageId id = message.id();
    return (feeds.get(FeedName.of(id)) instanceof Spans numbers && numbers.contains(id.seq()))
        || (!marks.isEmpty() && marks.contains(markOf(id, message.post())));
  }

  /** So many of its runs of messages at most, from the feed that was used last backwards. */
  public List<Run> runs(int most) {
    List<Run> runs = new ArrayList<>();
    for (var each : feeds.reversed().entrySet()) {
      FeedName feed = each.getKey();
      Spans numbers = each.getValue();
      long first = numbers.nextPresent(0);
      while (first <= Spans.MAX_SEQ && runs.size() < most) {
        long beyond = numbers.firstAbsent(first);
        runs.add(new Run(feed.idOf(first), beyond - 1));
        first = numbers.nextPresent(beyond);
      }
    }
    return runs;
  }

  /** The number of its feeds and marks. */
  public int size() {
    return feeds.size() + marks.size();
  }

  public boolean isEmpty() {
    return feeds.isEmpty() && marks.isEmpty() && gaps.isEmpty();
  }

  Spans of(FeedName feed) {
    Spans numbers = feeds.get(feed) instanceof Spans known ? known : new Spans();
    feeds.putLast(feed, numbers);
    if (feeds.size() > MAX_FEEDS) {
      feeds.pollFirstEntry();
    }
    return numbers;
  }
}
