package harrow.lab.check;

import harrow.lab.report.Timeline;
import java.util.Comparator;
import java.util.List;

/** A group's views as the picture draws them. */
final class Lanes {
  private Lanes() {}

  static Timeline.Group of(Evidence evidence) {
    List<Timeline.View> all =
        evidence.views.values().stream()
            .map(view -> draw(evidence, view))
            .filter(view -> view.endS() > 0)
            .toList();
    List<Timeline.View> kept =
        all.stream()
            .sorted(Comparator.comparingDouble(view -> view.size() * (view.startS() - view.endS())))
            .limit(Timeline.MAX_VIEWS)
            .sorted(Comparator.comparingDouble(Timeline.View::startS))
            .toList();
    return new Timeline.Group(
        evidence.group.name(), evidence.group.members().size(), kept, all.size() - kept.size());
  }

  private static Timeline.View draw(Evidence evidence, View view) {
    long untilUs = view.holders().stream().mapToLong(Holding::untilUs).max().orElseThrow();
    return new Timeline.View(
        view.id(),
        Math.max(0, view.firstUs() - evidence.zeroUs) / 1e6,
        (Math.min(untilUs, evidence.endUs) - evidence.zeroUs) / 1e6,
        view.roster().size(),
        view.keyId(),
        view.holders().stream().mapToInt(Holding::node).min().orElseThrow(),
        view.firstUs() <= evidence.zeroUs ? List.of() : view.predecessors());
  }
}
