package harrow.protocol.ordering;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Aead;
import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.frame.Entry;
import harrow.protocol.keytree.ViewKey;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Seals and opens one view's messages. If any member asks for it, each also bears its sender's
 * signature, and the first of each lane bears its credential (O7).
 */
final class Envelopes {
  /**
   * A longer payload goes in pieces, each an entry of its own (O15). A relay can pass on nothing of
   * an entry before it has all, and this takes half a second on the thinnest uplink.
   */
  static final int PIECE_BYTES = 4 << 10;

  private static final String LABEL = "harrow message";

  /** The bits of an entry's first byte. */
  private static final int TEXT = 1;

  private static final int UNFINISHED = 2;
  private static final int CONTINUED = 4;
  private static final int DATED = 8;
  private static final int STORED = 16;

  /** What a message says. It has ages only if its sender dated it. */
  record Content(Payload payload, Dating.@Nullable Ages ages) {}

  private final Identity identity;
  private final String group;
  private final ViewKey key;
  private final Roster roster;
  private final int me;
  private final boolean signed;
  private final long[] lastOpened;
  private final Pieces pieces = new Pieces();
  private final Set<Priority> introduced = EnumSet.noneOf(Priority.class);
  private final Map<Integer, Credential> credentials = new HashMap<>();

  Envelopes(Identity identity, String group, ViewKey key, Roster roster, int me) {
    this.identity = identity;
    this.group = group;
    this.key = key;
    this.roster = roster;
    this.me = me;
    boolean anyWants = false;
    for (Member member : roster.members()) {
      anyWants |= member.wantsSignatures();
    }
    signed = anyWants;
    lastOpened = new long[roster.size() * Entry.LANES_EACH];
  }

  static boolean seemsUnfinished(Entry entry) {
    return entry.sealed().length == 1 + PIECE_BYTES + Aead.TAG_BYTES;
  }

  boolean areSigned() {
    return signed;
  }

  /** The signature is in the last piece, and covers them all. */
  List<Entry> seal(Priority priority, Content content) {
    byte[] bytes = content.payload.bytes();
    List<Entry> entries = new ArrayList<>(1);
    int from = 0;
    for (; bytes.length - from > PIECE_BYTES; from += PIECE_BYTES) {
      Writer piece = new Writer(PIECE_BYTES + 1).number(UNFINISHED | (from > 0 ? CONTINUED : 0));
      entries.add(seal(priority, piece.raw(Arrays.copyOfRange(bytes, from, from + PIECE_BYTES))));
    }
    Writer last = new Writer(bytes.length - from + 1);
    describe(content, from > 0 ? CONTINUED : 0, last);
    if (signed) {
      if (introduced.add(priority)) {
        last.blob(identity.credential().encode());
      }
      int lane = Entry.lane(me, priority);
      last.blob(identity.sign(LABEL, statement(lane, key.nextCounter(lane), content)));
    }
    entries.add(seal(priority, last.raw(Arrays.copyOfRange(bytes, from, bytes.length))));
    return entries;
  }

  private static void describe(Content content, int bits, Writer out) {
    int form = (content.payload.text() ? TEXT : 0) | (content.payload.stored() ? STORED : 0);
    out.number(bits | form | (content.ages == null ? 0 : DATED));
    if (content.ages != null) {
      content.ages.write(out);
    }
  }

  private Entry seal(Priority priority, Writer plain) {
    int lane = Entry.lane(me, priority);
    long counter = key.nextCounter(lane);
    return new Entry(me, priority, counter, key.seal(lane, plain.toBytes()));
  }

  /** It takes a counter, so that it is repeated and numbered as a message is (O2). */
  Entry marker() {
    return Entry.marker(me, key.skipCounter(Entry.lane(me, Priority.URGENT)));
  }

  /**
   * The message that this entry completes, if any. Throws for a forgery or a repeat. Given one
   * order, every member comes to the same verdict.
   */
  @Nullable Content open(Entry entry) {
    int lane = entry.lane();
    require(lane < lastOpened.length && entry.counter() > lastOpened[lane], "a repeat");
    Reader in =
        new Reader(
            key.open(lane, entry.counter(), entry.sealed())
                .orElseThrow(() -> new MalformedException("not sealed in this view")));
    int bits = in.upTo(TEXT | UNFINISHED | CONTINUED | DATED | STORED);
    boolean continued = (bits & CONTINUED) != 0;
    if ((bits & UNFINISHED) != 0) {
      require(in.remaining() == PIECE_BYTES, "a short piece");
      pieces.add(entry, continued, in.raw(PIECE_BYTES));
      return null;
    }
    Dating.Ages ages = (bits & DATED) == 0 ? null : Dating.Ages.read(in);
    Content content = read(entry, bits, continued, ages, in);
    lastOpened[lane] = entry.counter();
    return content;
  }

  Pieces pieces() {
    return pieces;
  }

  private Content read(
      Entry entry, int bits, boolean continued, Dating.@Nullable Ages ages, Reader in) {
    if (signed && lastOpened[entry.lane()] == 0) {
      identity
          .authority()
          .check(in.blob())
          .filter(roster.get(entry.sender())::holds)
          .filter(credential -> credential.grants(group))
          .ifPresent(credential -> credentials.put(entry.sender(), credential));
    }
    byte[] signature = signed ? in.blob() : null;
    byte[] bytes = pieces.finish(entry, continued, in.raw(in.remaining()));
    Payload payload = new Payload(bytes, (bits & TEXT) != 0, (bits & STORED) != 0);
    Content content = new Content(payload, ages);
    if (signature != null) {
      Credential credential = credentials.get(entry.sender());
      require(
          credential != null
              && credential.verify(
                  LABEL, statement(entry.lane(), entry.counter(), content), signature),
          "not signed by its sender");
    }
    return content;
  }

  private byte[] statement(int lane, long counter, Content content) {
    byte[] bytes = content.payload.bytes();
    Writer out = new Writer(64 + bytes.length).raw(key.commitment()).number(lane).number(counter);
    describe(content, 0, out);
    return out.raw(bytes).toBytes();
  }
}
