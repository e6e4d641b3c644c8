package harrow.store;

import harrow.protocol.api.Bulk;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Digest;
import harrow.store.kept.Spans;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  /** The same poll in another view, given the members of its own. */
  PollMessage in(Bulk.View other, List<String> members) {
    if (other.id() == view) {
      return this;
    }
    Set<String> asked =
        places.get(0, members.size()).stream().mapToObj(members::get).collect(Collectors.toSet());
    BitSet moved = new BitSet();
    IntStream.range(0, other.members().size())
        .filter(place -> asked.contains(other.members().get(place)))
        .forEach(moved::set);
    return new PollMessage(id, other.id(), feed, seq, moved, question);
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
