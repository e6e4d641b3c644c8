package harrow.protocol.frame;

import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** The sum of some members' tags for the sender of the entry at one position of a view (A2). */
public record TagSum(int sender, long position, long sum) {
  /**
   * Tags are added modulo this prime. Under XOR a tag that came by two routes would cancel itself,
   * and modulo a power of two a liar could shorten a tag by claiming it many times.
   */
  private static final long PRIME = (1L << 61) - 1;

  /** Any 64 bits as a number that can be added. */
  public static long reduce(long bits) {
    return plus(bits & PRIME, bits >>> 61);
  }

  public static long plus(long one, long other) {
    long sum = one + other;
    return sum >= PRIME ? sum - PRIME : sum;
  }

  void write(Writer out) {
    out.number(sender).number(position).id(sum);
  }

  static TagSum read(Reader in) {
    return new TagSum(in.upTo(Roster.MAX_MEMBERS), in.number(), reduce(in.id()));
  }
}
