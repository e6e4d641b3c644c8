package harrow.cli.talk;

import harrow.cli.front.Words;
import harrow.client.Absence;
import harrow.client.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Who belonged to a group at one moment, as far as the node knew. */
record Roll(List<Member> members, Absence absence) {
  /** Whether nobody is left out, by the node's word at that moment or at a later one. */
  boolean isWhole(Roll later) {
    return absence.complete() || (later.absence.complete() && names().containsAll(later.names()));
  }

  private Set<String> names() {
    Set<String> names = new HashSet<>(Words.names(members));
    absence.passing().forEach(names::remove);
    names.addAll(absence.missing());
    return names;
  }
}
