package harrow.store.kept;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Hash;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** A file that a kept message stands for. Its parts are the messages of another feed (H8). */
public record Attachment(String name, long bytes, byte[] sha256, Digest feed, int parts) {
  public static final int MAX_BYTES = 100 << 20;
  public static final int MAX_NAME_BYTES = 255;

  /** A cut loses at most this much, and a part's signature adds half a percent. */
  public static final int PART_BYTES = 16 << 10;

  /** About how much of the file so many parts hold. */
  public long bytesIn(long someParts) {
    return someParts >= parts ? bytes : bytes * someParts / parts;
  }

  void write(Writer out) {
    feed.write(out.text(name).number(bytes).raw(sha256));
    out.number(parts);
  }

  static Attachment read(Reader in) {
    return new Attachment(
        new String(in.raw(in.upTo(MAX_NAME_BYTES)), UTF_8),
        in.upTo(MAX_BYTES),
        in.raw(Hash.BYTES),
        Digest.read(in),
        in.upTo(MAX_BYTES));
  }
}
