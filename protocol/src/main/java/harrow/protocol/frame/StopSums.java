package harrow.protocol.frame;

import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The signers' word that they will never send in a view again, as one sum of their tags for each
 * member in a block of its places (V17). A leaver checks only one sum, so 32 bits leave a liar one
 * guess in four billion.
 */
public record StopSums(BitSet signers, List<Integer> sums) {
  /**
   * Nobody knows who is about to leave, so tags are made for a leaver's neighbours in the roster
   * too, and a site that stops needs few echoes. This many take a fifth of a packet, and their pair
   * keys take half of one poll's quota (O11).
   */
  public static final int BLOCK = 64;

  /** It speaks for nobody, and says only that its sender need not be waited for. */
  public static StopSums none() {
    return new StopSums(new BitSet(), List.of());
  }

  /** The first place in the block of that one. */
  public static int blockOf(int place) {
    return place - place % BLOCK;
  }

  public int sumFor(int place) {
    return at(place % BLOCK);
  }

  private int at(int offset) {
    return offset < sums.size() ? sums.get(offset) : 0;
  }

  /** The two must have no signer in common. */
  public StopSums plus(StopSums other) {
    BitSet both = (BitSet) signers.clone();
    both.or(other.signers);
    int size = Math.max(sums.size(), other.sums.size());
    return new StopSums(both, IntStream.range(0, size).mapToObj(i -> at(i) + other.at(i)).toList());
  }

  void write(Writer out) {
    out.bits(signers)
        .list(
            sums, (sum, each) -> each.raw(ByteBuffer.allocate(Integer.BYTES).putInt(sum).array()));
  }

  static StopSums read(Reader in) {
    return new StopSums(
        in.bits(Roster.MAX_MEMBERS),
        in.list(BLOCK, each -> ByteBuffer.wrap(each.raw(Integer.BYTES)).getInt()));
  }
}
