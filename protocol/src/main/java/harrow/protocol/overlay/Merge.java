package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Station;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins two trees of one group that have met: the one with the worse root hangs itself from the
 * other (T8). Its root does that if it can, so that its view goes on undisturbed. If only some
 * other member can reach across, the tree is turned over to hang from that member.
 */
public final class Merge {
  private static final long SIGHTING_GAP_US = 300 * MS;
  private static final long ROOTS_TURN_US = 1500 * MS;
  private static final long AFTER_SPLIT_US = 6 * SECOND;
  private static final long OFFER_LIFE_US = SECOND;

  private record Offer(Link link, Place place, boolean follow, long atUs) {}

  private final Station station;
  private final Links links;
  private final String group;
  private final Tree tree;
  private final Detours detours;
  private @Nullable Offer offer;

  private @Nullable Link unsure;
  private long unsureUs;
  private @Nullable Link askedAgain;
  private long askedAgainUs = LONG_AGO;
  private long sightedUs = LONG_AGO;
  private long splitUs = LONG_AGO;

  public Merge(Station station, Links links, String group, Tree tree, Detours detours) {
    this.station = station;
    this.links = links;
    this.group = group;
    this.tree = tree;
    this.detours = detours;
  }

  /** A view has been installed without members that were lost. */
  public void onSplit() {
    splitUs = station.nowUs();
  }

  public void greet(Link link) {
    new Hello(group, tree.place(), false).sendTo(link);
  }

  /** That member outranks this root, whatever its own root is, so it need not be greeted first. */
  public void join(Link link, long rank) {
    offer = new Offer(link, new Place(List.of(rank), false), false, station.nowUs());
    station.agenda.soon();
  }

  public void onHello(Link link, Hello hello) {
    Place theirs = hello.place();
    if (theirs.root() <= tree.place().root()) {
      detours.onArrived(link);
    }
    // A link that is down may be one-way. If it is not, the reply will show that.
    if (theirs.root() > tree.place().root()
        || (link.isDown() && isBetter(theirs, hello.follow()))) {
      greet(link);
    } else if (isBetter(theirs, hello.follow()) && theirs.sure()) {
      boolean follow =
          hello.follow()
              || (link == askedAgain
                  && station.nowUs() - askedAgainUs < ROOTS_TURN_US + link.roundTripUs());
      // Only a root waits to see its offer work. Others wait for the root's turn to pass.
      if (offer == null
          || follow
          || theirs.root() < offer.place.root()
          || (tree.parent() == null && !offer.link.isTwoWay())) {
        offer = new Offer(link, theirs, follow, station.nowUs());
      }
      if (!follow) {
        onSighted(new Sighted(group, link.contact()));
      }
    } else if (isBetter(theirs, false)) {
      unsure = link;
      unsureUs = station.nowUs();
    } else if (hello.follow()) {
      decline(link);
    }
  }

  public void onSighted(Sighted sighted) {
    Link parent = tree.parentLink();
    boolean ourselves = sighted.contact().name().equals(station.contact().name());
    if (!ourselves
        && station.nowUs() - sightedUs >= SIGHTING_GAP_US
        && (parent != null || offer == null)) {
      sightedUs = station.nowUs();
      if (parent != null) {
        sighted.sendTo(parent);
      } else {
        greet(links.to(sighted.contact()));
      }
    }
  }

  /** Not called during a roll call, which would be lost by a move. */
  public void poll() {

    if (unsure != null && station.agenda.due(unsureUs + SIGHTING_GAP_US)) {
      greet(unsure);
      unsure = null;
    }
    if (offer == null && tree.isRoot()) {
      yieldToChildren();
    }
    if (offer == null) {
      return;
    }
    Link parent = tree.parentLink();
    boolean withdrawn = offer.follow && tree.child(offer.link) != null;
    if (withdrawn || offer.link == parent || !isBetter(offer.place, offer.follow)) {
      if (offer.follow && !withdrawn) {
        decline(offer.link);
      }
      offer = null;
    } else if ((parent == null || offer.follow) && station.nowUs() - offer.atUs < OFFER_LIFE_US) {
      if (offer.link.isTwoWay()) {
        move(offer, parent);
        offer = null;
      } else {
        // Across a one-way cut we are still greeted, and a move would cost a whole verdict.
        offer.link.knock();
      }
    } else if (parent == null || station.agenda.due(offer.atUs + rootsTurnUs(offer.link))) {
      askedAgain = offer.link;
      askedAgainUs = station.nowUs();
      greet(offer.link);
      offer = null;
    }
  }

  /** On a long way, whoever has invited us may be keeping a roll call waiting. */
  private void decline(Link inviter) {
    if (inviter.floorUs() >= Link.VERY_FAR_US) {
      greet(inviter);
    }
  }

  /** A root that has only just failed to reach them gets no slack, where the deadline has none. */
  private long rootsTurnUs(Link across) {
    boolean pressing =
        station.nowUs() - splitUs < AFTER_SPLIT_US && tree.spanUs() >= Link.VERY_FAR_US;
    return pressing ? tree.spanUs() : ROOTS_TURN_US + 3 * across.roundTripUs();
  }

  /** A child that outranks us came for a root that is lost, and would let go before a call. */
  private void yieldToChildren() {
    for (Tree.Child child : tree.children()) {
      if (child.rank < (offer == null ? tree.rank() : offer.place.root())
          && !child.link.isDoubted()) {
        join(child.link, child.rank);
      }
    }
  }

  private void move(Offer taken, @Nullable Link former) {
    tree.attach(taken.link, taken.place);
    tree.promote();
    if (former != null && !former.isDoubted()) {
      detours.inviteFormerParent(former);
    }
  }

  /** A better root; or, for one who is invited, a way round a parent that is in doubt. */
  private boolean isBetter(Place theirs, boolean invited) {
    Link parent = tree.parentLink();
    boolean detour =
        invited && parent != null && parent.isDoubted() && theirs.root() == tree.place().root();
    return (detour || theirs.root() < tree.place().root()) && theirs.canCarry(tree.rank());
  }
}
