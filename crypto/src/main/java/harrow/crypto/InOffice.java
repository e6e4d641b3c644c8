package harrow.crypto;

import java.util.Comparator;

/**
 * The earlier deputies for a name that the end of a later one leaves able to revoke it (R8): those
 * whose warrants' last generations lie in this range.
 */
public record InOffice(int first, int last) {
  public static final InOffice NONE = new InOffice(Integer.MAX_VALUE, Integer.MIN_VALUE);

  static final int BYTES = 2 * Integer.BYTES;

  /**
   * It is the earliest run of deputies in office, so each further end moves it on in this order.
   */
  static final Comparator<InOffice> BY_AGE =
      Comparator.comparingInt(InOffice::first)
          .thenComparing(InOffice::last, Comparator.reverseOrder());

  public boolean has(Warrant warrant) {
    return first <= warrant.lastGeneration() && warrant.lastGeneration() <= last;
  }
}
