package harrow.protocol.frame;

import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whose tags a sum holds, by their places in a view, and how many times each (A2). A member that
 * hangs from two parents is counted by both, so this is a multiset.
 */
public final class Signers {

  public static final Signers NOBODY = new Signers(new ArrayList<>());

  /**
   * Only eight moves at once, one above another, could make a count overflow. The sum then fails.
   */
  private static final int MAX_PLANES = 8;

  private static final int PLANE_OVERHEAD_BYTES = 40;

  /** A subtree's signers are a few runs. Longer forms are not kept, and so need no bound (O9). */
  private static final int MOST_KEPT_BYTES = 64;

  private final List<BitSet> planes;

  /** Every acknowledgement repeats its signers, so they are written and compared in this form. */
  private final byte @Nullable [] encoded;

  /** Bit k of a member's count is its bit in plane k. They are shared, and never changed. */
  public Signers(List<BitSet> planes) {
    this.planes = planes;
    byte[] bytes = encode(planes);
    encoded = bytes.length <= MOST_KEPT_BYTES ? bytes : null;
  }

  public List<BitSet> planes() {
    return planes;
  }

  public static Signers of(BitSet places) {
    // While all planes are in one class of list, no call to them goes through an interface table.
    return new Signers(new ArrayList<>(List.of(places)));
  }

  public static Signers of(int place) {
    BitSet one = new BitSet();
    one.set(place);
    return of(one);
  }

  /** Adds the counts of all members at once, as a ripple-carry adder does. */
  public Signers plus(Signers other) {
    List<BitSet> sum = new ArrayList<>(1);
    BitSet carry = new BitSet();
    int width = Math.max(planes.size(), other.planes.size());
    for (int k = 0; k < MAX_PLANES && (k < width || !carry.isEmpty()); k++) {
      BitSet digit = carry;
      carry = new BitSet();
      addPlane(k, digit, carry);
      other.addPlane(k, digit, carry);
      sum.add(digit);
    }
    // A count that wrapped to nought would hide its member from a trace (A8).
    for (BitSet digit : sum) {
      digit.or(carry);
    }
    return new Signers(sum);
  }

  private void addPlane(int k, BitSet digit, BitSet carry) {
    if (k < planes.size()) {
      BitSet both = (BitSet) digit.clone();
      both.and(planes.get(k));
      carry.or(both);
      digit.xor(planes.get(k));
    }
  }

  public int countOf(int place) {
    int count = 0;
    for (int k = 0; k < planes.size(); k++) {
      count |= planes.get(k).get(place) ? 1 << k : 0;
    }
    return count;
  }

  /**
   * Those of two sets add up to that of their {@link #plus}. So parts that make the whole view,
   * each member once, can be told from any others that honest members send.
   */
  public int checksum() {
    BitSet places = places();
    int sum = 0;
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      sum += countOf(place) * scramble(place + 1);
    }
    return sum;
  }

  /** The finalizer of MurmurHash3. */
  private static int scramble(int value) {
    int mixed = (value ^ value >>> 16) * 0x85ebca6b;
    mixed = (mixed ^ mixed >>> 13) * 0xc2b2ae35;
    return mixed ^ mixed >>> 16;
  }

  /** Whether all have places in a view of that size. */
  public boolean areAmong(int members) {
    for (BitSet plane : planes) {
      if (plane.length() > members) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Signers that && Arrays.equals(encoded(), that.encoded()));
  }

  @Override
  public int hashCode() {
    return planes.hashCode();
  }

  /** Those who are counted at all. */
  public BitSet places() {
    BitSet all = new BitSet();
    planes.forEach(all::or);
    return all;
  }

  /** About the memory that it takes. */
  public int weight() {
    int bytes = 0;
    for (BitSet plane : planes) {
      bytes += PLANE_OVERHEAD_BYTES + plane.length() / Byte.SIZE;
    }
    return bytes;
  }

  @Override
  public String toString() {
    return planes.toString();
  }

  void write(Writer out) {
    out.raw(encoded());
  }

  private byte[] encoded() {
    return encoded != null ? encoded : encode(planes);
  }

  private static byte[] encode(List<BitSet> planes) {
    return new Writer(16).list(planes, (plane, out) -> out.bits(plane)).toBytes();
  }

  static Signers read(Reader in) {
    return new Signers(in.list(MAX_PLANES, each -> each.bits(Roster.MAX_MEMBERS)));
  }
}
