package harrow.protocol.overlay;

import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.link.Link;
import harrow.protocol.station.Agenda;
import java.util.Comparator;
import java.util.List;

/**
 * A member that could be this one's parent, and where it was last said to hang.
 *
 * @param invites it thinks that this member needs it
 * @param rootSeenUs when the root was last known to be at the other end of its way
 */
record Offer(Link link, Place place, boolean invites, long atUs, long rootSeenUs) {
  /** One of which nothing is known but that its root is no worse than that rank. */
  static Offer ofRank(Link link, long rank, long atUs) {
    return new Offer(link, new Place(List.of(rank), false), false, atUs, Agenda.LONG_AGO);
  }

  /**
   * The best first, for a member of that rank. A better member of its own site comes before all
   * else, so that a site needs one far link. Then the better root wins, the less starved node, and
   * the shorter path. One that is unsure of its place counts as a root itself, which it may be
   * about to become.
   */
  static Comparator<Offer> orderFor(long rank) {
    return Comparator.<Offer, Boolean>comparing(offer -> offer.link.isFar() || offer.rank() > rank)
        .thenComparingLong(Offer::root)
        .thenComparingInt(offer -> offer.link.peerLevel().starvation())
        .thenComparingInt(offer -> offer.place.sure() ? offer.place.path().size() : 1)
        .thenComparingLong(Offer::rank);
  }

  Offer unsure() {
    return new Offer(link, new Place(place.path(), false), invites, atUs, rootSeenUs);
  }

  long root() {
    return place.surestRoot();
  }

  boolean isFirmInvitation() {
    return invites && place.sure();
  }

  long rank() {
    return place.path().getLast();
  }

  /**
   * Whether it comes from above the doubtful part of that way. Any other member's route may be as
   * stale, and stale routes that were passed on for such a reason would feed each other.
   */
  boolean bypasses(Place way) {
    return !way.sure() && place.sure() && way.depthOf(rank()) >= 0;
  }

  /** Whether hanging from it would bring a member of that rank under a better root, loop-free. */
  boolean suits(long rank) {
    return root() < rank && (!place.sure() || place.canCarry(rank));
  }
}
