package harrow.protocol.store;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.crypto.Identity;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Content with its author's signature (X1). The signature covers the payload's hash, so an expired
 * record can lose its payload and still prove that it replaced older ones.
 *
 * @param erased whether the content has that hash in place of its payload
 */
public record SignedRecord(Content content, boolean erased, byte[] signature, Stamp stamp) {
  private static final String LABEL = "harrow record";
  private static final int SIGNATURE_BYTES = 64;

  static SignedRecord sign(Identity author, String group, Content content) {
    return of(
        content, false, author.sign(LABEL, statement(group, author.credential(), hashed(content))));
  }

  private static SignedRecord of(Content content, boolean erased, byte[] signature) {
    long digest = ByteBuffer.wrap(Hash.of(LABEL, signature)).getLong();
    return new SignedRecord(content, erased, signature, new Stamp(content.timeUs(), digest));
  }

  boolean isSignedBy(Credential author, String group) {
    return author.verify(
        LABEL, statement(group, author, erased ? content : hashed(content)), signature);
  }

  /** It names the credential, so that it does not pass under a later one with the same key. */
  private static byte[] statement(String group, Credential author, Content hashed) {
    Writer out = new Writer(256).text(group).text(author.name()).id(author.generation());
    hashed.write(out);
    return out.toBytes();
  }

  private static Content hashed(Content content) {
    return content.withBytes(Hash.of("harrow record payload", content.draft().payload().bytes()));
  }

  /** Whether that is what was put, even if the payload has been erased since. */
  boolean isOf(Draft draft) {
    Writer ours = new Writer(256);
    Writer theirs = new Writer(256);
    erase().draft().write(ours);
    hashed(new Content(content.kind(), 0, draft, "", 0)).draft().write(theirs);
    return Arrays.equals(ours.toBytes(), theirs.toBytes());
  }

  /** It still has its key and its stamp, but proves nothing. */
  SignedRecord withoutPayload() {
    return new SignedRecord(content.withBytes(new byte[0]), false, signature, stamp);
  }

  SignedRecord erase() {
    return erased ? this : new SignedRecord(hashed(content), true, signature, stamp);
  }

  /** Whether it takes the other's place in a slot. Of two copies, one that has expired does. */
  boolean beats(SignedRecord other) {
    return stamp.equals(other.stamp) ? erased && !other.erased : stamp.isAfter(other.stamp);
  }

  /** A range's fingerprint is the exclusive or of those of its records. */
  public long fingerprint() {
    return erased
        ? ByteBuffer.wrap(Hash.of("harrow erased record", signature)).getLong()
        : stamp.digest();
  }

  public Draft draft() {
    return content.draft();
  }

  /** About how many bytes of memory it keeps in use. */
  public int weight() {
    return 384
        + Character.BYTES * (draft().key().length() + content.claimant().length())
        + draft().payload().bytes().length;
  }

  public byte[] encode() {
    Writer out = new Writer(256 + draft().payload().bytes().length);
    content.write(out);
    return out.flag(erased).raw(signature).toBytes();
  }

  /** Throws {@link MalformedException}. It does not check the signature. */
  public static SignedRecord read(Reader in) {
    Content content = Content.read(in);
    boolean erased = in.flag();
    require(!erased || content.draft().expires(), "erased, but never expires");
    return of(content, erased, in.raw(SIGNATURE_BYTES));
  }
}
