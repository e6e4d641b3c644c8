package harrow.protocol.roster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A way between sites that takes no notice of the uplinks, in place of T2 and O10. */
public enum Spreading {
  /** Every site hangs from the root: one slow hop, but the root's uplink carries every copy. */
  STAR,

  /** The root feeds about the square root of the sites, and each of those as many again. */
  SHARED,

  /** The shipped tree, in which a parent always deals the order out among its far children. */
  COURIERS;

  static final String PROPERTY = "harrow.spreading";

  public static Spreading chosen() {
    return switch (System.getProperty(PROPERTY, "")) {
      case "star" -> STAR;
      case "shared" -> SHARED;
      case "couriers" -> COURIERS;
      default -> throw new IllegalStateException(PROPERTY + " must be star, shared or couriers");
    };
  }

  public boolean hasCouriers() {
    return this == COURIERS;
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
    // Shared, it is the least for which fan + fan * fan reaches them all.
    return this == STAR ? otherSites : (int) Math.ceil((Math.sqrt(1 + 4.0 * otherSites) - 1) / 2);
  }
}
