package harrow.store;

import harrow.store.kept.Attachment;
import harrow.store.kept.MessageId;
import harrow.store.kept.Post;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Ties messages to the parts of their files (H8). A repeat under a token has the same file, so its
 * parts serve the first message too (H14).
 */
final class Attachments {
  private final Posts posts;

  /** The files whose messages have gone. After a restart their parts wait for their own expiry. */
  private final SequencedSet<Long> orphans = new LinkedHashSet<>();

  Attachments(Posts posts) {
    this.posts = posts;
  }

  /** That message's own file first, if it has one, and then those of its repeats. */
  List<Attachment> copiesOf(Feed feed, Post post) {
    List<Attachment> copies = new ArrayList<>(1);
    if (post.body().file() instanceof Attachment own) {
      copies.add(own);
      copies.addAll(posts.repeats.filesFor(feed, post));
    }
    return copies;
  }

  /** The first copy that this node has all of, or else the message's own. */
  @Nullable Attachment bestOf(Feed feed, Post post) {
    return copiesOf(feed, post).stream()
        .filter(copy -> isWhole(feed, copy))
        .findFirst()
        .orElse(post.body().file());
  }

  /** Null unless this node knows the feed of that copy, and it is by the message's author. */
  @Nullable Feed partsOf(Feed ofMessage, Attachment copy) {
    return posts.feeds.find(copy.feed()) instanceof Feed parts
            && parts.isFile()
            && parts.author.name().equals(ofMessage.author.name())
        ? parts
        : null;
  }

  private boolean isWhole(Feed ofMessage, Attachment copy) {
    return copy.parts() <= (partsOf(ofMessage, copy) instanceof Feed parts ? parts.count : 0);
  }

  /** Whether this node holds that message, and not all of its file. */
  boolean lacksFileOf(MessageId id) {
    return posts.feeds.find(id) instanceof Feed feed
        && posts.find(feed, id.seq()) instanceof HeldPost held
        && bestOf(feed, held.post()) instanceof Attachment best
        && !isWhole(feed, best);
  }

  /** Whether this node has never had all of that message's file. */
  boolean neverHadFileOf(Feed feed, Post post) {
    return post.body().file() != null
        && copiesOf(feed, post).stream()
            .allMatch(copy ->
                copy.parts() > (partsOf(feed, copy) instanceof Feed it ? it.had.size() : 0));
  }

  /** That message has expired or been replaced, so its file should fill no bound. */
  void onGone(Feed feed, Post post) {
    if (post.body().file() instanceof Attachment own && partsOf(feed, own) instanceof Feed parts) {
      orphans.add(parts.key());
    }
  }

  /** The next batch of parts that are of no more use. */
  List<PostStorage.Row> takeOrphaned() {
    List<PostStorage.Row> batch = new ArrayList<>();
    int[] bytes = {0};
    while (!orphans.isEmpty() && bytes[0] < Posts.BATCH_BYTES && batch.size() < Posts.BATCH_ROWS) {
      posts.rows.inFeed(
          orphans.getFirst(),
          1,
          Long.MAX_VALUE,
          row -> {
            bytes[0] += row.bytes().length;
            return batch.add(row) && bytes[0] < Posts.BATCH_BYTES;
          });
      if (bytes[0] < Posts.BATCH_BYTES) {
        orphans.removeFirst();
      }
    }
    return batch;
  }

  boolean hasOrphans() {
    return !orphans.isEmpty();
  }
}
