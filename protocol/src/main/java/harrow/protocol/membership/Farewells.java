package harrow.protocol.membership;

import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sees off members that have told this one that they are leaving (V11). */
final class Farewells {
  private static final int VIEWS_REMEMBERED = 4;

  private final Views views;
  private final Map<Link, Gone> leavers = new LinkedHashMap<>();

  private record Past(Roster roster, List<Member> departed) {}

  private final LinkedHashMap<Long, Past> recent = new LinkedHashMap<>();

  Farewells(Views views) {
    this.views = views;
  }

  void onGone(Link from, Gone gone) {
    leavers.put(from, gone);
    review();
  }

  /** The leavers that still wait for our word. */
  Set<Link> unanswered() {
    return leavers.keySet();
  }

  /** Runs before any held send goes out, since the new view may still list a leaver. */
  void onInstalled(Views.Succession succession) {
    View old = succession.old();
    if (old != null) {
      recent.put(old.id(), new Past(old.roster(), old.roster().select(succession.departed())));
      if (recent.size() > VIEWS_REMEMBERED) {
        recent.pollFirstEntry();
      }
    }
    review();
  }

  /** The members of a past view that have left, or have come to one that is without the leaver. */
  private BitSet stoppedIn(long view, View current) {
    Past past = recent.get(view);
    if (past == null) {
      return new BitSet();
    }
    BitSet stopped = past.roster.placesOf(current.roster().members());
    recent.values().forEach(other -> stopped.or(past.roster.placesOf(other.departed)));
    return stopped;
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
          int index = view.placeOfDevice(leaver.getKey());
          if (index >= 0 && view.roster().get(index).incarnation() == gone.incarnation()) {
            listed.set(index);
            return false;
          }
          if (open) {
            new Released(gone.group(), gone.view(), stoppedIn(gone.view(), view))
                .sendTo(leaver.getKey());
          }
          return open;
        });
    views.noteDeparted(listed);
  }
}
