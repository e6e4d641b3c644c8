package harrow.cli.fleet;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.front.Ink;
import harrow.cli.front.Words;
import harrow.node.fleet.Answer;
import harrow.node.fleet.Instruction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Who has obeyed which instructions, and who has not. */
final class Tally {
  private static final int WAITING = 3;

  private final List<Errand> errands = new ArrayList<>();

  /** What these have answered, and what others have told them, may be out of date here. */
  private final Set<String> outOfTouch = new TreeSet<>();

  /** The devices at which each of this node's instructions has lost to its opposite. */
  private final Map<String, List<String>> reversed = new TreeMap<>();

  /** The instructions that have done that. */
  private final Set<Errand> reversing = new HashSet<>();

  /** What lies at the sites that devices have left. */
  private final List<Errand> former = new ArrayList<>();

  void addAll(List<Errand> more) {
    errands.addAll(more);
  }

  /** Adds the instructions that stand for that device, as the node named {@code me} knows them. */
  void review(Outpost at, String device, String me) {
    List<Errand> standing = Errand.standing(at.board, device);
    errands.addAll(standing);
    if (!at.isInTouchWith(device)) {
      outOfTouch.add(device);
    }
    for (Instruction.Given own : at.board.instructionsFor(device).toList()) {
      for (Errand other : standing) {
        if (own.instruction().coordinator().equals(me) && other.reverses(own)) {
          String words =
              "%s's \"%s\" gave way to %s's \"%s\""
                  .formatted(
                      me,
                      own.instruction().words(),
                      other.instruction().coordinator(),
                      other.instruction().words());
          reversed.computeIfAbsent(words, _ -> new ArrayList<>()).add(device);
          reversing.add(other);
        }
      }
    }
  }

  /** Adds those at a site from which the roster has moved that device, which may still be there. */
  void reviewFormer(Outpost at, String device) {
    former.addAll(Errand.atFormer(at, device));
  }

  int exitStatus() {
    List<Errand> all = inOrder();
    return all.stream().anyMatch(each -> !each.isWaiting() && !each.is(Answer.Result.DONE))
        ? 1
        : all.stream().anyMatch(Errand::isWaiting) ? WAITING : 0;
  }

  List<ObjectNode> json() {
    return inOrder().stream()
        .map(it ->
            it.json()
                .put("may_be_old", outOfTouch.contains(it.instruction().device()))
                .put("reverses_own", reversing.contains(it)))
        .toList();
  }

  private List<Errand> inOrder() {
    Map<String, List<Errand>> byDevice = byDevice(errands);
    byDevice(former)
        .forEach((device, old) ->
            byDevice.put(device, Errand.withFormer(byDevice.getOrDefault(device, List.of()), old)));
    return byDevice.values().stream()
        .flatMap(List::stream)
        .sorted(
            Comparator.comparing((Errand each) -> each.is(Answer.Result.DONE))
                .thenComparing(each -> each.instruction().words())
                .thenComparing(each -> each.instruction().device()))
        .toList();
  }

  private static Map<String, List<Errand>> byDevice(List<Errand> some) {
    return some.stream()
        .collect(
            Collectors.groupingBy(
                it -> it.instruction().device(), TreeMap::new, Collectors.toList()));
  }

  /** Those who have not obeyed come first, and are all named. */
  List<String> lines() {
    Map<List<String>, List<Errand>> alike = new LinkedHashMap<>();
    for (Errand each : inOrder()) {
      List<String> kind = List.of(each.instruction().words(), each.stateAndReason());
      alike.computeIfAbsent(kind, _ -> new ArrayList<>()).add(each);
    }
    List<String> lines = new ArrayList<>(alike.values().stream().map(Tally::line).toList());
    if (alike.isEmpty()) {
      lines.add("no instruction is known here");
    }
    reversed.forEach((words, devices) -> lines.add(words + " at " + Words.list(devices) + "."));
    if (!outOfTouch.isEmpty()) {
      lines.add(
          Ink.WARN.on(
              "Out of touch, so this may be out of date: " + Words.list(List.copyOf(outOfTouch))));
    }
    if (errands.stream().anyMatch(Errand::isWaiting)) {
      lines.add("Those who are away will answer when they return: `harrow assign` shows who has.");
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
      String caveat = first.reason().isEmpty() ? "" : " (" + Words.plain(first.reason()) + ")";
      return what + Ink.GOOD.on("done by " + Words.list(names)) + caveat;
    }
    return what
        + (first.isWaiting()
            ? Ink.WARN.on("waiting for " + all)
            : Ink.BAD.on(
                first.state()
                    + (first.isRefused() ? " by " : " at ")
                    + all
                    + ", since "
                    + Words.plain(first.reason())));
  }
}
