package harrow.store.kept;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.crypto.Identity;
import harrow.protocol.api.Payload;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * One message of a feed (H1). It holds the hash of the one before, so a signature proves all that
 * lead up to it.
 *
 * @param timeUs its place in its author's order: the wall clock, or just after the author's last
 * @param previousUs that of the author's last message in any feed, or 0. It equals the time if the
 *     author had yet to learn whether its disk lacked a later one.
 * @param sentUs the author's wall clock
 * @param lineage null if it has no key and names no other, or is of the store's format 3
 * @param signature empty if this copy was proved by a later message of the feed
 * @param isOfFormat3 whether it was signed before the store's format 4, and so has no digest
 */
public record Post(
    long seq,
    long timeUs,
    long previousUs,
    long sentUs,
    Body body,
    @Nullable Lineage lineage,
    Digest link,
    byte[] signature,
    boolean isOfFormat3) {
  static final String LABEL = "harrow kept message";
  private static final int LINKED = 1;
  private static final int SIGNED = 2;
  private static final int LINEAGE = 4;
  private static final int HAS_DIGEST = 8;

  /** A message that continues another has no link, and uses that bit for this. */
  private static final int TEXT = 1;

  public Post(
      long seq,
      long timeUs,
      long previousUs,
      long sentUs,
      Body body,
      @Nullable Lineage lineage,
      Digest link,
      byte[] signature) {
    this(seq, timeUs, previousUs, sentUs, body, lineage, link, signature, false);
  }

  /** The hash that is signed, and that the next message links to. */
  public byte[] hash(Digest feed) {
    return isOfFormat3 ? Hash.of(LABEL, statement(feed)) : hash(link, digest(feed));
  }

  static byte[] hash(Digest link, Digest digest) {
    Writer out = new Writer(32);
    link.write(out);
    digest.write(out);
    return Hash.of("harrow kept chain", out.toBytes());
  }

  /** It stands in for this message in the {@link Proof} of an earlier one. */
  public Digest digest(Digest feed) {
    return Digest.of(Hash.of("harrow kept digest", statement(feed)));
  }

  private byte[] statement(Digest feed) {
    Writer out = new Writer(96 + body.payload().bytes().length);
    feed.write(out);
    link.write(out.id(seq).id(timeUs).id(previousUs).id(sentUs));
    writeContent(out);
    return out.toBytes();
  }

  private void writeContent(Writer out) {
    body.write(out);
    if (lineage != null) {
      lineage.write(out);
    }
  }

  public Digest linkForNext(Digest feed) {
    return Digest.of(hash(feed));
  }

  public Post signedBy(Identity author, Digest feed) {
    return new Post(
        seq,
        timeUs,
        previousUs,
        sentUs,
        body,
        lineage,
        link,
        author.sign(LABEL, hash(feed)),
        isOfFormat3);
  }

  /**
   * Whether it replaces that message, which has its author and its key. One of the store's format 3
   * names none, and falls to any later time.
   */
  public boolean replaces(long nonce, Post other, long itsNonce) {
    if (nonce == itsNonce) {
      return seq > other.seq;
    }
    if (other.lineage == null) {
      return timeUs > other.timeUs;
    }
    return lineage != null
        && lineage.replaces().stream()
            .anyMatch(ref -> ref.nonce() == itsNonce && ref.seq() >= other.seq);
  }

  /** The time of the last message of its author that its disk knew of, or 0. */
  public long lastKnownUs() {
    return lineage != null && lineage.lastUs() instanceof Long lastUs ? lastUs : previousUs;
  }

  public boolean isSigned() {
    return signature.length > 0;
  }

  public boolean isSignedBy(Credential author, Digest feed) {
    return isSigned() && author.verify(LABEL, hash(feed), signature);
  }

  public void write(Writer out, FeedHeader header) {
    write(out, header, true, isSigned());
  }

  /** In a run of messages only the first needs its link, and only the last its signature. */
  public void write(Writer out, FeedHeader header, boolean withLink, boolean withSignature) {
    int form =
        (withLink ? LINKED : 0) | (withSignature ? SIGNED : 0) | (isOfFormat3 ? 0 : HAS_DIGEST);
    out.number(form | (lineage == null ? 0 : LINEAGE)).number(seq);
    out.number(timeUs - header.baseUs()).number(timeUs - previousUs).number(timeUs - sentUs);
    writeContent(out);
    if (withLink) {
      link.write(out);
    }
    if (withSignature) {
      out.raw(signature);
    }
  }

  /** Whether it differs from that one, the last of its feed, in little but its payload. */
  public boolean continues(Post last) {
    return seq == last.seq + 1
        && isOfFormat3 == last.isOfFormat3
        && previousUs == last.timeUs
        && timeUs >= last.timeUs
        && body.keepS() == last.body.keepS()
        && body.key().isEmpty()
        && body.file() == null
        && !body.hasToken()
        && lineage == null;
  }

  /**
   * Writes only what does not follow from the message that it {@linkplain #continues continues}.
   */
  public void writeAsNext(Writer out, boolean withSignature) {
    out.number((body.payload().text() ? TEXT : 0) | (withSignature ? SIGNED : 0));
    out.number(timeUs - previousUs).number(timeUs - sentUs);
    out.raw(withSignature ? signature : new byte[0]).raw(body.payload().bytes());
  }

  /** Reads, up to the end, the message that continues this one. It checks no signature. */
  public Post readNext(Reader in, Digest itsLink) {
    int form = in.upTo(TEXT | SIGNED);
    long nextUs = timeUs + in.number();
    long nextSentUs = nextUs - in.number();
    byte[] nextSignature = in.raw((form & SIGNED) != 0 ? FeedHeader.SIGNATURE_BYTES : 0);
    require(
        seq < Spans.MAX_SEQ
            && nextUs >= timeUs
            && nextUs <= FeedHeader.MAX_TIME_US
            && nextSentUs >= 0
            && in.remaining() <= Payload.MAX_BYTES,
        "not a kept message");
    Payload payload = new Payload(in.raw(in.remaining()), (form & TEXT) != 0);
    Body nextBody = new Body(payload, body.keepS(), "", null);
    return new Post(
        seq + 1, nextUs, timeUs, nextSentUs, nextBody, null, itsLink, nextSignature, isOfFormat3);
  }

  /** It checks no signature. A message that was written without its link is given that one. */
  public static Post read(Reader in, FeedHeader header, Digest impliedLink) {
    int form = in.upTo(LINKED | SIGNED | LINEAGE | HAS_DIGEST);
    long seq = in.upTo(Spans.MAX_SEQ);
    long timeUs = header.baseUs() + in.number();
    long previousUs = timeUs - in.number();
    long sentUs = timeUs - in.number();
    require(
        seq > 0
            && timeUs >= 0
            && timeUs <= FeedHeader.MAX_TIME_US
            && previousUs >= 0
            && sentUs >= 0,
        "not a kept message");
    return new Post(
        seq,
        timeUs,
        previousUs,
        sentUs,
        Body.read(in),
        (form & LINEAGE) != 0 ? Lineage.read(in) : null,
        (form & LINKED) != 0 ? Digest.read(in) : impliedLink,
        in.raw((form & SIGNED) != 0 ? FeedHeader.SIGNATURE_BYTES : 0),
        (form & HAS_DIGEST) == 0);
  }
}
