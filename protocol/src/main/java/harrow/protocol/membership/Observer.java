package harrow.protocol.membership;

import harrow.protocol.frame.Frame;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;

/**
 * Sees what a member learns, before any rule has acted on it, and when it seals. No client can see
 * either, so the simulator checks promise 5 from here. The view is the one that is installed.
 */
public interface Observer {
  /** What a real node has. */
  Observer NONE = new Observer() {};

  default void onFrame(View view, Link from, Frame.ForGroup frame) {}

  default void onReset(View view, Link link) {}

  /** One or more messages have just been sealed. */
  default void onSealed(View view) {}
}
