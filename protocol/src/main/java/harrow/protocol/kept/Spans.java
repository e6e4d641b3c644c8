package harrow.protocol.kept;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of sequence numbers, held as ranges in the manner of TCP's selective acknowledgements. */
public final class Spans {
  /** Numbers run from 1 to this. */
  public static final int MAX_SEQ = Integer.MAX_VALUE - 1;

  /** So many fit an ask. Overflow closes the lowest hole. */
  public static final int MAX_SPANS = 2048;

  /** From each range's first number to its last. No two touch. */
  private final NavigableMap<Long, Long> spans = new TreeMap<>();

  public boolean contains(long seq) {
    return firstAbsent(seq) != seq;
  }

  /** The lowest number from that one on that is not in the set. */
  public long firstAbsent(long seq) {
    return spans.floorEntry(seq) instanceof Map.Entry<Long, Long> span
        ? Math.max(seq, span.getValue() + 1)
        : seq;
  }

  /** The lowest number above that absent one that is in the set, or else one beyond all numbers. */
  public long nextPresent(long seq) {
    return spans.higherKey(seq) instanceof Long first ? first : MAX_SEQ + 1L;
  }

  public void add(long seq) {
    add(seq, seq);
  }

  public void add(long first, long last) {
    long from =
        spans.floorEntry(first) instanceof Map.Entry<Long, Long> below
                && below.getValue() >= first - 1
            ? below.getKey()
            : first;
    NavigableMap<Long, Long> joined = spans.subMap(from, true, last + 1, true);
    long to = joined.isEmpty() ? last : Math.max(last, joined.lastEntry().getValue());
    joined.clear();
    spans.put(from, to);
    if (spans.size() > MAX_SPANS) {
      long lowest = spans.pollFirstEntry().getKey();
      spans.put(lowest, spans.pollFirstEntry().getValue());
    }
  }

  public void addAll(Spans other) {
    other.spans.forEach(this::add);
  }

  public void remove(long seq) {
    remove(seq, seq);
  }

  private void remove(long first, long last) {
    if (spans.floorEntry(last) instanceof Map.Entry<Long, Long> top && top.getValue() > last) {
      spans.put(last + 1, top.getValue());
    }
    if (spans.lowerEntry(first) instanceof Map.Entry<Long, Long> below
        && below.getValue() >= first) {
      spans.put(below.getKey(), first - 1);
    }
    spans.subMap(first, true, last, true).clear();
  }

  public void removeAll(Spans other) {
    other.spans.forEach(this::remove);
  }

  public boolean isEmpty() {
    return spans.isEmpty();
  }

  public long size() {
    return spans.entrySet().stream().mapToLong(span -> span.getValue() - span.getKey() + 1).sum();
  }

  /** The highest number, or 0. */
  public long last() {
    return spans.isEmpty() ? 0 : spans.lastEntry().getValue();
  }

  /** A copy of at most so many ranges, the highest. */
  public Spans highest(int count) {
    Spans copy = new Spans();
    spans.descendingMap().entrySet().stream()
        .limit(count)
        .forEach(span -> copy.spans.put(span.getKey(), span.getValue()));
    return copy;
  }

  public void write(Writer out) {
    NavigableMap<Long, Long> written = spans.size() > MAX_SPANS ? highest(MAX_SPANS).spans : spans;
    out.number(written.size());
    long end = 0;
    for (Map.Entry<Long, Long> span : written.entrySet()) {
      out.number(span.getKey() - end - 1).number(span.getValue() - span.getKey());
      end = span.getValue();
    }
  }

  public static Spans read(Reader in) {
    Spans set = new Spans();
    for (int left = in.upTo(MAX_SPANS); left > 0; left--) {
      long first = set.last() + 1 + in.upTo(MAX_SEQ);
      long last = first + in.upTo(MAX_SEQ);
      require(last <= MAX_SEQ, "number too large");
      set.add(first, last);
    }
    return set;
  }
}
