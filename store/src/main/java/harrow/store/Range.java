package harrow.store;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/** The positions from {@code from} up to, but not including, {@code to}. It is never empty. */
public record Range(long from, long to) {
  private static final int SPLIT_BITS = 4;

  static final int MAX_PARTS = 1 << SPLIT_BITS;

  /** All the positions of one kind of record or feed. */
  static Range ofKind(long code) {
    return new Range(code << RecordKind.POSITION_BITS, (code + 1) << RecordKind.POSITION_BITS);
  }

  /** Cuts it at multiples of a power of 16, so that a storage can keep the sums of such blocks. */
  List<Range> split() {
    int differingBits = Long.SIZE - Long.numberOfLeadingZeros(from ^ (to - 1));
    int shift = Math.max(0, differingBits - 1) / SPLIT_BITS * SPLIT_BITS;
    List<Range> parts = new ArrayList<>(MAX_PARTS);
    for (long block = from >> shift; block <= (to - 1) >> shift; block++) {
      parts.add(new Range(Math.max(from, block << shift), Math.min(to, (block + 1) << shift)));
    }
    return parts;
  }

  boolean contains(long position) {
    return from <= position && position < to;
  }

  void write(Writer out) {
    out.id(from).id(to);
  }

  static Range read(Reader in) {
    Range range = new Range(in.id(), in.id());
    long end = 1L << (RecordKind.POSITION_BITS + SPLIT_BITS);
    require(0 <= range.from && range.from < range.to && range.to <= end, "not a range");
    return range;
  }
}
