package harrow.protocol.ordering;

import harrow.protocol.link.Background;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Level;
import org.jspecify.annotations.Nullable;

/**
 * What the links to a view's children say of how fast its messages should be numbered (O8, O14).
 */
record Backpressure(Links links, Spreader spreader, Followers followers) {
  /** A few busy groups may each presume this much of an ample uplink, whatever the others do. */
  private static final double MOST_BY_USE = 1 / 4.0;

  /** The path of a view that is all in one site. Its limit grows in a few local round trips. */
  static Limit.Path localPath(long roundTripUs) {
    return new Limit.Path(roundTripUs, Limit.NONE, Limit.CAUTIOUS_RATE, true, false);
  }

  /**
   * What the links to the children show of a view that is in several sites.
   *
   * @param use the group's part of this node's traffic. Most groups leave an equal share unused
   */
  Limit.Path path(long roundTripUs, boolean pressed, double use) {
    double rate = spreader.narrowestRate();
    boolean ample = Spreader.isAmple(rate);
    // In slow start a known rate is twice what has been carried, and a thin uplink has no more.
    double share = rate / Math.max(ample || isCongested() ? 1 : 2, links.groupCount());
    // A node that is short of processor time sees queues that are not in the network.
    return new Limit.Path(
        roundTripUs,
        rate,
        ample && !isCongested() ? Math.max(share, rate * Math.min(use, MOST_BY_USE)) : share,
        ample,
        !pressed && (isCongested() || (!ample && followers.anyLink(Link::isPeerLimited))));
  }

  /** How many groups share this node's links. */
  int groupCount() {
    return Math.max(1, links.groupCount());
  }

  boolean hasFarChild() {
    return followers.anyLink(Link::isFar);
  }

  boolean hasPressedChild() {
    return followers.anyLink(link -> link.peerLevel() != Level.IDLE);
  }

  boolean isCongested() {
    return followers.anyLink(Link::isCongested);
  }

  /** The same, counting the link to the parent and the site's uplink too. */
  boolean isCongestedWith(@Nullable Link parent) {
    return (parent != null && parent.isCongested()) || isCongested() || spreader.isUplinkLimited();
  }

  /** Whether this site's uplink is thin, and it or the link to the parent has lately been full. */
  boolean isWayUpFull(@Nullable Link parent) {
    return (spreader.isUplinkLimited() || (parent != null && parent.isCongested()))
        && !spreader.isUplinkAmple();
  }

  /** Whether bulk must leave the room that there is to something that ranks above it. */
  boolean isClaimed() {
    return followers.anyLink(Link::isClaimed);
  }

  /** L21: whether each link that is claimed lets bulk have its least share just now. */
  boolean hasShare() {
    return !followers.anyLink(link -> link.isClaimed() && !link.hasRoomFor(Background.SENDS));
  }

  void onShareUsed(int weight) {
    followers.all().forEach(follower -> follower.link.onSent(Background.SENDS, weight));
  }

  boolean carriesRollCall() {
    return links.carriesRollCall();
  }

  void claimRoom() {
    followers.all().forEach(follower -> follower.link.claimRoom());
  }
}
