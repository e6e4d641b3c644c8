package harrow.protocol.membership;

import harrow.protocol.roster.Roster;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rosters against which lists of members are sent in one attempt (V8). A member names only its
 * latest, and knows older ones too, so it shares one with a neighbour that has missed a view.
 */
record Bases(List<Roster> latest, List<Roster> older) {
  List<Long> offered() {
    return latest.stream().map(Roster::id).distinct().toList();
  }

  List<Roster> held() {
    return Stream.concat(latest.stream(), older.stream()).toList();
  }

  /** Those that a neighbour has offered. */
  List<Roster> among(List<Long> ids) {
    return held().stream().filter(roster -> ids.contains(roster.id())).toList();
  }
}
