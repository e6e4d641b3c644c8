package harrow.protocol.overlay;

import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.HashSet;
import java.util.Set;

/**
 * Greets the peers that may be in the group and that its view does not list (T10). Sides that never
 * shared a view miss nobody, and the directory introduces only their roots, which may be cut off
 * from each other. It waits a round first, since the usual ways to a merge are cheaper.
 */
public final class Greeter {
  private static final long ROUND_US = 3 * Promised.FADE_US;

  private final Agenda agenda;
  private final Links links;
  private final Tree tree;
  private final Offers offers;
  private final Scout scout;

  /** They have said that they are not in the group. Should one join, it will greet us. */
  private final Set<Link> absent = new HashSet<>();

  /** Those that the last round found, and did not greet. */
  private Set<Link> noticed = Set.of();

  private long roundUs;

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

  /** While a view with that roster is open. The group is polled often enough without an alarm. */
  public void poll(Roster roster) {
    if (agenda.nowUs() - roundUs < ROUND_US) {
      return;
    }
    roundUs = agenda.nowUs();
    Set<Link> earlier = noticed;
    noticed = new HashSet<>();
    for (Link link : links.all()) {
      if (isStranger(link, roster)) {
        if (earlier.contains(link) && (!link.isFar() || links.budget().hasSpare())) {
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
        && !scout.seeks(link)
        && !absent.contains(link)
        && tree.edge(link) == null
        && tree.child(link) == null;
  }
}
