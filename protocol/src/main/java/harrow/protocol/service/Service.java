package harrow.protocol.service;

import harrow.protocol.api.Address;
import harrow.protocol.frame.Frame;
import harrow.protocol.link.Link;

/**
 * A part of the node that belongs to no one group. The engine calls each of its services in the
 * order in which it lists them, and before it calls the groups.
 */
public interface Service {
  /** Does what is due, and tells the agenda when to look again. It runs on every poll. */
  default void poll() {}

  /**
   * A frame has come that is for no group or view. Every service sees it, and ignores the kinds
   * that are not its own. To refuse a frame, throw {@code MalformedException}, which is counted.
   */
  default void onFrame(Link from, Frame frame) {}

  /** A link that was new, down or probed has answered. */
  default void onAnswer(Link link) {}

  /** Frames may have been lost both ways, and the peer has forgotten or will forget us too. */
  default void onReset(Link link) {}

  /** A link has turned out to stay within the site, or has ceased to. */
  default void onDistance(Link link) {}

  /** The peer has proved another address than the one for which its stream was begun. */
  default void onMoved(Link link) {}

  /** Something answers for that address, but the handshake needs further round trips. */
  default void onDelay(Address dialled) {}

  /** The node has learned of a revocation, and has hung up on the revoked (R2). */
  default void onRevocation() {}

  /** The node has joined a group, or has finished leaving one. */
  default void onGroupsChanged() {}
}
