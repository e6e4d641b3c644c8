package harrow.protocol.ordering;

import harrow.protocol.link.Link;
import org.jspecify.annotations.Nullable;

/**
 * What the links to a view's children say of how fast its messages should be numbered (O8, O14).
 */
record Backpressure(Spreader spreader, Followers followers) {
  boolean isCongested() {
    return followers.anyLink(Link::isCongested);
  }

  /** The same, counting the link to the parent and the site's uplink too. */
  boolean isCongestedWith(@Nullable Link parent) {
    return (parent != null && parent.isCongested()) || isCongested() || spreader.isUplinkLimited();
  }

  /** Whether bulk must leave the room that there is to something that ranks above it. */
  boolean isClaimed() {
    return followers.anyLink(Link::isClaimed);
  }

  void claimRoom() {
    followers.all().forEach(follower -> follower.link.claimRoom());
  }
}
