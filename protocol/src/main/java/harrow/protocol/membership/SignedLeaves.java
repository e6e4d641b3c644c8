package harrow.protocol.membership;

import harrow.crypto.Credential;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose going leaves no gap (V10). Anybody's word of a leave ends a view, but only the
 * leaver's signature shows that it is not cut off and sending still, and that it delivered nothing
 * that this member lacks.
 */
final class SignedLeaves {
  /** A leaver can be listed by a few views that it answered for and never installed (V14). */
  static final int VIEWS_REMEMBERED = 16;

  /** More than any view delivers. */
  private static final long MAX_MESSAGES = 1L << 40;

  private final Station station;
  private final String group;

  /** By incarnation. They are checked at an install, or when two compete for a place. */
  private final Map<Long, SignedLeave> heard = new LinkedHashMap<>();

  /** The incarnations of those that have been checked, and are true. */
  private final Set<Long> proved = new HashSet<>();

  /**
   * This member's last views, and those from which their members came, each by the end of a leaver
   * that delivered nothing in it. It gives how many of their messages can be no news to a client,
   * which has had either them or a gap.
   */
  private final SequencedMap<Long, Long> knownViews = new LinkedHashMap<>();

  /** Where each device was last seen to leave. Overflow drops the oldest, whose return is a gap. */
  private final SequencedMap<String, Long> ends = new LinkedHashMap<>();

  private long firstViewUs = Agenda.NEVER;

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

  /** Whether that was the leaver's last view, by its own word. */
  static boolean endsIn(SignedLeave leave, long view) {
    return Long.compareUnsigned(leave.end() - SignedLeave.endOf(view, 0), MAX_MESSAGES) <= 0;
  }

  /** Where this member stands in that view. */
  static long endOf(View view) {
    return SignedLeave.endOf(view.id(), view.messagesDelivered());
  }

  /**
   * The members of the view that is ending who took no message with them, and will send no more.
   */
  List<Member> goneForGood(View old) {
    know(old.id(), old.messagesDelivered());
    if (heard.isEmpty() && station.revocations.isEmpty()) {
      return List.of();
    }
    List<Member> gone = new ArrayList<>();
    for (Member member : old.roster().members()) {
      if (station.revocations.covers(member.name(), member.generation())) {
        gone.add(member);
        ends.remove(member.name());
      } else if (leaveOf(member) instanceof SignedLeave leave) {
        gone.add(member);
        ends.putLast(member.name(), leave.end());
      }
    }
    while (ends.size() > Roster.MAX_MEMBERS) {
      ends.pollFirstEntry();
    }
    return gone;
  }

  /** Null too if it went on to a view of its own first, or got further than this member. */
  private @Nullable SignedLeave leaveOf(Member member) {
    return heard.get(member.incarnation()) instanceof SignedLeave leave
            && isKnown(leave.end())
            && isSignedBy(leave, member)
        ? leave
        : null;
  }

  private boolean isKnown(long end) {
    return knownViews.entrySet().stream()
        .anyMatch(view -> Long.compareUnsigned(end - view.getKey(), view.getValue()) <= 0);
  }

  /** Whether that joiner's device has been in no other view since this member's first (V24). */
  boolean comesFromNowhere(Member joiner, Holding past) {
    if (ends.get(joiner.name()) instanceof Long seen) {
      return seen == past.view();
    }
    // A microsecond in each millisecond is given up, since two clocks do not run alike.
    return past.view() == 0 || past.awayMs() > (station.nowUs() - firstViewUs) / (Agenda.MS - 1);
  }

  private void know(long view, long messages) {
    knownViews.putLast(SignedLeave.endOf(view, 0), messages);
    if (knownViews.size() > VIEWS_REMEMBERED) {
      knownViews.pollFirstEntry();
    }
  }

  /** The others are views from which some of its members come, and this member does not. */
  void onInstalled(long view, Roster roster, List<Holding> others) {
    firstViewUs = Math.min(firstViewUs, station.nowUs());
    others.forEach(other -> know(other.view(), other.cut()));
    know(view, MAX_MESSAGES);
    if (!heard.isEmpty()) {
      // False ones must go, or they would travel in every later roll call.
      Set<Long> stillListed =
          roster.members().stream()
              .filter(member -> leaveOf(member) != null)
              .map(Member::incarnation)
              .collect(Collectors.toSet());
      heard.keySet().retainAll(stillListed);
    }
    proved.clear();
  }
}
