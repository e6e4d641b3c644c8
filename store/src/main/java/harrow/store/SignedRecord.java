package harrow.store;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.crypto.Identity;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Content with its author's signature (X1). The signature covers the payload's hash, so an expired
 * or replaced record can do without its payload and still prove that it replaced older ones.
 *
 * @param ancestry what a value had seen; null for a claim, and for a value of an earlier format
 * @param moved whether a value without an ancestry has left the slot that it shared with others
 */
public record SignedRecord(
    Content content,
    @Nullable Ancestry ancestry,
    boolean moved,
    Form form,
    byte[] signature,
    Stamp stamp) {
  /** In all but the first, the content has the payload's hash in place of the payload. */
  public enum Form {
    WHOLE(0),
    EXPIRED(ERASED),

    /** It had been replaced before this node was given it (X16). It counts as the whole one. */
    WITHHELD(8),

    /** It was withheld, and what replaced it is gone. It differs, so the whole one is fetched. */
    WANTED(16);

    private final int bits;

    Form(int bits) {
      this.bits = bits;
    }
  }

  /**
   * By stamp. Of two copies of one put, one that has expired is the higher, and then one that has
   * seen more. Last, a whole one is above the same without its payload.
   */
  static final Comparator<SignedRecord> ORDER =
      Comparator.comparingLong((SignedRecord record) -> record.stamp.timeUs())
          .thenComparing(record -> record.stamp.digest(), Long::compareUnsigned)
          .thenComparing(SignedRecord::erased)
          .thenComparing(SignedRecord::moved)
          .thenComparingInt(record -> record.ancestryOrNone().size())
          .thenComparing(SignedRecord::signature, Arrays::compare)
          .thenComparing(record -> !record.lacksPayload());

  private static final String LABEL = "harrow record";
  private static final String VALUE_LABEL = "harrow value";
  private static final int SIGNATURE_BYTES = 64;
  private static final int ERASED = 1;
  private static final int HAS_ANCESTRY = 2;
  private static final int MOVED = 4;

  /** The highest digest, which only an empty clearing may have. See {@link #retirementOf}. */
  private static final long RETIRED = -1;

  static SignedRecord sign(
      Identity author, String group, Content content, @Nullable Ancestry ancestry) {
    byte[] statement = statement(group, author.credential(), hashed(content));
    if (ancestry == null) {
      byte[] signature = author.sign(LABEL, statement);
      return new SignedRecord(
          content, null, false, Form.WHOLE, signature, stampOf(content, signature));
    }
    // The stamp leaves the ancestry out, so a put can be repeated once that has been forgotten.
    return signValue(author, statement, content, ancestry, stampOf(content, statement));
  }

  /** An empty clearing that takes that value's place, and beats nothing that has seen the value. */
  static SignedRecord retirementOf(SignedRecord value, Identity author, String group) {
    long timeUs = value.stamp.timeUs();
    Content content =
        new Content(RecordKind.VALUE, timeUs, Draft.clearing(value.draft().key()), "", 0);
    byte[] statement = statement(group, author.credential(), hashed(content));
    return signValue(
        author, statement, content, value.ancestryOrNone(), new Stamp(timeUs, RETIRED));
  }

  private static SignedRecord signValue(
      Identity author, byte[] statement, Content content, Ancestry ancestry, Stamp stamp) {
    byte[] signature = author.sign(VALUE_LABEL, valueStatement(statement, stamp, ancestry));
    return new SignedRecord(content, ancestry, false, Form.WHOLE, signature, stamp);
  }

  private static Stamp stampOf(Content content, byte[] bytes) {
    return new Stamp(content.timeUs(), digest(LABEL, bytes));
  }

  private static long digest(String label, byte[] bytes) {
    return ByteBuffer.wrap(Hash.of(label, bytes)).getLong();
  }

  boolean isSignedBy(Credential author, String group) {
    byte[] statement = statement(group, author, signedContent());
    if (ancestry == null) {
      return author.verify(LABEL, statement, signature);
    }
    // Watchers tell values apart by their stamps, so no author may choose one.
    return (stamp.equals(stampOf(content, statement)) || isRetirement())
        && author.verify(VALUE_LABEL, valueStatement(statement, stamp, ancestry), signature);
  }

  private boolean isRetirement() {
    return stamp.digest() == RETIRED && draft().clear() && draft().payload().bytes().length == 0;
  }

  private static byte[] valueStatement(byte[] statement, Stamp stamp, Ancestry ancestry) {
    Writer out = new Writer(512).raw(statement).id(stamp.digest());
    ancestry.write(out);
    return out.toBytes();
  }

  Ancestry ancestryOrNone() {
    return ancestry == null ? Ancestry.NONE : ancestry;
  }

  /** It names the credential, so that it does not pass under a later one with the same key. */
  private static byte[] statement(String group, Credential author, Content hashed) {
    Writer out = new Writer(256).text(group).text(author.name()).id(author.generation());
    hashed.write(out);
    return out.toBytes();
  }

  private Content signedContent() {
    return form == Form.WHOLE ? hashed(content) : content;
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

  /** It has only its key and that stamp, and proves nothing. */
  SignedRecord asNoticeOf(Stamp dropped) {
    Content empty =
        new Content(content.kind(), dropped.timeUs(), Draft.clearing(draft().key()), "", 0);
    return new SignedRecord(empty, Ancestry.NONE, false, Form.WHOLE, signature, dropped);
  }

  SignedRecord erase() {
    return as(Form.EXPIRED);
  }

  /** The same record in one of the forms that have no payload. */
  SignedRecord as(Form next) {
    return next == form
        ? this
        : new SignedRecord(signedContent(), ancestry, moved, next, signature, stamp);
  }

  public boolean erased() {
    return form == Form.EXPIRED;
  }

  /** Whether it has a payload that this node has not been given. */
  public boolean lacksPayload() {
    return form == Form.WITHHELD || form == Form.WANTED;
  }

  /** The same value of an earlier format, for a slot of its author's. No signature covers that. */
  SignedRecord move() {
    return new SignedRecord(content, ancestry, true, form, signature, stamp);
  }

  /** Whether it is in the one slot that a key had in earlier formats. */
  boolean sharesSlot() {
    return ancestry == null && !moved;
  }

  /** Whether it takes the other's place in a slot. */
  boolean beats(SignedRecord other) {
    return ORDER.compare(this, other) > 0;
  }

  /** A range's fingerprint is the exclusive or of those of its records. */
  public long fingerprint() {
    String label =
        switch (form) {
          case WHOLE, WITHHELD -> LABEL;
          case EXPIRED -> "harrow erased record";
          case WANTED -> "harrow wanted record";
        };
    return digest(label + (moved ? " moved" : ""), signature);
  }

  public Draft draft() {
    return content.draft();
  }

  /** About how many bytes of memory it keeps in use. */
  public int weight() {
    return 384
        + Character.BYTES * (draft().key().length() + content.claimant().length())
        + 2 * Ancestry.ENTRY_BYTES * ancestryOrNone().size()
        + draft().payload().bytes().length;
  }

  public byte[] encode() {
    Writer out = new Writer(256 + draft().payload().bytes().length);
    content.write(out);
    out.u8(form.bits | (moved ? MOVED : 0) | (ancestry == null ? 0 : HAS_ANCESTRY));
    if (ancestry != null) {
      ancestry.write(out.id(stamp.digest()));
    }
    return out.raw(signature).toBytes();
  }

  /** Throws {@link MalformedException}. It does not check the signature. */
  public static SignedRecord read(Reader in) {
    Content content = Content.read(in);
    int bits = in.upTo(Form.WANTED.bits | MOVED);
    Form form = formOf(bits & ~(MOVED | HAS_ANCESTRY));
    require((bits & MOVED) == 0 || (bits & HAS_ANCESTRY) == 0, "moved, but never shared a slot");
    require(
        bits <= ERASED || content.kind() == RecordKind.VALUE, "a claim with the marks of a value");
    require(form != Form.EXPIRED || content.draft().expires(), "erased, but never expires");
    if ((bits & HAS_ANCESTRY) == 0) {
      byte[] signature = in.raw(SIGNATURE_BYTES);
      return new SignedRecord(
          content, null, (bits & MOVED) != 0, form, signature, stampOf(content, signature));
    }
    Stamp stamp = new Stamp(content.timeUs(), in.id());
    return new SignedRecord(
        content, Ancestry.read(in), false, form, in.raw(SIGNATURE_BYTES), stamp);
  }

  private static Form formOf(int bits) {
    for (Form form : Form.values()) {
      if (form.bits == bits) {
        return form;
      }
    }
    throw new MalformedException("a record of no known form");
  }
}
