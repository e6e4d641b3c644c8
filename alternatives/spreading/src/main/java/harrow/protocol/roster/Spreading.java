package harrow.protocol.roster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A shape between sites that depends on their number alone, in place of T2 and T10. */
enum Spreading {
  /** Every site hangs from the root: one slow hop, but the root's uplink carries every copy. */
  STAR,

  /** The root feeds about the square root of the sites, and each of those as many again. */
  SHARED;

  static final String PROPERTY = "harrow.spreading";

  static Spreading chosen() {
    return switch (System.getProperty(PROPERTY, "")) {
      case "star" -> STAR;
      case "shared" -> SHARED;
      default -> throw new IllegalStateException(PROPERTY + " must be star or shared");
    };
  }

  /** The ideal parent of the head at that place, and its understudies. The root is at place 0. */
  <T> List<T> parents(List<T> heads, int place) {
    int fan = fan(heads.size() - 1);
    if (place <= fan) {
      return new ArrayList<>(heads.subList(0, Math.min(place, 1)));
    }
    List<T> forwarders = new ArrayList<>(heads.subList(1, 1 + fan));
    Collections.rotate(forwarders, -place);
    return forwarders;
  }

  private int fan(int otherSites) {
    return switch (this) {
      case STAR -> otherSites;
      // The least fan for which fan + fan * fan reaches them all.
      case SHARED -> (int) Math.ceil((Math.sqrt(1 + 4.0 * otherSites) - 1) / 2);
    };
  }
}
