package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NarratorTest {
  private List<String> missing = List.of();
  private final Narrator narrator = new Narrator(_ -> missing);

  @Test
  void tellsALeaveFromASplitAndAJoinFromAMerge() {
    assertThat(view("a/1", "b/1", "c/1")).isEqualTo("You are in g with b and c. Key k.");
    missing = List.of("c");
    assertThat(view("a/1"))
        .isEqualTo("Split: lost touch with c. b left. You are alone in g. New key k.");
    missing = List.of();
    assertThat(view("a/1", "b/2", "c/1"))
        .isEqualTo("Merged: back in touch with c. b joined. 3 in g. New key k.");
  }

  @Test
  void aMemberThatReturnsBeforeTheOutcomeDidNotGetTheMessage() {
    missing = List.of("c");
    view("a/1", "b/1");
    Outcome outcome = new Outcome.Stable("v", 1, List.of(Member.parse("a/1"), Member.parse("b/1")));
    assertThat(narrator.away("g", outcome)).containsExactly("c");

    missing = List.of();
    view("a/1", "b/1", "c/1");
    assertThat(narrator.away("g", outcome)).containsExactly("c");
  }

  @Test
  void aNewcomerLearnsWhoIsMissingOnlyAfterItsView() {
    view("a/1", "b/1");
    missing = List.of("c");
    Outcome outcome = new Outcome.Stable("v", 1, List.of(Member.parse("a/1"), Member.parse("b/1")));
    assertThat(narrator.away("g", outcome)).containsExactly("c");
  }

  private String view(String... names) {
    List<Member> members = Stream.of(names).map(Member::parse).toList();
    return narrator
        .tell(new Event.View("g", "v", members.getFirst(), members, List.of(), "k", 1))
        .get();
  }
}
