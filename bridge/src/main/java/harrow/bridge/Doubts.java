package harrow.bridge;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Who may have delivered a publication that this side never did. A bare payload has no id by which
 * they could know a second copy, and QoS 0 promises that there is none.
 */
final class Doubts {
  private record Doubt(Set<String> devices, CompletableFuture<Outcome> outcome) {}

  private final List<Doubt> all = new ArrayList<>();

  /** Takes the outcome of a copy that the view which has ended did not deliver here. */
  void note(Event.View ended, Event.View next, CompletableFuture<Outcome> outcome) {
    Set<String> devices = new HashSet<>();
    ended.members().forEach(member -> devices.add(member.name()));
    next.movedWith().forEach(member -> devices.remove(member.name()));
    all.add(new Doubt(devices, outcome));
  }

  /** Whether {@link #wouldRepeatIn} is known yet. */
  boolean areSettledFor(Event.View view) {
    return about(view).allMatch(CompletableFuture::isDone);
  }

  boolean wouldRepeatIn(Event.View view) {
    return about(view).anyMatch(outcome -> !(outcome.join() instanceof Outcome.Refused));
  }

  private Stream<CompletableFuture<Outcome>> about(Event.View view) {
    return all.stream()
        .filter(
            doubt -> view.members().stream().map(Member::name).anyMatch(doubt.devices::contains))
        .map(Doubt::outcome);
  }
}
