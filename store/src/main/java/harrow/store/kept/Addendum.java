package harrow.store.kept;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.crypto.Identity;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * An author's signed word that a feed is also for devices that belonged without its knowing (H11).
 * Parsing one does not check its signature.
 */
public final class Addendum {
  /** For all of one author's feeds in a group together. A device takes some 15 bytes of each. */
  public static final int MAX_BYTES = 64 << 10;

  public static final Addendum NONE = new Addendum(new byte[0]);

  private static final String LABEL = "harrow addendum";

  /**
   * One device, which may have the feed's messages from that number on.
   *
   * @param earlierMs how long before the feed's last message the one before those was sent at least
   */
  public record Entry(int generation, long fromSeq, long earlierMs) {
    /** There is no earlier message, or it has been replaced. */
    public static final long NO_EARLIER = 1L << 42;
  }

  private final byte[] encoded;
  private final Map<String, Entry> entries = new TreeMap<>();
  private long version;
  private long fingerprint;

  /** Keeps the array. Throws {@link harrow.protocol.wire.MalformedException}. */
  public Addendum(byte[] encoded) {
    require(encoded.length <= MAX_BYTES, "too long an addendum");
    this.encoded = encoded;
    if (encoded.length > 0) {
      Reader in = new Reader(encoded);
      version = in.upTo(Integer.MAX_VALUE);
      while (in.remaining() > FeedHeader.SIGNATURE_BYTES) {
        entries.put(
            in.text(),
            new Entry(
                in.upTo(Integer.MAX_VALUE),
                Math.max(1, in.upTo(Spans.MAX_SEQ)),
                Math.min(in.number(), Entry.NO_EARLIER)));
      }
      require(version > 0 && in.remaining() == FeedHeader.SIGNATURE_BYTES, "not an addendum");
      fingerprint = Digest.of(Hash.of(LABEL, encoded)).low();
    }
  }

  /** The next version, in which those entries stand in place of any with their names. */
  public Addendum with(Map<String, Entry> more, Identity author, Digest feed) {
    Map<String, Entry> all = new TreeMap<>(entries);
    all.putAll(more);
    Writer out = new Writer(128).number(version + 1);
    all.forEach((name, entry) ->
        out.text(name).number(entry.generation).number(entry.fromSeq).number(entry.earlierMs));
    return new Addendum(out.raw(author.sign(LABEL, statement(feed, out.toBytes()))).toBytes());
  }

  public boolean isSignedBy(Credential author, Digest feed) {
    int end = encoded.length - FeedHeader.SIGNATURE_BYTES;
    return author.verify(
        LABEL,
        statement(feed, Arrays.copyOf(encoded, end)),
        Arrays.copyOfRange(encoded, end, encoded.length));
  }

  private static byte[] statement(Digest feed, byte[] fields) {
    Writer out = new Writer(fields.length + 16);
    feed.write(out);
    return out.raw(fields).toBytes();
  }

  /** The fingerprint settles a tie, as between two that were signed before and after a restore. */
  public boolean isLaterThan(Addendum other) {
    return version == other.version ? fingerprint > other.fingerprint : version > other.version;
  }

  public Map<String, Entry> entries() {
    return Collections.unmodifiableMap(entries);
  }

  /** It is 0 for {@link #NONE}. */
  public long fingerprint() {
    return fingerprint;
  }

  /** The array is shared, and must not be changed. */
  public byte[] encoded() {
    return encoded;
  }
}
