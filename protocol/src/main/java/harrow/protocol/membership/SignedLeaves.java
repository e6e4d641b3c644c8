package harrow.protocol.membership;

import harrow.crypto.Credential;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whose going leaves no gap (V10). Anybody's word of a leave ends a view, but only the
 * leaver's signature shows that it is not cut off and sending still.
 */
final class SignedLeaves {
  /** A leaver can be listed by a few views that it answered for and never installed (V14). */
  static final int VIEWS_REMEMBERED = 16;

  private final Station station;
  private final String group;

  /** By incarnation. They are checked only at an install, and a false one can only add a gap. */
  private final Map<Long, SignedLeave> heard = new LinkedHashMap<>();

  /** This member's last views, and those from which their members came. */
  private final SequencedSet<Long> knownViews = new LinkedHashSet<>();

  SignedLeaves(Station station, String group) {
    this.station = station;
    this.group = group;
  }

  void note(List<SignedLeave> leaves) {
    for (SignedLeave leave : leaves) {
      if (heard.size() < SignedLeave.MOST) {
        heard.putIfAbsent(leave.incarnation(), leave);
      }
    }
  }

  List<SignedLeave> heard() {
    return List.copyOf(heard.values());
  }

  /** The members of the view that is ending who can have sent nothing since, and never will. */
  List<Member> goneForGood(Roster old) {
    return old.members().stream()
        .filter(each -> station.revocations.covers(each.name(), each.generation()) || hasLeft(each))
        .toList();
  }

  /** One that went on to a view of its own first may have sent in that. */
  private boolean hasLeft(Member member) {
    return heard.get(member.incarnation()) instanceof SignedLeave leave
        && knownViews.contains(leave.lastView())
        && station.credentials.find(member.credential()) instanceof Credential leaver
        && leave.isSignedBy(leaver, group);
  }

  void onInstalled(long view, Roster roster, List<Long> origins) {
    origins.forEach(knownViews::addLast);
    knownViews.addLast(view);
    while (knownViews.size() > VIEWS_REMEMBERED) {
      knownViews.removeFirst();
    }
    // False ones must go, or they would travel in every later roll call.
    Set<Long> stillListed =
        roster.members().stream()
            .filter(this::hasLeft)
            .map(Member::incarnation)
            .collect(Collectors.toSet());
    heard.keySet().retainAll(stillListed);
  }
}
