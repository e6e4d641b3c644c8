package harrow.protocol.membership;

import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/** Sees off members that have told this one that they are leaving (V11). */
final class Farewells {
  private static final int VIEWS_REMEMBERED = 4;

  private final Views views;
  private final Map<Link, Gone> leavers = new LinkedHashMap<>();

  /** For each recent view, who is known to have stopped sending in it. */
  private final LinkedHashMap<Long, BitSet> stopped = new LinkedHashMap<>();

  Farewells(Views views) {
    this.views = views;
  }

  void onGone(Link from, Gone gone) {
    leavers.put(from, gone);
    review();
  }

  /** Runs before any held send goes out, since the new view may still list a leaver. */
  void onInstalled(Views.Succession succession) {
    if (succession.old() != null) {
      stopped.put(succession.old().id(), succession.stopped());
      if (stopped.size() > VIEWS_REMEMBERED) {
        stopped.pollFirstEntry();
      }
    }
    review();
  }

  private void review() {
    View view = views.current();
    if (view == null || leavers.isEmpty()) {
      return;
    }
    boolean open = views.open() != null;
    BitSet listed = new BitSet();
    leavers
        .entrySet()
        .removeIf(leaver -> {
          Gone gone = leaver.getValue();
          int index = view.roster().indexOf(leaver.getKey().name());
          if (index >= 0 && view.roster().get(index).incarnation() == gone.incarnation()) {
            listed.set(index);
            return false;
          }
          if (open) {
            new Released(gone.group(), gone.view(), stopped.getOrDefault(gone.view(), new BitSet()))
                .sendTo(leaver.getKey());
          }
          return open;
        });
    views.noteDeparted(listed);
  }
}
