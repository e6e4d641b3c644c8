package harrow.protocol.metered;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The backbone's metered edges (M3). They carry only changes, and no pulses. Their links are
 * watched instead, which costs nothing where the sites watch each other anyway.
 */
public final class QuietEdges {
  /** Pulses cross for so long after the child has spoken, or the root has changed. */
  private static final long LOUD_US = Promised.HEAL_US;

  private static final class Child {
    long loudUntilUs;

    /** Whether it has been told that no pulses will come. */
    boolean told;
  }

  private final Station station;
  private final Links links;
  private final Map<Link, Child> children = new LinkedHashMap<>();

  /** The other metered neighbours that have been told of the present root, and named no other. */
  private final Set<Link> agreeing = new HashSet<>();

  public QuietEdges(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  public void onBeacon(Link from, boolean isChild, boolean sameRoot) {
    if (isChild && from.isMetered()) {
      children.computeIfAbsent(from, _ -> new Child()).loudUntilUs = station.nowUs() + LOUD_US;
    } else {
      children.remove(from);
    }
    if (!sameRoot) {
      agreeing.remove(from);
    }
  }

  public void onReset(Link link) {
    onBeacon(link, false, false);
  }

  /** The root has changed, or is in doubt. */
  public void onUnrest() {
    agreeing.clear();
    children.values().forEach(child -> child.loudUntilUs = station.nowUs() + LOUD_US);
  }

  public boolean isQuiet(Link link) {
    return children.get(link) instanceof Child child && station.nowUs() >= child.loudUntilUs;
  }

  /** Whether to pass a pulse to that child. The first on a quiet edge says that it is the last. */
  public boolean takesPulse(Link link) {
    if (!(children.get(link) instanceof Child child)) {
      return true;
    }
    boolean told = child.told;
    child.told = isQuiet(link);
    return !told || !child.told;
  }

  /** Whether that neighbour has nothing to learn from its turn. */
  public boolean agrees(Link link) {
    return agreeing.contains(link) && !link.isSilent();
  }

  public void onGossip(Link link) {
    if (link.isMetered()) {
      agreeing.add(link);
    }
  }

  /**
   * Both ends must watch a link for it to lie dormant (M2). A relay's children keep in touch (W7).
   */
  public void poll() {
    if (!children.isEmpty() && !station.isRelay) {
      children.keySet().forEach(link -> link.watch(link.longRttUs()));
    }
  }

  /** Watches a metered parent, and returns whether it seems to be there. */
  public boolean isThere(Link parent) {
    if (!links.relays().contains(parent)) {
      parent.watch(parent.longRttUs());
    }
    return !parent.isSilent();
  }
}
