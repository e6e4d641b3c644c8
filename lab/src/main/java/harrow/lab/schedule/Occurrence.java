package harrow.lab.schedule;

import harrow.lab.plan.Plan;
import harrow.lab.scenario.Action;
import harrow.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One firing of an event. Its times follow from the seed alone, and are after time 0.
 *
 * @param endUs when it is undone, or for a cut when a heal ends it sooner; {@link #NEVER} if it
 *     lasts
 * @param draw names its own random stream
 */
public record Occurrence(Scenario.Event event, long startUs, long endUs, String draw) {
  public static final long NEVER = Long.MAX_VALUE;
  static final long BRIEF_US = 500_000;

  /** All of a scenario's, in order of their starts. */
  public static List<Occurrence> of(Plan plan) {
    List<Occurrence> all = new ArrayList<>();
    Map<String, Integer> twins = new HashMap<>();
    for (Scenario.Event event : plan.scenario().events()) {
      // Not named by its place in the file, so that removing one event leaves the others' draws.
      String name = event.verb() + "@" + event.atUs();
      name += "#" + twins.merge(name, 1, Integer::sum);
      long atUs = event.atUs();
      do {
        long startUs = atUs + plan.dice().stream(name, atUs).nextLong(event.jitterUs() + 1);
        long endUs = event.forUs().isPresent() ? startUs + event.forUs().getAsLong() : NEVER;
        all.add(new Occurrence(event, startUs, endUs, name + "+" + atUs));
        atUs += event.everyUs().orElse(0);
      } while (event.everyUs().isPresent() && atUs < event.untilUs());
    }
    all.sort(Comparator.comparingLong(Occurrence::startUs));
    return IntStream.range(0, all.size())
        .mapToObj(i -> all.get(i).healedBy(all.subList(i + 1, all.size())))
        .toList();
  }

  /** A cut or a pause this short touches nothing. */
  boolean brief() {
    return endUs - startUs <= BRIEF_US;
  }

  private Occurrence healedBy(List<Occurrence> later) {
    boolean cuts =
        switch (event.action()) {
          case Action.Isolate _, Action.Split _, Action.CutPairs _, Action.Scatter _ -> true;
          default -> false;
        };
    return later.stream()
        .filter(heal -> cuts && heal.event.action() instanceof Action.Heal && heal.startUs < endUs)
        .findFirst()
        .map(heal -> new Occurrence(event, startUs, heal.startUs, draw))
        .orElse(this);
  }
}
