package harrow.protocol.register;

import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.BitSet;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The devices on which a register and a view may disagree. Every other device either is listed just
 * as the register has it, or is not listed and does not belong. So comparing the two takes work for
 * what has changed and for who is absent, and none for the rest of the group.
 */
final class Discrepancies {
  private final SortedSet<String> devices = new TreeSet<>();
  private Roster compared = Roster.EMPTY;

  /** What the register holds of that device has changed. */
  void add(String device) {
    devices.add(device);
  }

  /** Returns them for that view. The caller may remove those on which it finds agreement. */
  SortedSet<String> with(Roster view) {
    if (!view.equals(compared)) {
      addChanged(compared, view);
      addChanged(view, compared);
      compared = view;
    }
    return devices;
  }

  private void addChanged(Roster one, Roster other) {
    BitSet changed = one.placesOfSame(other);
    changed.flip(0, one.size());
    for (Member member : one.select(changed)) {
      devices.add(member.name());
    }
  }
}
