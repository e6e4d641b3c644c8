package harrow.store.kept;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.crypto.Identity;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * What all messages of a feed have in common (H1). An author begins a new feed in each run, and
 * whenever its recipients change.
 *
 * @param nonce random, so that a restored disk repeats no id
 * @param baseUs the time from which its messages' times are counted
 */
public record FeedHeader(Kind kind, long nonce, long baseUs, Digest recipients, byte[] signature) {
  static final int SIGNATURE_BYTES = 64;

  /** Some 570 years after 1970, which no Linux clock reaches. */
  public static final long MAX_TIME_US = 1L << 54;

  private static final String LABEL = "harrow feed";

  /** What a feed's messages are. */
  public enum Kind {
    MESSAGES,
    /** Each replaces its author's last with the same key, so holes in this feed are no loss. */
    KEYED,
    /** The parts of one file. */
    FILE
  }

  public static FeedHeader sign(
      Identity author, String group, Kind kind, long nonce, long baseUs, Digest recipients) {
    byte[] statement =
        new FeedHeader(kind, nonce, baseUs, recipients, new byte[0])
            .statement(group, author.credential());
    return new FeedHeader(kind, nonce, baseUs, recipients, author.sign(LABEL, statement));
  }

  public boolean isSignedBy(Credential author, String group) {
    return author.grants(group) && author.verify(LABEL, statement(group, author), signature);
  }

  /** Each message's signature covers this, and so the group, the author and the recipients. */
  public Digest id(String group, Credential author) {
    return Digest.of(Hash.of(LABEL, statement(group, author)));
  }

  private byte[] statement(String group, Credential author) {
    Writer out = new Writer(128).text(group).text(author.name()).number(author.generation());
    writeFields(out);
    return out.toBytes();
  }

  @SuppressWarnings("EnumOrdinal")
  private void writeFields(Writer out) {
    recipients.write(out.number(kind.ordinal()).id(nonce).id(baseUs));
  }

  public void write(Writer out) {
    writeFields(out);
    out.raw(signature);
  }

  public static FeedHeader read(Reader in) {
    FeedHeader header =
        new FeedHeader(
            in.oneOf(Kind.values()), in.id(), in.id(), Digest.read(in), in.raw(SIGNATURE_BYTES));
    require(header.baseUs >= 0 && header.baseUs <= MAX_TIME_US, "not a time");
    return header;
  }
}
