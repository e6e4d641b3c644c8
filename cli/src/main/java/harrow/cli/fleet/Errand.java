package harrow.cli.fleet;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.node.fleet.Answer;
import harrow.node.fleet.Board;
import harrow.node.fleet.Instruction;
import harrow.node.fleet.Instruction.Given;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An instruction, and what its device has said of it so far. */
record Errand(Given given, Optional<Answer> answer) {
  /** For each group the latest that the device has not refused, and any later ones that it has. */
  static List<Errand> standing(Board board, String device) {
    return Stream.concat(
            board.instructionsFor(device).map(given -> new Errand(given, board.answerTo(given))),
            board.obeyedBesides(device).map(it -> new Errand(it.given(), Optional.of(it.answer()))))
        .sorted(Comparator.comparing((Errand each) -> each.given.stamp()).reversed())
        .collect(Collectors.groupingBy(each -> each.instruction().group()))
        .values()
        .stream()
        .flatMap(latestFirst -> {
          int refused = (int) latestFirst.stream().takeWhile(Errand::isRefused).count();
          return latestFirst.stream().limit(refused + 1L);
        })
        .sorted(Comparator.comparing(each -> each.given.stamp()))
        .toList();
  }

  /** The same for a device that has left this one's site, and so will never obey it. */
  Errand leftBehind() {
    String reason = "it was given at the device's former site: give it again";
    return isWaiting() || isRefused()
        ? new Errand(given, Optional.of(new Answer(given.stamp(), Answer.Result.STRANDED, reason)))
        : this;
  }

  /** Whether that one, of a former site, says nothing beside this. Each site has its own clock. */
  boolean supersedes(Errand former) {
    return instruction().group().equals(former.instruction().group())
        && (given.stamp().compareTo(former.given.stamp()) >= 0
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
        && given.stamp().compareTo(other.stamp()) > 0;
  }

  boolean isWaiting() {
    return answer.isEmpty();
  }

  boolean isRefused() {
    return is(Answer.Result.REFUSED);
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
