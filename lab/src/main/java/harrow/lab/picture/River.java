package harrow.lab.picture;

import harrow.lab.report.Timeline.View;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;

/**
 * A group's views as streams that fork and join: a sweep along time that moves members out of each
 * view into its successors, and stacks whatever is alive after every change.
 */
final class River {
  /** Changes within this many pixels of the first of a burst are drawn as one, at its time. */
  private static final double GRAIN = 8;

  /** A view's place in one stack, counted in members and in gaps from the top. */
  record Place(View view, int above, int rank, int size) {}

  /** Members that move from a place in one stack to a place in the next, with their offsets. */
  record Flow(Place from, int fromOffset, Place to, int toOffset, int size) {}

  /** The views alive from one change until the next, and how their members got there. */
  record Stack(double x, List<Place> places, List<Flow> flows, int members) {}

  /** For each live view, how many of its members sat in each place of the last stack. */
  private final Map<String, Stream> alive = new LinkedHashMap<>();

  private final List<Stack> stacks = new ArrayList<>();

  private static final class Stream {
    final View view;
    final Map<Place, Integer> origins = new LinkedHashMap<>();
    int size;

    Stream(View view) {
      this.view = view;
      this.size = view.size();
    }
  }

  private River() {}

  /** Lays out views that are sorted by their start, given the pixel of each time. */
  static List<Stack> of(List<View> views, DoubleUnaryOperator pixel) {
    River river = new River();
    TreeMap<Double, List<Runnable>> changes = new TreeMap<>();
    for (View view : views) {
      at(changes, pixel.applyAsDouble(view.startS())).add(() -> river.start(view));
    }
    for (View view : views) {
      at(changes, pixel.applyAsDouble(view.endS())).add(() -> river.alive.remove(view.id()));
    }
    while (!changes.isEmpty()) {
      double x = changes.firstKey();
      Map<Double, List<Runnable>> burst = changes.headMap(x + GRAIN);
      burst.values().forEach(steps -> steps.forEach(Runnable::run));
      burst.clear();
      river.stack(x);
    }
    return river.stacks;
  }

  private static List<Runnable> at(Map<Double, List<Runnable>> changes, double x) {
    return changes.computeIfAbsent(x, _ -> new ArrayList<>());
  }

  private void start(View view) {
    Stream stream = new Stream(view);
    // The timeline does not say how many came from each; small views are likeliest to come whole.
    List<Stream> sources =
        view.predecessors().stream()
            .filter(alive::containsKey)
            .map(alive::get)
            .sorted(Comparator.comparingInt(source -> source.size))
            .toList();
    int wanted = view.size();
    for (Stream source : sources) {
      int taken = Math.min(wanted, source.size);
      wanted -= taken;
      move(source, stream, taken);
    }
    alive.values().removeIf(source -> source.size == 0);
    alive.put(view.id(), stream);
  }

  private static void move(Stream from, Stream to, int members) {
    from.size -= members;
    int left = members;
    for (var origin : from.origins.entrySet()) {
      int taken = Math.min(left, origin.getValue());
      origin.setValue(origin.getValue() - taken);
      to.origins.merge(origin.getKey(), taken, Integer::sum);
      left -= taken;
    }
  }

  private void stack(double x) {
    List<Stream> streams = new ArrayList<>(alive.values());
    if (!stacks.isEmpty() && unchanged(stacks.getLast(), streams)) {
      return;
    }
    streams.sort(Comparator.comparingInt(stream -> stream.view.firstNode()));
    List<Place> places = new ArrayList<>();
    List<Flow> flows = new ArrayList<>();
    Map<Place, Integer> drained = new HashMap<>();
    int above = 0;
    for (Stream stream : streams) {
      Place place = new Place(stream.view, above, places.size(), stream.size);
      int filled = 0;
      List<Place> origins = new ArrayList<>(stream.origins.keySet());
      origins.sort(Comparator.comparingInt(Place::rank));
      for (Place origin : origins) {
        int size = stream.origins.getOrDefault(origin, 0);
        if (size > 0) {
          flows.add(
              new Flow(
                  origin, drained.merge(origin, size, Integer::sum) - size, place, filled, size));
          filled += size;
        }
      }
      stream.origins.clear();
      stream.origins.put(place, stream.size);
      places.add(place);
      above += stream.size;
    }
    stacks.add(new Stack(x, places, flows, above));
  }

  private static boolean unchanged(Stack last, List<Stream> streams) {
    return streams.size() == last.places().size()
        && streams.stream()
            .allMatch(stream ->
                last.places().stream()
                    .anyMatch(
                        p -> p.view().id().equals(stream.view.id()) && p.size() == stream.size));
  }
}
