package harrow.protocol.register;

import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The members whose going left no gap, and who have not come back (V25). One that comes back says
 * where it has been as it joins. One that resigns instead says so in its leave, which is checked
 * here.
 */
final class CalmLeavers {
  private final Register register;

  /** Each has signed its going or been revoked, so the authority bounds their number. */
  private final Map<String, Member> away = new HashMap<>();

  private final Set<String> unchecked = new TreeSet<>();

  CalmLeavers(Register register) {
    this.register = register;
  }

  void onInstalled(Roster view, List<Member> left) {
    for (Member member : left) {
      away.put(member.name(), member);
      unchecked.add(member.name());
    }
    away.keySet().removeIf(device -> view.indexOf(device) >= 0);
  }

  void onRegistered(String device) {
    if (away.containsKey(device)) {
      unchecked.add(device);
    }
  }

  /** Returns those that have resigned, and may have been in other views first. Each comes once. */
  List<String> takeUnheard() {
    if (unchecked.isEmpty()) {
      return List.of();
    }
    List<String> unheard = unchecked.stream().filter(this::mayHaveTalkedApart).toList();
    unchecked.clear();
    unheard.forEach(away::remove);
    return unheard;
  }

  private boolean mayHaveTalkedApart(String device) {
    return away.get(device) instanceof Member member
        && register.find(device) instanceof Registration leave
        && !leave.isJoin()
        && !leave.isLapse()
        && (leave.serial() > member.serial()
            || leave.credential().generation() > member.generation())
        && !leave.showsNoViewAfter(member.origin());
  }
}
