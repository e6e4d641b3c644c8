package harrow.protocol.overlay;

import harrow.protocol.frame.TreeFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.roster.UplinkClass;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;

/** A member's place in its group's tree, with the parts that mend that tree and find others. */
public final class Overlay {
  public final Tree tree;
  public final Offers offers;
  public final ParentSelector selector;
  public final Balancer balancer;
  public final RootHandover handover;
  public final Muster muster;
  public final Scout scout;
  public final Greeter greeter;
  public final Rivals rivals;
  public final Flattener flattener;

  private final Links links;
  private final String group;

  public Overlay(Station station, Links links, String group, Tree tree, Offers offers) {
    this.links = links;
    this.group = group;
    this.tree = tree;
    this.offers = offers;
    selector = new ParentSelector(station, links, tree, offers);
    balancer = new Balancer(station, tree, selector);
    handover = new RootHandover(station, links, tree);
    muster = new Muster(station.agenda, links, tree, offers, selector);
    scout = new Scout(station, links, tree, offers);
    greeter = new Greeter(station.agenda, links, tree, offers, scout);
    flattener = new Flattener(station.agenda, links, tree, scout);
    rivals = new Rivals(station, links, tree, offers, scout);
  }

  /** A view has been installed, in which this member has that shape of neighbours. */
  public void reshape(long view, Roster roster, Shape shape) {
    tree.rerank(shape.me().rank(), shape.me().equals(shape.root()));
    handover.onView();
    offers.withdrawAll(roster);
    Member ideal = balancer.reshape(view, roster, shape);
    selector.reshape(shape, ideal);
    flattener.reshape(roster, ideal);
    muster.reshape(view, roster, shape);
  }

  /** The class by which this member should rank from its next view on (T1). */
  public UplinkClass uplinkClass() {
    return handover.isNominated()
        ? UplinkClass.NOMINATED
        : UplinkClass.of(links.budget().uplinkLimit());
  }

  /** T4: we cannot hang from there. The greeting lets it hang from us instead. */
  public void letGo(Link above) {
    new TreeFrame.Detach(group).sendTo(above);
    selector.ruleOut(above);
    tree.removeEdge(above);
    offers.greet(above);
  }

  /** For a parent that has been let go of to hear of that, end its own search, and attach. */
  public long timeToFollowUs(Link above) {
    return Promised.FADE_US / 2 + 2 * tree.roundTripUs() + 3 * above.peerLevel().cycleUs();
  }

  /** That peer is no longer in the group, so it is neither looked for nor a way to the root. */
  public void forget(Link leaver) {
    selector.onLeft(leaver);
    selector.ruleOut(leaver);
    offers.withdrawThrough(leaver);
    muster.onAbsent(leaver);
  }

  /** That node may be a member, and in another tree. */
  public void greet(Link link) {
    offers.greet(link);
    rivals.onReferral(link.contact());
  }
}
