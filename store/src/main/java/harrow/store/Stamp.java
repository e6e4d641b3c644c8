package harrow.store;

import java.util.HexFormat;

/**
 * A record's place among those of its key (X2).
 *
 * @param timeUs a reading of its author's hybrid logical clock, never negative
 * @param digest a hash of its author's signature, which breaks ties and identifies the record
 */
public record Stamp(long timeUs, long digest) {
  public boolean isAfter(Stamp other) {
    return timeUs != other.timeUs
        ? timeUs > other.timeUs
        : Long.compareUnsigned(digest, other.digest) > 0;
  }

  /** Undoes {@link #text}, or throws {@link IllegalArgumentException}. */
  public static Stamp parse(String text) {
    if (!text.matches("[0-7][0-9a-f]{15}-[0-9a-f]{16}")) {
      throw new IllegalArgumentException("that is not a stamp");
    }
    return new Stamp(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 17, 33));
  }

  /** Its form for clients, in which a higher stamp is a greater string. */
  public String text() {
    return HexFormat.of().toHexDigits(timeUs) + "-" + HexFormat.of().toHexDigits(digest);
  }
}
