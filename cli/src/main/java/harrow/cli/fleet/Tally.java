package harrow.cli.fleet;

import harrow.cli.front.Ink;
import harrow.cli.front.Json;
import harrow.cli.front.Words;
import harrow.node.fleet.Answer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Who has obeyed which instructions, and who has not. */
final class Tally {
  private static final int WAITING = 3;

  private final List<Errand> errands = new ArrayList<>();

  void addAll(List<Errand> more) {
    errands.addAll(more);
  }

  int exitStatus() {
    return errands.stream().anyMatch(each -> !each.isWaiting() && !each.is(Answer.Result.DONE))
        ? 1
        : errands.stream().anyMatch(Errand::isWaiting) ? WAITING : 0;
  }

  void print(boolean json, long nowMs) {
    errands.sort(
        Comparator.comparing((Errand each) -> each.is(Answer.Result.DONE))
            .thenComparing(each -> each.instruction().words())
            .thenComparing(each -> each.instruction().device()));
    if (json) {
      errands.forEach(each -> Json.print(each.json(nowMs)));
    } else if (errands.isEmpty()) {
      System.out.println("no instruction is known here");
    } else {
      lines().forEach(System.out::println);
    }
  }

  /** Those who have not obeyed come first, and are all named. */
  private List<String> lines() {
    Map<List<String>, List<Errand>> alike = new LinkedHashMap<>();
    for (Errand each : errands) {
      List<String> kind = List.of(each.instruction().words(), each.stateAndReason());
      alike.computeIfAbsent(kind, _ -> new ArrayList<>()).add(each);
    }
    List<String> lines = new ArrayList<>(alike.values().stream().map(Tally::line).toList());
    if (errands.stream().anyMatch(Errand::isWaiting)) {
      lines.add("Those who are away will obey when they return: `harrow assign` shows who has.");
    }
    return lines;
  }

  private static String line(List<Errand> alike) {
    Errand first = alike.getFirst();
    List<String> names =
        alike.stream().map(each -> each.instruction().device()).distinct().toList();
    String what = first.instruction().words() + ": ";
    String all = String.join(", ", names);
    if (first.is(Answer.Result.DONE)) {
      return what + Ink.GOOD.on("done by " + Words.list(names));
    }
    return what
        + (first.isWaiting()
            ? Ink.WARN.on("waiting for " + all)
            : Ink.BAD.on(
                first.state()
                    + (first.isRefused() ? " by " : " at ")
                    + all
                    + ", since "
                    + first.reason()));
  }
}
