package harrow.protocol.overlay;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Greets the peers that may be in the group and that its view does not list (T10). Sides that never
 * shared a view miss nobody, and the directory introduces only their roots, which may be cut off
 * from each other. It waits a round first, since the usual ways to a merge are cheaper.
 */
public final class Greeter {
  private static final long ROUND_US = 3 * Promised.FADE_US;

  /** A joiner greets no more near peers than this. */
  private static final int MAX_NEIGHBOURS = 8;

  private final Agenda agenda;
  private final Links links;
  private final Tree tree;
  private final Offers offers;
  private final Scout scout;

  /** They have said that they are not in the group. One may join without our hearing from it. */
  private final Set<Link> absent = new HashSet<>();

  /** Those that the last round found, and did not greet. */
  private Set<Link> noticed = Set.of();

  /** A node that has lately claimed to head the group, and is neither listed nor among the lost. */
  private @Nullable String rival;

  /**
   * Only while there is a rival. Most far peers are simply not in the group, and asking them all
   * would load a thin uplink.
   */
  private boolean looksFar;

  private long rivalUs;
  private long forgotUs = Agenda.LONG_AGO;
  private long roundUs;
  private boolean greetedNeighbours;

  public Greeter(Agenda agenda, Links links, Tree tree, Offers offers, Scout scout) {
    this.agenda = agenda;
    this.links = links;
    this.tree = tree;
    this.offers = offers;
    this.scout = scout;
    roundUs = agenda.nowUs();
  }

  public void onAbsent(Link link) {
    absent.add(link);
  }

  /** The directory has heard that node, which the view does not list, claim the group (D3). */
  public void onRival(String name) {
    if (!scout.seeks(name)) {
      rival = name;
      rivalUs = agenda.nowUs();
      if (rivalUs - forgotUs >= Promised.HEAL_US) {
        // Any of them may be in its tree by now.
        forgotUs = rivalUs;
        absent.clear();
      }
    }
  }

  /** While a view with that roster is open. The group is polled often enough without an alarm. */
  public void poll(Roster roster) {
    // All groups have their rounds in one poll, which finds the links in the cache.
    if (Math.floorDiv(agenda.nowUs(), ROUND_US) == Math.floorDiv(roundUs, ROUND_US)) {
      return;
    }
    roundUs = agenda.nowUs();
    if (rival != null && (roster.indexOf(rival) >= 0 || roundUs - rivalUs > Promised.HEAL_US)) {
      rival = null;
    }
    Set<Link> earlier = noticed;
    noticed = new HashSet<>();
    boolean skippedFar = !looksFar;
    looksFar = rival != null;
    for (Link link : links.all()) {
      if ((looksFar || !link.isFar()) && isStranger(link, roster)) {
        if (link.isFar()
            ? (skippedFar || earlier.contains(link)) && links.budget().hasSpare()
            : earlier.contains(link)) {
          offers.greet(link);
        } else {
          noticed.add(link);
        }
      }
    }
  }

  private boolean isStranger(Link link, Roster roster) {
    return link.isInUse()
        && !link.isSilent()
        && link.mayJoin(tree.group())
        && roster.indexOf(link.name()) < 0
        && !scout.seeks(link.name())
        && !absent.contains(link)
        && tree.edge(link) == null
        && tree.child(link) == null;
  }

  /**
   * A joiner asks its own site first. The directory would send the joiners of all sites to the same
   * few rivals, whose uplink must then carry a whole list of members to each.
   */
  public void greetNeighbours() {
    if (!greetedNeighbours) {
      greetedNeighbours = true;
      links.nearbyBut(null).stream()
          .filter(link -> link.mayJoin(tree.group()))
          .limit(MAX_NEIGHBOURS)
          .forEach(offers::greet);
    }
  }
}
