package harrow.cli.fleet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.node.fleet.Answer;
import harrow.node.fleet.Board;
import harrow.node.fleet.Instruction;
import harrow.node.fleet.Instruction.Given;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An instruction, and what its device has said of it so far. */
record Errand(Given given, Optional<Answer> answer) {
  static Errand of(Board board, Given given) {
    return board.crossing(given).filter(it -> it.rank().isAfter(given.rank())).isPresent()
        ? crossed(given, "on the other side of a restore")
        : new Errand(given, board.answerTo(given));
  }

  private static Errand crossed(Given loser, String where) {
    String reason =
        "its coordinator gave the opposite too, " + where + ": give the one that you mean again";
    return new Errand(
        loser, Optional.of(new Answer(loser.stamp(), Answer.Result.OVERTAKEN, reason)));
  }

  /** For each group the latest that the device has not refused, and any later ones that it has. */
  static List<Errand> standing(Board board, String device) {
    return Stream.concat(
            board.instructionsFor(device).map(given -> new Errand(given, board.answerTo(given))),
            board.obeyedBesides(device).map(it -> new Errand(it.given(), Optional.of(it.answer()))))
        .sorted(Comparator.comparing((Errand each) -> each.given.rank()).reversed())
        .collect(Collectors.groupingBy(each -> each.instruction().group()))
        .values()
        .stream()
        .flatMap(latestFirst -> {
          int refused = (int) latestFirst.stream().takeWhile(Errand::isRefused).count();
          return latestFirst.stream().limit(refused + 1L);
        })
        // Only a clock has ordered two that have crossed, so the loser is shown too.
        .flatMap(each -> Stream.concat(Stream.of(each), each.crossedOn(board)))
        .sorted(Comparator.comparing(each -> each.given.rank()))
        .toList();
  }

  private Stream<Errand> crossedOn(Board board) {
    List<Given> here = board.instructionsFor(instruction().device()).toList();
    return here.contains(given)
        ? board.crossing(given).map(it -> of(board, it)).stream()
        : here.stream()
            .filter(it -> it.instruction().key().equals(instruction().key()) && reverses(it))
            .map(it -> crossed(it, "at another site"));
  }

  /** One device's errands, and those of its former sites that say something beside them. */
  static List<Errand> withFormer(List<Errand> own, List<Errand> former) {
    List<Errand> all = new ArrayList<>(own);
    former.stream()
        .sorted(Comparator.comparing((Errand it) -> it.given.rank()).reversed())
        .forEachOrdered(old -> {
          if (all.stream().noneMatch(it -> it.supersedes(old))) {
            all.add(old);
          }
        });
    return all;
  }

  /**
   * What stands at a site from which the roster has moved that device, which may still be there.
   */
  static List<Errand> atFormer(Outpost at, String device) {
    boolean isThere = at.incarnationOf(device).isPresent();
    return standing(at.board, device).stream().map(it -> isThere ? it : it.leftBehind()).toList();
  }

  /** The same for a device that has left this one's site, and so will never obey it. */
  private Errand leftBehind() {
    String reason = "it was given at the device's former site: give it again";
    return isWaiting() || isRefused()
        ? new Errand(given, Optional.of(new Answer(given.stamp(), Answer.Result.STRANDED, reason)))
        : this;
  }

  /** Whether that one, of a former site, says nothing beside this. */
  private boolean supersedes(Errand former) {
    return instruction().group().equals(former.instruction().group())
        && (!former.given.rank().isAfter(given.rank())
            || instruction().words().equals(former.instruction().words())
            || former.is(Answer.Result.DONE)
            || former.is(Answer.Result.OVERTAKEN));
  }

  Instruction instruction() {
    return given.instruction();
  }

  /** Whether it is later than that one on the same group, says the opposite, and may be obeyed. */
  boolean reverses(Given other) {
    return !isRefused()
        && instruction().group().equals(other.instruction().group())
        && !instruction().words().equals(other.instruction().words())
        && given.rank().isAfter(other.rank());
  }

  boolean isWaiting() {
    return answer.isEmpty();
  }

  boolean isRefused() {
    return is(Answer.Result.REFUSED);
  }

  boolean isStranded() {
    return is(Answer.Result.STRANDED);
  }

  /** Whether it has yet to be obeyed. */
  boolean isOpen() {
    return isWaiting() || isRefused() || isStranded();
  }

  boolean is(Answer.Result result) {
    return answer.filter(it -> it.result() == result).isPresent();
  }

  /** One of done, overtaken, refused and waiting. */
  String state() {
    return answer.map(it -> it.result().word()).orElse("waiting");
  }

  String reason() {
    return answer.map(Answer::reason).orElse("");
  }

  String stateAndReason() {
    return state() + (reason().isEmpty() ? "" : ", since " + reason());
  }

  ObjectNode json() {
    Instruction it = instruction();
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("device", it.device());
    switch (it.wish()) {
      case Instruction.Join _ -> json.put("do", "join").put("group", it.group());
      case Instruction.Leave _ -> json.put("do", "leave").put("group", it.group());
      case Instruction.Widen _ -> json.put("do", "widen");
    }
    json.put("coordinator", it.coordinator());
    return json.put("state", state()).put("reason", reason());
  }
}
