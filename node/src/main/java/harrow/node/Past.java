package harrow.node;

import harrow.node.settings.Settings;
import harrow.node.state.EarlierRuns;
import harrow.protocol.api.Event;

/**
 * What this device may have done before this run, by the marks that outlast its state. It leaves
 * this run's. A node that knows nothing may be new, or may have lost what it knew.
 */
final class Past {
  private final EarlierRuns earlier;
  private final boolean hasRun;
  private final boolean mayHaveJoined;
  private final boolean expectsOthers;
  private boolean hasMarkedJoin;
  private boolean hasMarkedCompany;

  /** It must come before the state directory is opened. */
  Past(Settings settings) {
    earlier = new EarlierRuns(settings.state(), settings.spares());
    hasRun = earlier.exist();
    mayHaveJoined = earlier.mayHaveJoined();
    hasMarkedCompany = earlier.hadCompany();
    expectsOthers =
        hasMarkedCompany || !settings.peers().isEmpty() || !settings.peerNames().isEmpty();
  }

  boolean hasRun() {
    return hasRun;
  }

  boolean mayHaveJoined() {
    return mayHaveJoined;
  }

  /** Whether it has been given a peer, or has met a member in an earlier run. */
  boolean expectsOthers() {
    return expectsOthers;
  }

  void markRun() {
    if (mayHaveJoined) {
      markJoin();
    }
    earlier.addThisOne();
  }

  void hear(Event event) {
    if (event instanceof Event.View view) {
      markJoin();
      if (!hasMarkedCompany && view.members().size() > 1) {
        hasMarkedCompany = true;
        earlier.addCompany();
      }
    }
  }

  private void markJoin() {
    if (!hasMarkedJoin) {
      hasMarkedJoin = true;
      earlier.addJoin();
    }
  }
}
