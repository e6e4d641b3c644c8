package harrow.protocol.store;

import harrow.protocol.kept.Digest;
import harrow.protocol.kept.Post;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * A kept message on this node's disk.
 *
 * @param receivedUs this node's wall clock when it came
 * @param late whether it came by the exchange, and not in its view
 */
record HeldPost(Feed feed, Post post, long receivedUs, boolean late, PostStorage.Row row) {
  static byte[] encode(Feed feed, Post post, long receivedUs, boolean late) {
    Writer out = new Writer(128 + post.body().payload().bytes().length);
    post.write(out, feed.header);
    return out.id(receivedUs).flag(late).toBytes();
  }

  static HeldPost of(Feed feed, PostStorage.Row row) {
    Reader in = new Reader(row.bytes());
    return new HeldPost(feed, Post.read(in, feed.header, Digest.NONE), in.id(), in.flag(), row);
  }
}
