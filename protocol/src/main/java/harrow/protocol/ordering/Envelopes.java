package harrow.protocol.ordering;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Aead;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Seals and opens one view's messages. */
final class Envelopes {
  /**
   * A longer payload goes in pieces, each an entry of its own (O15). A relay can pass on nothing of
   * an entry before it has all, and this takes half a second on the thinnest uplink.
   */
  static final int PIECE_BYTES = 4 << 10;

  /** The bits of an entry's first number. */
  private static final int TEXT = 1;

  private static final int UNFINISHED = 2;
  private static final int CONTINUED = 4;
  private static final int DATED = 8;
  private static final int STORED = 16;
  private static final int SIGNED = 32;
  private static final int INTRODUCED = 64;
  private static final int OBJECTION = 128;
  private static final int PRESUMED = 256;

  /** What a message says. It has ages only if its sender dated it. */
  record Content(Payload payload, Dating.@Nullable Ages ages) {}

  /** A whole message or objection, and whether its signature was checked and is true. */
  record Opened(Content content, boolean proved, boolean objection) {}

  private final Signatures signatures;
  private final ViewKey key;

  private final int me;

  private final long[] lastOpened;
  private final Pieces pieces = new Pieces();

  Envelopes(Signatures signatures, ViewKey key, int members, int me) {
    this.signatures = signatures;
    this.key = key;
    this.me = me;
    lastOpened = new long[members * Entry.LANES_EACH];
  }

  static boolean seemsUnfinished(Entry entry) {
    return entry.sealed().length == 1 + PIECE_BYTES + Aead.TAG_BYTES;
  }

  List<Entry> seal(Priority priority, Content content, boolean behind) {
    int bits =
        !signatures.shouldSign(priority, behind)
            ? 0
            : signatures.shouldIntroduce(priority) ? SIGNED | INTRODUCED : SIGNED;
    return seal(priority, content, bits);
  }

  /** It is short enough for one entry. */
  Entry sealObjection(byte[] objections) {
    return seal(
            Priority.URGENT,
            new Content(new Payload(objections, false), null),
            SIGNED | INTRODUCED | OBJECTION)
        .getFirst();
  }

  /** The signature is in the last piece, and covers them all. */
  private List<Entry> seal(Priority priority, Content content, int kind) {
    byte[] bytes = content.payload.bytes();
    List<Entry> entries = new ArrayList<>(1);
    int from = 0;
    for (; bytes.length - from > PIECE_BYTES; from += PIECE_BYTES) {
      Writer piece = new Writer(PIECE_BYTES + 1).number(UNFINISHED | (from > 0 ? CONTINUED : 0));
      entries.add(seal(priority, piece.raw(bytes, from, PIECE_BYTES)));
    }
    Writer last = new Writer(bytes.length - from + 1);
    describe(content, kind | (from > 0 ? CONTINUED : 0), last);
    if ((kind & INTRODUCED) != 0) {
      last.blob(signatures.credential());
    }
    if ((kind & SIGNED) != 0) {
      int lane = Entry.lane(me, priority);
      last.blob(signatures.sign(statement(lane, key.nextCounter(lane), kind, content)));
    }
    entries.add(seal(priority, last.raw(bytes, from, bytes.length - from)));
    return entries;
  }

  private static void describe(Content content, int bits, Writer out) {
    int form = (content.payload.text() ? TEXT : 0) | (content.payload.stored() ? STORED : 0);
    form |= content.payload.presumed() ? PRESUMED : 0;
    out.number(bits | form | (content.ages == null ? 0 : DATED));
    if (content.ages != null) {
      content.ages.write(out);
    }
  }

  private Entry seal(Priority priority, Writer plain) {
    int lane = Entry.lane(me, priority);
    long counter = key.nextCounter(lane);
    return new Entry(me, priority, counter, key.seal(lane, plain.finish()));
  }

  /** It takes a counter, so that it is repeated and numbered as a message is (O2). */
  Entry marker() {
    return Entry.marker(me, key.skipCounter(Entry.lane(me, Priority.URGENT)));
  }

  /**
   * The message that this entry completes, if any. Throws for a forgery or a repeat. Given one
   * order, every member comes to the same verdict.
   */
  @Nullable Opened open(Entry entry, boolean sealedHere) {
    int lane = entry.lane();
    require(lane < lastOpened.length && entry.counter() > lastOpened[lane], "a repeat");
    Reader in =
        new Reader(
            key.open(lane, entry.counter(), entry.sealed())
                .orElseThrow(() -> new MalformedException("not sealed in this view")));
    int bits = in.upTo(2 * PRESUMED - 1);
    boolean continued = (bits & CONTINUED) != 0;
    if ((bits & UNFINISHED) != 0) {
      require(in.remaining() == PIECE_BYTES, "a short piece");
      pieces.add(entry, continued, in.raw(PIECE_BYTES));
      lastOpened[lane] = entry.counter();
      return null;
    }
    Opened opened = read(entry, bits, sealedHere, in);
    lastOpened[lane] = entry.counter();
    return opened;
  }

  Pieces pieces() {
    return pieces;
  }

  private Opened read(Entry entry, int bits, boolean sealedHere, Reader in) {
    Dating.Ages ages = (bits & DATED) == 0 ? null : Dating.Ages.read(in);
    if ((bits & INTRODUCED) != 0) {
      signatures.onIntroduced(entry.sender(), in.blob());
    }
    byte[] signature = (bits & SIGNED) == 0 ? null : in.blob();
    byte[] bytes = pieces.finish(entry, (bits & CONTINUED) != 0, in.raw(in.remaining()));
    Content content =
        new Content(
            new Payload(bytes, (bits & TEXT) != 0, (bits & STORED) != 0, (bits & PRESUMED) != 0),
            ages);
    require(bytes.length <= content.payload.maxBytes(), "payload too long");
    boolean objection = (bits & OBJECTION) != 0;
    if (!sealedHere) {
      signatures.onReceived();
    }
    if (objection || signatures.areRequired()) {
      require(
          signature != null
              && signatures.isSignedBy(entry.sender(), statement(entry, bits, content), signature),
          "not signed by its sender");
      return new Opened(content, true, objection);
    }
    return new Opened(
        content,
        sealedHere
            || (signature != null
                && signatures.proves(entry, () -> statement(entry, bits, content), signature)),
        false);
  }

  private byte[] statement(Entry entry, int bits, Content content) {
    return statement(entry.lane(), entry.counter(), bits, content);
  }

  private byte[] statement(int lane, long counter, int bits, Content content) {
    byte[] bytes = content.payload.bytes();
    Writer out = new Writer(64 + bytes.length).raw(key.commitment()).number(lane).number(counter);
    describe(content, bits & OBJECTION, out);
    return out.raw(bytes).toBytes();
  }
}
