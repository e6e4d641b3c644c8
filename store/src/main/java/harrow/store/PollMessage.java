package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Digest;
import harrow.store.kept.Spans;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A poll as it travels (H7).
 *
 * @param places those of the members of that view who are to answer
 * @param question null if it asks for receipts
 */
record PollMessage(
    long id, long view, Digest feed, long seq, BitSet places, Listing.@Nullable Question question) {
  private static final int MAX_MEMBERS = 1 << 13;

  boolean asks(String name, List<String> members) {
    int place = members.indexOf(name);
    return place >= 0 && places.get(place);
  }

  byte[] encode() {
    Writer out = new Writer(64).id(id).id(view);
    feed.write(out);
    out.number(seq).blob(places.toByteArray());
    if (question != null) {
      question.write(out);
    }
    return out.toBytes();
  }

  static PollMessage read(Reader in) {
    return new PollMessage(
        in.id(),
        in.id(),
        Digest.read(in),
        in.upTo(Spans.MAX_SEQ),
        BitSet.valueOf(in.raw(in.upTo(MAX_MEMBERS / Byte.SIZE))),
        in.remaining() > 0 ? Listing.Question.read(in) : null);
  }
}
