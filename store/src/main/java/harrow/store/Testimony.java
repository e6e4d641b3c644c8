package harrow.store;

import harrow.protocol.api.Payload;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Spans;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A recipient's word to a feed's author that it knew a device which the list leaves out (H11). Like
 * a {@linkplain Keys tombstone}, it travels as a claim without a claimant.
 *
 * @param serial that of the device's registration
 * @param fromSeq the witness had not heard of that when the messages before this one were sent
 * @param knownMs for how long it had known of it when it signed
 * @param isDated whether the message {@code fromSeq} was surely sent after that, by its signer's
 *     {@link Freshness}. Any recipient may add this to another's word.
 */
record Testimony(int generation, int serial, long fromSeq, long knownMs, boolean isDated) {
  /** Its groups are the feed's key and the device. */
  static final Pattern KEY = Pattern.compile("omitted ([0-9a-f]{16}) (.+)");

  static String keyOf(Feed feed, String device) {
    return "omitted " + HexFormat.of().toHexDigits(feed.key()) + " " + device;
  }

  /**
   * Null unless its witness may have some of the feed itself. Such a one could give those messages
   * away in any case, so its word gains a thief nothing.
   */
  static @Nullable Testimony in(Held held, Feed feed, Entitlement entitlement) {
    long ownFromSeq = entitlement.firstFor(feed, held.author().name(), held.author().generation());
    if (ownFromSeq == Entitlement.NONE || !Keys.isTombstone(held.record().content())) {
      return null;
    }
    try {
      Reader in = new Reader(held.record().draft().payload().bytes());
      return new Testimony(
          in.upTo(Integer.MAX_VALUE),
          in.upTo(Integer.MAX_VALUE),
          Math.max(ownFromSeq, in.upTo(Spans.MAX_SEQ)),
          LiveRecord.readAgeMs(in),
          in.remaining() > 0 && in.flag());
    } catch (MalformedException _) {
      return null;
    }
  }

  Draft about(Feed feed, String device, long lifetimeS) {
    Writer out = new Writer(16).number(generation).number(serial).number(fromSeq).number(knownMs);
    out.flag(isDated);
    return new Draft(keyOf(feed, device), new Payload(out.toBytes(), false), false, lifetimeS);
  }

  /** It only ever goes one way, so two witnesses cannot replace each other's word for ever. */
  boolean improvesOn(Testimony other) {
    if (generation != other.generation) {
      return generation > other.generation;
    }
    if (serial != other.serial) {
      return serial > other.serial;
    }
    return fromSeq == other.fromSeq ? isDated && !other.isDated : fromSeq < other.fromSeq;
  }
}
