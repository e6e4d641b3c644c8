package harrow.protocol.roster;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A member's reluctance to leave the parent that it has (T13). A move feeds it twice for a while,
 * and holds up its receipts. As in BGP's flap damping, each recent move adds to the reluctance, so
 * a child that tips the balance wherever it goes comes to rest.
 *
 * @param moves how often it has lately moved because of load
 */
public record Loyalty(@Nullable Member parent, double moves) {
  public static final Loyalty NONE = new Loyalty(null, 0);

  /** What that parent's price is multiplied by. */
  double discountFor(Member other) {
    return Objects.equals(other, parent) ? 0.6 * StrictMath.pow(0.7, moves) : 1;
  }
}
