package harrow.lab.attacker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Which secrets one process held when, and which incarnations it was at the time. */
final class Biography {
  /** Something that was so from one tick to another, or to the end of the process. */
  static final class Span<T> {
    final T what;
    final long from;
    long to = Long.MAX_VALUE;

    Span(T what, long from) {
      this.what = what;
      this.from = from;
    }
  }

  record Incarnation(String name, Set<String> installed) {}

  private final String node;
  private final List<Span<Incarnation>> incarnations = new ArrayList<>();
  private final List<Span<Value>> drawn = new ArrayList<>();
  private final List<Span<Value>> kept = new ArrayList<>();
  private final Map<Value, Span<Value>> used = new HashMap<>();
  private final Set<Value> longTerm = new HashSet<>();

  Biography(String node) {
    this.node = node;
  }

  Span<Incarnation> begin(String name, long tick) {
    incarnations.add(new Span<>(new Incarnation(name, new HashSet<>()), tick));
    return incarnations.getLast();
  }

  void own(Value longTermKey) {
    longTerm.add(longTermKey);
  }

  void draw(Value secret, long tick) {
    drawn.add(new Span<>(secret, tick));
    drawn.getLast().to = tick;
    use(secret, tick);
  }

  void use(Value secret, long tick) {
    used.computeIfAbsent(secret, _ -> new Span<>(secret, tick)).to = tick;
  }

  /** Held from now on, used or not, until the span is ended. */
  Span<Value> keep(Value secret, long tick) {
    kept.add(new Span<>(secret, tick));
    return kept.getLast();
  }

  List<Value> draws() {
    return drawn.stream().map(draw -> draw.what).toList();
  }

  List<Victim> victims() {
    List<Victim> victims = new ArrayList<>();
    Set<String> everInstalled = new HashSet<>();
    for (Span<Incarnation> span : incarnations) {
      victims.add(victim(span.what.name, span, span.what.installed));
      everInstalled.addAll(span.what.installed);
    }
    victims.add(victim("a process of " + node, new Span<>(node, 0), everInstalled));
    return victims;
  }

  private Victim victim(String name, Span<?> life, Set<String> installed) {
    Set<String> members = new HashSet<>();
    during(life, incarnations).forEach(incarnation -> members.add(incarnation.name));
    Set<Value> seeds = new HashSet<>(longTerm);
    seeds.addAll(during(life, drawn));
    Set<Value> held = new HashSet<>(seeds);
    held.addAll(during(life, used.values()));
    held.addAll(during(life, kept));
    return new Victim(name, members, installed, seeds, held);
  }

  private static <T> Set<T> during(Span<?> life, Collection<Span<T>> spans) {
    return spans.stream()
        .filter(span -> span.from <= life.to && life.from <= span.to)
        .map(span -> span.what)
        .collect(Collectors.toSet());
  }
}
