package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Digest;
import harrow.store.kept.Post;

/**
 * A kept message on this node's disk.
 *
 * @param receivedUs this node's wall clock when it came
 * @param late whether it came by the exchange, and not in its view
 * @param overdue whether its turn came so late that it stays beyond its expiry, only to be read
 * @param freshness see {@link Freshness#save}
 */
record HeldPost(
    Feed feed,
    Post post,
    long receivedUs,
    boolean late,
    boolean overdue,
    byte[] freshness,
    PostStorage.Row row) {
  private static final int LATE = 1;
  private static final int OVERDUE = 2;

  static byte[] encode(Feed feed, Post post, long receivedUs, boolean late, byte[] freshness) {
    Writer out = new Writer(128 + post.body().payload().bytes().length);
    post.write(out, feed.header);
    return out.id(receivedUs).raw(freshness).u8(late ? LATE : 0).toBytes();
  }

  static byte[] asOverdue(byte[] encoded) {
    byte[] marked = encoded.clone();
    marked[marked.length - 1] |= OVERDUE;
    return marked;
  }

  static boolean isLate(byte[] encoded) {
    return (encoded[encoded.length - 1] & LATE) != 0;
  }

  static Post postIn(Feed feed, byte[] encoded) {
    return Post.read(new Reader(encoded), feed.header, Digest.NONE);
  }

  static HeldPost of(Feed feed, PostStorage.Row row) {
    Reader in = new Reader(row.bytes());
    Post post = Post.read(in, feed.header, Digest.NONE);
    long receivedUs = in.id();
    byte[] freshness = in.raw(in.remaining() - 1);
    int flags = in.u8();
    return new HeldPost(
        feed, post, receivedUs, (flags & LATE) != 0, (flags & OVERDUE) != 0, freshness, row);
  }

  long leftUs(long nowUs) {
    return Math.max(0, row.dueUs() - (overdue ? AuthorOrder.READING_US : 0) - nowUs);
  }

  /** For so long it has surely not expired. */
  long freshUs(Records records) {
    long nowUs = records.nowUs();
    return Math.min(
        leftUs(nowUs), Freshness.leftUs(Freshness.load(freshness, records.shelf), nowUs));
  }

  /** A time by which it had been sent. Only at its author, and within one boot, is it exact. */
  long sentByUs() {
    return row.dueUs() - post.body().keepS() * SECOND;
  }
}
