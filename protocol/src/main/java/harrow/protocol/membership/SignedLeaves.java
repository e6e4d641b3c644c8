package harrow.protocol.membership;

import harrow.crypto.Credential;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose going leaves no gap (V10). Anybody's word of a leave ends a view, but only the
 * leaver's signature shows that it is not cut off and sending still.
 */
final class SignedLeaves {
  /** A leaver can be listed by a few views that it answered for and never installed (V14). */
  static final int VIEWS_REMEMBERED = 16;

  private final Station station;
  private final String group;

  /** By incarnation. They are checked at an install, or when two compete for a place. */
  private final Map<Long, SignedLeave> heard = new LinkedHashMap<>();

  /** The incarnations of those that have been checked, and are true. */
  private final Set<Long> proved = new HashSet<>();

  /** This member's last views, and those from which their members came. */
  private final SequencedSet<Long> knownViews = new LinkedHashSet<>();

  SignedLeaves(Station station, String group) {
    this.station = station;
    this.group = group;
  }

  /** A false one never keeps out the true leave of a member of that view. */
  void note(List<SignedLeave> leaves, Roster roster) {
    for (SignedLeave leave : leaves) {
      SignedLeave held = heard.get(leave.incarnation());
      if (held == null && heard.size() < SignedLeave.MOST) {
        heard.put(leave.incarnation(), leave);
      } else if (!leave.equals(held)
          && firstUnproved(held == null ? heard.values() : List.of(held), roster)
              instanceof SignedLeave rival) {
        if (!isTrue(leave, roster)) {
          // So a list of forgeries costs no more checks than one.
          return;
        }
        heard.remove(rival.incarnation());
        heard.put(leave.incarnation(), leave);
        proved.add(leave.incarnation());
      }
    }
  }

  private @Nullable SignedLeave firstUnproved(Collection<SignedLeave> held, Roster roster) {
    for (SignedLeave leave : held) {
      if (!proved.contains(leave.incarnation()) && !isTrue(leave, roster)) {
        return leave;
      }
      proved.add(leave.incarnation());
    }
    return null;
  }

  private boolean isTrue(SignedLeave leave, Roster roster) {
    return roster.members().stream()
        .anyMatch(each -> each.incarnation() == leave.incarnation() && isSignedBy(leave, each));
  }

  private boolean isSignedBy(SignedLeave leave, Member member) {
    return station.credentials.find(member.credential()) instanceof Credential leaver
        && leave.isSignedBy(leaver, group);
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
        && isSignedBy(leave, member);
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
    proved.clear();
  }
}
