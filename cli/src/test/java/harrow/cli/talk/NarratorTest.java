package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.front.Words;
import harrow.client.Absence;
import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NarratorTest {
  private List<String> missing = List.of();
  private boolean complete;
  private final Narrator narrator = new Narrator();
  private int views;

  @Test
  void tellsALeaveFromASplitAndAJoinFromAMerge() {
    assertThat(view("a/1", "b/1", "c/1")).isEqualTo("You are in g with b and c. Key k.");
    missing = List.of("c");
    assertThat(view("a/1")).isEqualTo("Away: c. b left. You are alone in g. New key k.");
    assertThat(narrator.tell(new Event.Gap("g", "v", Event.Gap.SPLIT, List.of("c"))))
        .hasValue("Split: lost touch with c. You may be missing messages in g.");
    missing = List.of();
    assertThat(view("a/1", "b/2", "c/1")).isEqualTo("Back: c. b joined. 3 in g. New key k.");
    assertThat(narrator.tell(new Event.Gap("g", "v", Event.Gap.MERGE, List.of("c"))))
        .hasValue("Merged: back in touch with c. You may have missed messages in g.");
  }

  @Test
  void aMemberThatReturnsBeforeTheOutcomeDidNotGetTheMessage() {
    missing = List.of("c");
    view("a/1", "b/1");
    Outcome outcome =
        new Outcome.Stable("v1", 1, List.of(Member.parse("a/1"), Member.parse("b/1")));
    assertThat(narrator.absences.away("g", outcome)).containsExactly("c");

    missing = List.of();
    view("a/1", "b/1", "c/1");
    assertThat(narrator.absences.away("g", outcome)).containsExactly("c");
  }

  @Test
  void aNewcomerLearnsWhoIsMissingOnlyAfterItsView() {
    view("a/1", "b/1");
    missing = List.of("c");
    correct();
    Outcome outcome =
        new Outcome.Stable("v1", 1, List.of(Member.parse("a/1"), Member.parse("b/1")));
    assertThat(narrator.absences.away("g", outcome)).containsExactly("c");
  }

  @Test
  void nobodyIsToldThatAllWereReachedUntilTheNodeKnowsWhoBelongs() {
    view("a/1", "b/1");
    Outcome outcome =
        new Outcome.Stable("v1", 1, List.of(Member.parse("a/1"), Member.parse("b/1")));
    assertThat(said(outcome)).isEqualTo("stable: reached 2 members; others may be missing");
    missing = List.of("c");
    complete = true;
    correct();
    assertThat(said(outcome)).isEqualTo("stable: reached 2 of 3 members; missing c");
  }

  @Test
  void aLaterViewsListIsNotTakenForAnEarlierOnes() {
    view("a/1", "b/1");
    Outcome outcome =
        new Outcome.Stable("v1", 1, List.of(Member.parse("a/1"), Member.parse("b/1")));
    complete = true;
    view("a/1", "b/1");

    assertThat(said(outcome)).isEqualTo("stable: reached 2 members; others may be missing");
  }

  @Test
  void whatRestsOnOneMembersWordIsSaidToDoSo() {
    complete = true;
    view("a/1", "b/1");
    Outcome outcome =
        new Outcome.Stable("v1", 1, List.of(Member.parse("a/1"), Member.parse("b/1")));
    assertThat(said(outcome)).isEqualTo("stable: reached all 2 members known here");

    narrator.absences.note(
        new Absence("g", "v1", List.of("c", "d"), true, List.of(), List.of("d")));
    assertThat(said(outcome) + narrator.absences.caveat("g", outcome))
        .isEqualTo("stable: reached 2 of 4 members; missing c and d (unconfirmed that d joined)");
  }

  private String said(Outcome outcome) {
    boolean all = narrator.absences.knowsAllAway("g", outcome);
    return Words.outcome(outcome, narrator.absences.away("g", outcome), all);
  }

  private void correct() {
    narrator.absences.note(new Absence("g", "v" + views, missing, complete, List.of()));
  }

  private String view(String... names) {
    views++;
    correct();
    List<Member> members = Stream.of(names).map(Member::parse).toList();
    return narrator
        .tell(new Event.View("g", "v" + views, members.getFirst(), members, List.of(), "k", 1))
        .get();
  }
}
