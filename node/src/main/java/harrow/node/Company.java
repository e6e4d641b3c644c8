package harrow.node;

import harrow.node.settings.Settings;
import harrow.node.state.EarlierRuns;
import harrow.protocol.api.Event;

/**
 * Whether this device is one of several. A node that knows of no other member of a group may be the
 * only one, or may be new or emptied, and cut off from the rest.
 */
final class Company {
  private final EarlierRuns earlier;
  private final boolean isExpected;
  private boolean isMarked;

  Company(Settings settings, EarlierRuns earlier) {
    this.earlier = earlier;
    isMarked = earlier.hadCompany();
    isExpected = isMarked || !settings.peers().isEmpty() || !settings.peerNames().isEmpty();
  }

  /** Whether it has been given a peer, or has met a member in an earlier run. */
  boolean isExpected() {
    return isExpected;
  }

  void hear(Event event) {
    if (!isMarked && event instanceof Event.View view && view.members().size() > 1) {
      isMarked = true;
      earlier.addCompany();
    }
  }
}
