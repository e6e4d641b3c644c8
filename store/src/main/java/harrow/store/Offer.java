package harrow.store;

import harrow.protocol.station.Contact;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.List;

/**
 * Tells a neighbour what this node holds, so that it can fetch what it lacks (X6).
 *
 * @param session changes when the sender has forgotten all that the receiver told it
 * @param gathered how much the sender has from the members beyond it
 * @param sources with {@link Gathered#RECORDS}, whose records those are
 * @param fingerprints one for each kind of record or feed, or none if the sender's disk cannot be
 *     read
 * @param failing whether the sender cannot store, or only slowly, and so is not to be waited for
 * @param slow whether its commits take long, even if the others cannot do without it
 * @param detours whom to exchange with in its place
 * @param bypass whether the sender turns to the receiver to get around members that may not hold
 *     some kept messages (H5)
 * @param second {@link SecondEcho.Round#NONE} if the last one stands
 */
record Offer(
    long session,
    Gathered gathered,
    Echo.Sources sources,
    Clocks clocks,
    List<Long> fingerprints,
    boolean failing,
    boolean slow,
    List<String> detours,
    boolean bypass,
    SecondEcho.Round second) {
  static final int MAX_DETOURS = 8;
  private static final int MAX_KINDS = 16;
  private static final int FAILING = 1;
  private static final int SLOW = 2;

  /** The stages of an echo over the group's tree. Each includes those before it. */
  enum Gathered {
    NOTHING,
    CLOCKS,
    RECORDS
  }

  boolean hasSecond() {
    return !second.equals(SecondEcho.Round.NONE);
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] encode() {
    Writer out =
        new Writer(64).number(session).number(2 * gathered.ordinal() + (sources.isWhole() ? 1 : 0));
    sources.write(out);
    clocks.writeFirst(out);
    out.list(fingerprints, (each, to) -> to.id(each));
    out.number((failing ? FAILING : 0) | (slow ? SLOW : 0))
        .list(detours, (each, to) -> to.text(each))
        .flag(bypass);

    if (!sources.hung().isEmpty() || clocks.differ() || hasSecond()) {
      out.blob(sources.hung().toByteArray());
    }
    if (clocks.differ() || hasSecond()) {
      clocks.writeRest(out);
    }
    if (hasSecond()) {
      second.write(out, sources);
    }
    return out.toBytes();
  }

  @SuppressWarnings("EnumOrdinal")
  static Offer read(Reader in) {
    long session = in.number();
    int stage = in.upTo(2 * Gathered.values().length - 1);
    Gathered gathered = Gathered.values()[stage / 2];
    Echo.Sources sources = Echo.Sources.read(in, stage % 2 == 1);
    Clocks clocks = Clocks.readFirst(in);
    List<Long> fingerprints = in.list(MAX_KINDS, Reader::id);
    int disk = in.upTo(FAILING | SLOW);
    List<String> detours = in.list(MAX_DETOURS, Contact::readName);
    boolean bypass = in.flag();
    if (in.remaining() > 0) {
      sources.hung().or(BitSet.valueOf(in.blob()));
    }
    return new Offer(
        session,
        gathered,
        sources,
        clocks.withRest(in),
        fingerprints,
        (disk & FAILING) != 0,
        (disk & SLOW) != 0,
        detours,
        bypass,
        in.remaining() > 0 ? SecondEcho.Round.read(in, sources) : SecondEcho.Round.NONE);
  }
}
