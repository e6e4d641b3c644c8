package harrow.store.kept;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;

/**
 * A set of sequence numbers, held as ranges in the manner of TCP's selective acknowledgements. It
 * is exact however many ranges it has. Whoever needs a bound sends or keeps a part of it.
 */
public final class Spans {
  /** Numbers run from 1 to this. */
  public static final int MAX_SEQ = Integer.MAX_VALUE - 1;

  /** So many ranges fit an ask. */
  public static final int MAX_SPANS = 2048;

  /** An inversion list: each range's first number, and then the one after its last. */
  private int[] edges = new int[2];

  private int length;

  public boolean contains(long seq) {
    return edgesUpTo(seq) % 2 == 1;
  }

  /** The lowest number from that one on that is not in the set. */
  public long firstAbsent(long seq) {
    int at = edgesUpTo(seq);
    return at % 2 == 1 ? edges[at] : seq;
  }

  /** The lowest number above that absent one that is in the set, or else one beyond all numbers. */
  public long nextPresent(long seq) {
    int at = roundUp(edgesUpTo(seq));
    return at < length ? edges[at] : MAX_SEQ + 1L;
  }

  private int edgesUpTo(long seq) {
    int found = Arrays.binarySearch(edges, 0, length, Math.clamp(seq, -1, Integer.MAX_VALUE));
    return found >= 0 ? found + 1 : -found - 1;
  }

  private static int roundUp(int edge) {
    return edge + edge % 2;
  }

  public void add(long seq) {
    add(seq, seq);
  }

  public void add(long first, long last) {
    set(first, last, true);
  }

  public void remove(long seq) {
    remove(seq, seq);
  }

  public void remove(long first, long last) {
    set(first, last, false);
  }

  private void set(long first, long last, boolean present) {
    if (first > last) {
      return;
    }
    int before = edgesUpTo(first - 1);
    int after = edgesUpTo(last + 1);
    boolean opens = (before % 2 == 1) != present;
    boolean closes = (after % 2 == 1) != present;
    int rest = before + (opens ? 1 : 0) + (closes ? 1 : 0);
    if (rest + length - after > edges.length) {
      edges = Arrays.copyOf(edges, 2 * edges.length + 2);
    }
    System.arraycopy(edges, after, edges, rest, length - after);
    length += rest - after;
    if (opens) {
      edges[before] = (int) first;
    }
    if (closes) {
      edges[rest - 1] = (int) (last + 1);
    }
  }

  public void addAll(Spans other) {
    setAll(other, true);
  }

  public void removeAll(Spans other) {
    setAll(other, false);
  }

  /** A merge, since both may be long. */
  private void setAll(Spans other, boolean present) {
    int[] merged = new int[length + other.length];
    int count = 0;
    for (int ours = 0, theirs = 0; ours < length || theirs < other.length; ) {
      long edge = Math.min(edgeAt(ours), other.edgeAt(theirs));
      ours += edgeAt(ours) == edge ? 1 : 0;
      theirs += other.edgeAt(theirs) == edge ? 1 : 0;
      if ((theirs % 2 == 1 ? present : ours % 2 == 1) != (count % 2 == 1)) {
        merged[count++] = (int) edge;
      }
    }
    edges = merged;
    length = count;
  }

  private long edgeAt(int at) {
    return at < length ? edges[at] : Long.MAX_VALUE;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public int ranges() {
    return length / 2;
  }

  public long size() {
    long size = 0;
    for (int at = 0; at < length; at += 2) {
      size += edges[at + 1] - edges[at];
    }
    return size;
  }

  /** The highest number, or 0. */
  public long last() {
    return isEmpty() ? 0 : edges[length - 1] - 1;
  }

  public Spans copy() {
    return part(0, length);
  }

  /** A copy of at most so many ranges, the highest. */
  public Spans highest(int count) {
    return downFrom(MAX_SEQ, count);
  }

  /** A copy of at most so many ranges, the highest that begin at that number or below it. */
  public Spans downFrom(long seq, int count) {
    int to = roundUp(edgesUpTo(seq));
    return part(to - 2 * Math.min(count, to / 2), to);
  }

  /** A copy of at most so many ranges, the lowest that end at that number or above it. */
  public Spans upFrom(long seq, int count) {
    int from = edgesUpTo(seq) / 2 * 2;
    return part(from, from + 2 * Math.min(count, (length - from) / 2));
  }

  private Spans part(int from, int to) {
    Spans part = new Spans();
    part.edges = Arrays.copyOfRange(edges, from, to);
    part.length = to - from;
    return part;
  }

  public void write(Writer out) {
    out.number(ranges());
    for (int at = 0; at < length; at += 2) {
      out.number(edges[at] - (at == 0 ? 1 : edges[at - 1])).number(edges[at + 1] - 1 - edges[at]);
    }
  }

  /** Reads what another node has sent, which has at most {@link #MAX_SPANS} ranges. */
  public static Spans read(Reader in) {
    return read(in, MAX_SPANS);
  }

  /** Reads what this node has saved. */
  public static Spans readAll(Reader in) {
    return read(in, MAX_SEQ);
  }

  private static Spans read(Reader in, int maxRanges) {
    Spans set = new Spans();
    for (int left = in.upTo(maxRanges); left > 0; left--) {
      long first = set.last() + 1 + in.upTo(MAX_SEQ);
      long last = first + in.upTo(MAX_SEQ);
      require(last <= MAX_SEQ, "number too large");
      set.add(first, last);
    }
    return set;
  }
}
