package harrow.store;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Lineage.Ref;
import harrow.store.kept.Post;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a replacement final, although the message or the tombstone that shows it expires (H15). A
 * buried message is deleted with the tombstone's arrival, and what a message had replaced is noted
 * when that one goes.
 */
final class Burials {
  /** For one author and key. Overflow forgets the feed that was noted first. */
  private static final int MAX_FEEDS = 32;

  private final Posts posts;

  /** The feeds that may have buried rows, each up to that number. */
  private final Map<Feed, Long> unsearched = new LinkedHashMap<>();

  Burials(Posts posts) {
    this.posts = posts;
  }

  void onTombstone(Credential author, Content tombstone) {
    if (!tombstone.draft().key().startsWith(Keys.PREFIX)) {
      return;
    }
    if (!(Keys.refsIn(tombstone).stream().findFirst().orElse(null) instanceof Ref last)) {
      // It was signed by an earlier build.
      posts.feeds.of(author.name()).forEach(feed -> search(feed, Spans.MAX_SEQ));
    } else if (posts.feeds.find(last.of(author.name())) instanceof Feed feed) {
      if (feed.had.contains(last.seq())) {
        // That one removed the earlier ones when it came.
        removeIfBuried(posts.find(feed, last.seq()));
      } else {
        search(feed, last.seq());
      }
    }
  }

  private void search(Feed feed, long upToSeq) {
    if (feed.replaced.canBeAny() && feed.count > 0) {
      unsearched.merge(feed, upToSeq, Math::max);
    }
  }

  /** Runs before each commit, so that a transaction reads a feed once for all its tombstones. */
  void finish() {
    unsearched.forEach((feed, upToSeq) -> {
      List<Long> buried = new ArrayList<>();
      posts.rows.inFeed(
          feed.key(),
          1,
          upToSeq + 1,
          row ->
              !posts.keys.isBuried(feed, HeldPost.postIn(feed, row.bytes()))
                  || buried.add(row.seq()));
      buried.forEach(seq -> removeIfBuried(posts.find(feed, seq)));
    });
    unsearched.clear();
  }

  void removeIfBuried(@Nullable HeldPost held) {
    if (held != null && posts.keys.isBuried(held.feed(), held.post())) {
      posts.removeReplaced(held);
      posts.keys.onGone(held.feed(), held.post());
      onEnded(held.feed(), held.post(), List.of());
      posts.order.stir(held.feed());
    }
  }

  /**
   * That message's row has gone.
   *
   * @param inherited what the message that has replaced it stands for
   */
  void onEnded(Feed feed, Post post, List<Ref> inherited) {
    List<Ref> names =
        Stream.concat(Keys.namesOf(feed, post).stream(), Stream.of(Keys.refOf(feed, post)))
            .filter(ref -> !Keys.covers(inherited, ref))
            .toList();
    if (names.isEmpty()) {
      return;
    }
    Map<Long, Ref> all = new LinkedHashMap<>();
    Stream.concat(names.stream(), noted(feed, post).stream())
        .forEach(ref -> all.merge(ref.nonce(), ref, Keys::later));
    Writer out = new Writer(64);
    all.values().stream().limit(MAX_FEEDS).forEach(ref -> ref.write(out));
    posts.records.shelf.putNote(NoteKinds.ENDED_KEY, idOf(feed, post), out.toBytes());
  }

  /** Whether a tombstone, or a message that has been here and gone, shows it to be replaced. */
  boolean isReplaced(Feed feed, Post post) {
    if (posts.keys.isBuried(feed, post)) {
      return true;
    }
    List<Ref> ended = noted(feed, post);
    return Keys.covers(ended, Keys.refOf(feed, post))
        || ended.stream().anyMatch(ref -> isOfSuccessor(ref, feed.author));
  }

  private boolean isOfSuccessor(Ref ref, Credential author) {
    return posts.feeds.find(ref.of(author.name())) instanceof Feed its
        && Keys.succession(its.author, author) > 0;
  }

  private List<Ref> noted(Feed feed, Post post) {
    List<Ref> names = new ArrayList<>();
    if (posts.records.shelf.note(NoteKinds.ENDED_KEY, idOf(feed, post)) instanceof byte[] note) {
      for (Reader in = new Reader(note); in.remaining() > 0; ) {
        names.add(Ref.read(in));
      }
    }
    return names;
  }

  private long idOf(Feed feed, Post post) {
    return posts.keys.idOf(feed.author.name(), "0", post.body().key());
  }
}
