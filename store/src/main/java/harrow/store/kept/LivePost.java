package harrow.store.kept;

import harrow.protocol.api.Payload;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * A kept message as the payload of a message in a view (H3).
 *
 * @param recipients their {@linkplain Recipients#encoded encoding}, or empty if the members should
 *     have it already
 */
public record LivePost(FeedHeader header, Post post, byte[] recipients) {
  /** A value's record begins with its age and its credential, which is never empty. */
  private static final int MARK_BYTES = 2;

  public static boolean isIn(Payload payload) {
    byte[] bytes = payload.bytes();
    return payload.stored() && bytes.length > MARK_BYTES && bytes[0] == 0 && bytes[1] == 0;
  }

  /** It checks no signature. */
  public static LivePost of(Payload payload) {
    Reader in = new Reader(payload.bytes(), MARK_BYTES, payload.bytes().length - MARK_BYTES);
    FeedHeader header = FeedHeader.read(in);
    return new LivePost(header, Post.read(in, header, Digest.NONE), in.raw(in.remaining()));
  }

  /** Recipients for which there is no room are left to the exchange. */
  public Payload toPayload() {
    Writer out = new Writer(256 + post.body().payload().bytes().length).fixed(0, MARK_BYTES);
    header.write(out);
    post.write(out, header);
    if (out.size() + recipients.length <= Payload.MAX_STORED_BYTES) {
      out.raw(recipients);
    }
    return new Payload(out.toBytes(), false, true);
  }

  public MessageId id(String author) {
    return new MessageId(author, header.nonce(), post.seq());
  }
}
