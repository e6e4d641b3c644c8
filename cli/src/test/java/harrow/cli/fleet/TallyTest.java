package harrow.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Member;
import harrow.node.fleet.Board;
import harrow.node.fleet.Instruction;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What {@code harrow assign} at hq says of the instructions that stand. */
class TallyTest {
  private final Outpost valley = new Outpost("fleet.valley", "hq", Set.of("ana"));

  @Test
  void anOldAnswerOfADeviceThatIsOutOfTouchIsNotPassedOffAsThePresent() {
    obeyed("hq", "1", new Instruction.Join());
    assertThat(review().lines())
        .containsExactly(
            "join boats: done by ana", "Out of touch, so this may be out of date: ana");
    assertThat(review().json().getFirst().get("may_be_old").asBoolean()).isTrue();

    meet();

    assertThat(review().lines()).containsExactly("join boats: done by ana");
    assertThat(review().json().getFirst().get("may_be_old").asBoolean()).isFalse();
  }

  @Test
  void norIsTheLackOfAnyInstruction() {
    assertThat(review().lines()).contains("Out of touch, so this may be out of date: ana");
  }

  @Test
  void anInstructionThatLostToAnotherCoordinatorsDoesNotJustVanish() {
    meet();
    obeyed("hq", "1", new Instruction.Leave(List.of()));
    obeyed("north", "2", new Instruction.Join());

    assertThat(review().lines())
        .containsExactly(
            "join boats: done by ana",
            "hq's \"leave boats\" gave way to north's \"join boats\" at ana.");
  }

  @Test
  void whatADeviceSaysThatItHasObeyedStandsWithoutItsInstruction() {
    meet();
    String word = "{\"stamp\":\"1\",\"result\":\"done\",\"joins\":true,\"coordinator\":\"north\"}";
    valley.board.take(new Board.Post("obeyed+ana+boats", "ana", "2", word, 0));
    valley.board.take(new Board.Post("obeyed+ana+evac", "ben", "2", word, 0));
    assertThat(review().lines()).containsExactly("join boats: done by ana");

    obeyed("hq", "3", new Instruction.Leave(List.of()));
    assertThat(review().lines()).containsExactly("leave boats: done by ana");
  }

  @Test
  void anInstructionThatAMoveHasLeftBehindIsShownUntilItIsGivenAgain() {
    meet();
    Outpost port = new Outpost("fleet.port", "hq", Set.of());
    Instruction it = new Instruction("ana", "boats", "hq", new Instruction.Join());
    port.board.take(new Board.Post(it.key(), "hq", "9", it.text(), 0));
    Tally before = review();
    before.reviewFormer(port, "ana");
    assertThat(before.lines()).singleElement().asString().startsWith("join boats: stranded at ana");
    assertThat(before.exitStatus()).isOne();

    obeyed("hq", "2", new Instruction.Join());
    Tally after = review();
    after.reviewFormer(port, "ana");
    assertThat(after.lines()).containsExactly("join boats: done by ana");
  }

  @Test
  void ofTwoThatCrossedAtARestoreTheLoserIsShownUntilOneIsGivenAgain() {
    meet();
    Instruction lost = new Instruction("ana", "boats", "hq", new Instruction.Leave(List.of()));
    obeyed("hq", "2", new Instruction.Join());

    valley.board.takeLoser(new Board.Post(lost.key(), "hq", "1", lost.text(), 0));

    assertThat(review().lines().getFirst()).startsWith("leave boats: overtaken at ana");
    assertThat(review().exitStatus()).isOne();
    obeyed("hq", "3", new Instruction.Leave(List.of()));
    assertThat(review().lines()).containsExactly("leave boats: done by ana");
  }

  /** B2344: hq may have given the leave later, after a restore and by a slow clock. */
  @Test
  void soIsOneThatLostToWhatItsCoordinatorGaveAtAnotherSite() {
    meet();
    Instruction lost = new Instruction("ana", "boats", "hq", new Instruction.Leave(List.of()));
    valley.board.take(new Board.Post(lost.key(), "hq", "1", lost.text(), 0));
    String word = "{\"stamp\":\"2\",\"result\":\"done\",\"joins\":true,\"coordinator\":\"hq\"}";
    valley.board.take(new Board.Post("obeyed+ana+boats", "ana", "2", word, 0));

    assertThat(review().exitStatus()).isOne();
    assertThat(review().lines().getFirst()).contains("leave boats: overtaken at ana", "again");
    obeyed("hq", "3", new Instruction.Leave(List.of()));
    assertThat(review().lines()).containsExactly("leave boats: done by ana");
  }

  @Test
  void noInstructionIsLeftOutInSilenceHoweverMany() {
    Instruction.Wish wordy = new Instruction.Leave(Collections.nCopies(1000, "x".repeat(60)));
    for (String coordinator : List.of("hq", "north")) {
      assertThat(valley.failure()).isEmpty();
      for (int i = 0; i < 200; i++) {
        Instruction it = new Instruction("ana", "boats-" + i, coordinator, wordy);
        valley.board.take(new Board.Post(it.key(), coordinator, "1", it.text(), 0));
      }
    }

    assertThat(valley.board.instructions())
        .filteredOn(it -> it.instruction().coordinator().equals("hq"))
        .hasSize(200);
    assertThat(valley.failure()).contains("more from north than can be read");
  }

  private void obeyed(String coordinator, String stamp, Instruction.Wish wish) {
    Instruction it = new Instruction("ana", "boats", coordinator, wish);
    String answer = "{\"stamp\":\"%s\",\"result\":\"done\"}".formatted(stamp);
    valley.board.take(new Board.Post(it.key(), coordinator, stamp, it.text(), 0));
    valley.board.take(new Board.Post("answer+ana+boats+" + coordinator, "ana", stamp, answer, 0));
  }

  private void meet() {
    List<Member> all = List.of(Member.parse("hq/1"), Member.parse("ana/1"));
    valley.onView(0, new Event.View(valley.group, "v", all.getFirst(), all, List.of(), "", 1));
  }

  private Tally review() {
    Tally tally = new Tally();
    tally.review(valley, "ana", "hq");
    return tally;
  }
}
