package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Digest;
import harrow.store.kept.Post;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the notes with which the store's format 3 guarded its fetched messages. For each block of
 * numbers one has the exclusive or of the messages that prove another, as in RAID 4, from which any
 * one of them can be had again.
 */
final class Format3Parity {
  private static final int BLOCK = Long.SIZE;

  /** Feeds' keys are random, so their blocks' ids do not meet. */
  private record Block(Feed feed, long firstSeq) {
    static Block of(Feed feed, long seq) {
      return new Block(feed, seq - seq % BLOCK);
    }

    long id() {
      return feed.key() + firstSeq / BLOCK;
    }
  }

  private final GroupStorage shelf;

  Format3Parity(GroupStorage shelf) {
    this.shelf = shelf;
  }

  /** The note that covers its prover goes, so that nothing of a message outlasts its expiry. */
  void onExpired(Feed feed, long seq) {
    shelf.removeNote(NoteKinds.FORMAT_3_PARITY, Block.of(feed, seq + 1).id());
  }

  /** The message that proves that one, if its own record is damaged and no other in its block. */
  @Nullable HeldPost after(HeldPost held) {
    Feed feed = held.feed();
    long seq = held.post().seq() + 1;
    if (!(read(Block.of(feed, seq)).get(seq) instanceof Post post)) {
      return null;
    }
    // Its expiry is lost too. Those of one run last equally long from their sending.
    long dueUs =
        held.row().dueUs()
            + Math.clamp(post.sentUs() - held.post().sentUs(), 0, post.body().keepS() * SECOND);
    byte[] bytes = HeldPost.encode(feed, post, held.receivedUs(), true, new byte[0]);
    return HeldPost.of(
        feed,
        new PostStorage.Row(
            feed.key(), seq, post.timeUs(), dueUs, PostStorage.UNLISTED, false, bytes));
  }

  /** The block's messages and one on either side, with any that its note makes up for. */
  private Map<Long, Post> read(Block block) {
    Map<Long, Post> posts = new HashMap<>();
    shelf
        .posts()
        .inFeed(
            block.feed.key(),
            block.firstSeq - 1,
            block.firstSeq + BLOCK + 1,
            row -> posts.put(row.seq(), HeldPost.of(block.feed, row).post()) == null);
    if (shelf.note(NoteKinds.FORMAT_3_PARITY, block.id()) instanceof byte[] note
        && recover(block, new Reader(note), posts) instanceof Post lost) {
      posts.put(lost.seq(), lost);
    }
    return posts;
  }

  private static @Nullable Post recover(Block block, Reader note, Map<Long, Post> posts) {
    Feed feed = block.feed;
    List<Long> numbers =
        BitSet.valueOf(new long[] {note.id()}).stream()
            .mapToObj(place -> block.firstSeq + place)
            .toList();
    if (numbers.stream().filter(seq -> !posts.containsKey(seq)).count() != 1) {
      return null;
    }
    byte[] sum = note.raw(note.remaining());
    for (long seq : numbers) {
      sum = posts.get(seq) instanceof Post post ? plus(sum, feed, post) : sum;
    }
    // A message that was fetched a second time may have gained or lost its signature since the sum.
    try {
      Post lost = Post.read(new Reader(sum), feed.header, Digest.NONE);
      boolean isProved =
          lost.isSigned()
              ? lost.isSignedBy(feed.author, feed.id)
              : posts.get(lost.seq() + 1) instanceof Post next
                  && next.link().equals(lost.linkForNext(feed.id));
      return isProved ? lost : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  private static byte[] plus(byte[] sum, Feed feed, Post post) {
    Writer out = new Writer(128 + post.body().payload().bytes().length);
    post.write(out, feed.header);
    byte[] bytes = out.toBytes();
    byte[] result = Arrays.copyOf(sum, Math.max(sum.length, bytes.length));
    for (int i = 0; i < bytes.length; i++) {
      result[i] ^= bytes[i];
    }
    return result;
  }
}
