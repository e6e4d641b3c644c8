package harrow.lab.real;

import harrow.lab.linux.MachineException;
import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.Action;
import harrow.lab.scenario.Selector;
import harrow.lab.scenario.Target;
import harrow.lab.schedule.Chronicle;
import harrow.lab.schedule.Occurrence;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Answers "busiest:GROUP" from the kernel's counters. The events that ask are known in advance, so
 * the counters are read only around the second before each. They are numbered in order.
 */
public final class Busiest {
  /** Takes the bytes that this machine's members sent, and sees to it that they are ranked. */
  public interface Tally {
    void add(int question, long askedUs, Map<Integer, Long> bytes);
  }

  private static final long WINDOW_US = 1_000_000;

  private final Plan plan;
  private final List<Occurrence> questions;
  private final List<CompletableFuture<List<Integer>>> rankings;

  public Busiest(Plan plan) {
    this.plan = plan;
    questions = Occurrence.of(plan).stream().filter(each -> group(each).isPresent()).toList();
    rankings = questions.stream().map(_ -> new CompletableFuture<List<Integer>>()).toList();
  }

  /** The nodes, those that sent most first. */
  public static List<Integer> rank(Map<Integer, Long> bytes) {
    return bytes.entrySet().stream()
        .sorted(
            Map.Entry.<Integer, Long>comparingByValue(Comparator.reverseOrder())
                .thenComparing(Map.Entry.comparingByKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The first ranking stands. Returns whether this is it. */
  public boolean ranked(int question, List<Integer> ranking) {
    return rankings.get(question).complete(ranking);
  }

  /** Makes whoever waits for a ranking, now or later, fail. */
  public void abandon(RuntimeException why) {
    rankings.forEach(ranking -> ranking.completeExceptionally(why));
  }

  /**
   * Measures in the background. Each window ends a lead before its event, to leave time to rank.
   */
  public void watch(long zeroUs, long leadUs, Firewall firewall, Chronicle chronicle, Tally tally) {
    Map<Long, Map<Integer, Firewall.Sent>> readings = new TreeMap<>();
    for (Occurrence question : questions) {
      readings.put(zeroUs + question.startUs() - leadUs - WINDOW_US, Map.of());
      readings.put(zeroUs + question.startUs() - leadUs, Map.of());
    }
    Threads.start(
        "busiest",
        () -> {
          int next = 0;
          for (var reading : readings.entrySet()) {
            RunClock.sleepUntil(reading.getKey());
            reading.setValue(firewall.sent());
            long askedUs = reading.getKey() + leadUs;
            for (; next < questions.size(); next++) {
              if (zeroUs + questions.get(next).startUs() != askedUs) {
                break;
              }
              var before = readings.getOrDefault(reading.getKey() - WINDOW_US, Map.of());
              BitSet members = members(questions.get(next), chronicle);
              tally.add(next, askedUs, bytesBetween(before, reading.getValue(), members));
            }
          }
        });
  }

  /** For the step that the director is taking. Waits for the ranking, so that all agree. */
  int among(List<Integer> candidates, Chronicle chronicle) {
    long answered =
        chronicle.steps().stream()
            .filter(step -> !step.undoing() && group(step.occurrence()).isPresent())
            .count();
    try {
      return rankings.get((int) answered).join().stream()
          .filter(candidates::contains)
          .findFirst()
          .orElse(candidates.getFirst());
    } catch (CompletionException e) {
      throw new MachineException(
          "cannot learn who is busiest", Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  private BitSet members(Occurrence question, Chronicle chronicle) {
    BitSet members = new BitSet();
    plan.groups(group(question).orElseThrow()).stream()
        .forEach(group -> members.or(chronicle.now().members().get(group)));
    return members;
  }

  private static Map<Integer, Long> bytesBetween(
      Map<Integer, Firewall.Sent> before, Map<Integer, Firewall.Sent> after, BitSet members) {
    Map<Integer, Long> bytes = new HashMap<>();
    after.forEach((node, sent) -> {
      if (members.get(node)) {
        bytes.put(node, sent.bytes() - before.getOrDefault(node, sent).bytes());
      }
    });
    return bytes;
  }

  private static Optional<Selector> group(Occurrence occurrence) {
    Optional<Target> target =
        switch (occurrence.event().action()) {
          case Action.Isolate isolate -> Optional.of(isolate.target());
          case Action.Crash crash -> Optional.of(crash.target());
          case Action.Pause pause -> Optional.of(pause.target());
          case Action.Stall stall -> Optional.of(stall.target());
          case Action.Clock clock -> Optional.of(clock.target());
          case Action.Readdress readdress -> Optional.of(readdress.target());
          case Action.Move move -> Optional.of(move.target());
          default -> Optional.empty();
        };
    return target.filter(Target.Busiest.class::isInstance).map(t -> ((Target.Busiest) t).group());
  }
}
