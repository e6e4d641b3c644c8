package harrow.store.kept;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/**
 * Proves a message without the ones that follow it in its run (H4).
 *
 * @param digests those of the following messages, in their order
 * @param signature that of the last of them
 */
public record Proof(List<Digest> digests, byte[] signature) {
  /** A run ends at each multiple of this, which bounds a proof to 1 KiB. */
  public static final int BLOCK = 64;

  public boolean proves(Post post, Credential author, Digest feed) {
    byte[] hash = post.hash(feed);
    for (Digest digest : digests) {
      hash = Post.hash(Digest.of(hash), digest);
    }
    return author.verify(Post.LABEL, hash, signature);
  }

  public void write(Writer out) {
    out.list(digests, Digest::write);
    out.raw(signature);
  }

  public static Proof read(Reader in) {
    return new Proof(in.list(BLOCK, Digest::read), in.raw(FeedHeader.SIGNATURE_BYTES));
  }
}
