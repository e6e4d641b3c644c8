package harrow.hunt;

import static harrow.hunt.Finding.Rule.FALSE_CAUGHT_UP;
import static harrow.hunt.Finding.Rule.NO_CAUGHT_UP;
import static harrow.hunt.Finding.Rule.NO_VALUE;
import static harrow.hunt.Finding.Rule.OLDER_VALUE_WINS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.hunt.History.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Judges which value wins, whether every watcher comes to have it, and each {@code caught_up}. */
final class ValueJudge {
  /** Clocks that have met differ by the time that an offer took, which a slow disk prolongs. */
  private static final long CLOCKS_DIFFER_US = 5 * SECOND;

  /** A device has seen that stamp. It is on its disk unless it was only in a live message. */
  private record Seen(Entry<?> at, String stamp, boolean onDisk) {}

  private final History history;
  private final List<Finding> findings;
  private final Set<String> voidKeys;
  private final Map<String, List<Seen>> byKey = new TreeMap<>();

  ValueJudge(History history, List<Finding> findings) {
    this.history = history;
    this.findings = findings;
    voidKeys = history.voidKeys();
  }

  void judge() {
    var puts = history.first(Fact.Put.class, Fact.Put::label);
    for (var value : history.all(Fact.Value.class)) {
      seenOf(value.fact().key()).add(new Seen(value, value.fact().stamp(), !value.fact().live()));
    }
    for (var stored : history.all(Fact.Stored.class)) {
      if (puts.get(stored.fact().label()) instanceof Entry<Fact.Put> put) {
        judgeStamp(put, stored);
        seenOf(put.fact().key()).add(new Seen(stored, stored.fact().stamp(), true));
      }
    }
    history.all(Fact.CaughtUp.class).forEach(this::judgeCaughtUp);
    history.inService().forEach(this::judgeEnd);
  }

  private List<Seen> seenOf(String key) {
    return voidKeys.contains(key)
        ? new ArrayList<>()
        : byKey.computeIfAbsent(key, _ -> new ArrayList<>());
  }

  private void judgeStamp(Entry<Fact.Put> put, Entry<Fact.Stored> stored) {
    seenOf(put.fact().key()).stream()
        .filter(it -> it.at.isBefore(put) && it.stamp.compareTo(stored.fact().stamp()) >= 0)
        .filter(it ->
            wasKnown(it, stored)
                || (history.clocksAgree(stored) && it.at.atUs() + CLOCKS_DIFFER_US < put.atUs()))
        .findFirst()
        .ifPresent(it -> findings.add(OLDER_VALUE_WINS.of("%s loses to %s", stored, it.at)));
  }

  private boolean wasKnown(Seen seen, Entry<?> at) {
    return seen.at.device().equals(at.device())
        && history.lasts(seen.at, at)
        && (seen.onDisk || history.isSameRun(seen.at, at));
  }

  private void judgeCaughtUp(Entry<Fact.CaughtUp> caughtUp) {
    var views =
        history.all(Fact.View.class).stream()
            .filter(it -> it.client() == caughtUp.client() && it.isBefore(caughtUp))
            .toList();
    if (views.isEmpty()) {
      return;
    }
    Set<String> stayed = new TreeSet<>(views.getFirst().fact().devices());
    views.forEach(view -> stayed.retainAll(view.fact().devices()));
    stayed.removeIf(device -> !history.isUnharmed(device, caughtUp));
    // A client that comes later in that view is told it as the first too.
    Entry<Fact.View> entered =
        history.all(Fact.View.class).stream()
            .filter(it ->
                it.device().equals(caughtUp.device()) && it.fact().equals(views.getFirst().fact()))
            .findFirst()
            .orElseThrow();
    Predicate<Entry<?>> held =
        at ->
            stayed.contains(at.device())
                && at.isBefore(at.device().equals(caughtUp.device()) ? views.getFirst() : entered)
                && (entered.fact().first() || wasInAnEarlierView(at, entered));
    for (Seen lacking : lacking(caughtUp.client(), caughtUp, held)) {
      findings.add(FALSE_CAUGHT_UP.of("%s, without %s", caughtUp, lacking.at));
    }
  }

  /** No client need have seen a later view begin. What is put in it may still be on its way. */
  private boolean wasInAnEarlierView(Entry<?> at, Entry<Fact.View> view) {
    return history.viewAt(at.device(), at) instanceof Entry<Fact.View> its
        && !its.fact().id().equals(view.fact().id())
        && history.all(Fact.View.class).stream()
            .filter(it -> it.device().equals(at.device()) && at.isBefore(it))
            .anyMatch(it -> it.fact().id().equals(view.fact().id()));
  }

  private void judgeEnd(String device) {
    Entry<?> end = history.end();
    int watcher = history.viewAt(device, end) instanceof Entry<?> view ? view.client() : 0;
    if (history.all(Fact.CaughtUp.class).stream().noneMatch(it -> it.client() == watcher)
        && !knowsOfHungDisk(watcher)) {
      findings.add(NO_CAUGHT_UP.of("at %s", device));
    }
    List<String> inService = history.inService();
    Predicate<Entry<?>> held = at -> inService.contains(at.device()) && history.lasts(at, end);
    for (Seen lacking : lacking(watcher, end, held)) {
      findings.add(NO_VALUE.of("%s lacks %s", device, lacking.at));
    }
  }

  /** Whether a disk hangs that may be of the node's first view, and the watcher has been warned. */
  private boolean knowsOfHungDisk(int watcher) {
    var firstView =
        history.all(Fact.View.class).stream()
            .filter(it -> it.client() == watcher)
            .findFirst()
            .map(Entry::fact)
            .filter(Fact.View::first);
    return firstView
            .map(it -> it.devices().stream())
            .orElseGet(history.devices()::stream)
            .anyMatch(history::endsWithHungDisk)
        && history.all(Fact.WatchFailed.class).stream().anyMatch(it -> it.client() == watcher);
  }

  /** For each key, a value that was held and beats all that the watcher had been told by then. */
  private List<Seen> lacking(int watcher, Entry<?> by, Predicate<Entry<?>> held) {
    Map<String, String> mirror = new HashMap<>();
    for (var value : history.all(Fact.Value.class)) {
      if (value.client() == watcher && !by.isBefore(value)) {
        mirror.merge(
            value.fact().key(), value.fact().stamp(), (a, b) -> a.compareTo(b) > 0 ? a : b);
      }
    }
    List<Seen> lacking = new ArrayList<>();
    byKey.forEach((key, seen) ->
        seen.stream()
            .filter(it -> it.onDisk && it.stamp.compareTo(mirror.getOrDefault(key, "")) > 0)
            .filter(it -> held.test(it.at))
            .findFirst()
            .ifPresent(lacking::add));
    return lacking;
  }
}
