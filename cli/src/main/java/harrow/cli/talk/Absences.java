package harrow.cli.talk;

import harrow.cli.front.Words;
import harrow.client.Absence;
import harrow.client.Outcome;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** Who was missing from each recent view, as the node last said. Any thread may ask. */
final class Absences {
  /** Of each group. An outcome may come a few views after its own. */
  private static final int VIEWS_REMEMBERED = 8;

  private final Map<String, SequencedMap<String, Absence>> byGroup = new HashMap<>();

  synchronized void note(Absence absence) {
    SequencedMap<String, Absence> views = viewsOf(absence.group());
    views.putLast(absence.view(), absence);
    if (views.size() > VIEWS_REMEMBERED) {
      views.pollFirstEntry();
    }
  }

  synchronized Absence from(String group, String view) {
    return viewsOf(group).getOrDefault(view, new Absence(group, view, List.of(), false, List.of()));
  }

  synchronized Absence latest(String group) {
    return from(group, viewsOf(group).isEmpty() ? "" : viewsOf(group).lastEntry().getKey());
  }

  /** The names that were in no position to get a message. */
  List<String> away(String group, Outcome outcome) {
    return of(group, outcome).missing();
  }

  /** Those of {@link #away} that belong only on another member's word. */
  List<String> unconfirmed(String group, Outcome outcome) {
    return of(group, outcome).unconfirmed();
  }

  /** What to add to the words for an outcome, if they name any such. */
  String caveat(String group, Outcome outcome) {
    List<String> names = unconfirmed(group, outcome);
    return names.isEmpty() || !(outcome instanceof Outcome.Confirmed)
        ? ""
        : " (unconfirmed that " + Words.list(names) + " joined)";
  }

  private Absence of(String group, Outcome outcome) {
    return outcome instanceof Outcome.Confirmed sent ? from(group, sent.view()) : latest(group);
  }

  /** Whether {@link #away} leaves nobody out. A lone node cannot know. */
  boolean knowsAllAway(String group, Outcome outcome) {
    return outcome instanceof Outcome.Confirmed sent
        && !sent.alone()
        && from(group, sent.view()).complete();
  }

  private SequencedMap<String, Absence> viewsOf(String group) {
    return byGroup.computeIfAbsent(group, _ -> new LinkedHashMap<>());
  }
}
