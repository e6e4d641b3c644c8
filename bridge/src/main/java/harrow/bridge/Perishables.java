package harrow.bridge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/** A queue from which whatever has expired can be taken without a look at the rest. */
final class Perishables<T> {
  private record Due(long atMs, long place) {}

  private final ToLongFunction<T> expiry;
  private final NavigableMap<Long, T> byPlace = new TreeMap<>();
  private final NavigableSet<Due> soonestFirst =
      new TreeSet<>(Comparator.comparingLong(Due::atMs).thenComparingLong(Due::place));

  /** The function gives {@link Dated#NEVER} for one that lasts. */
  Perishables(ToLongFunction<T> expiry) {
    this.expiry = expiry;
  }

  void addFirst(T element) {
    put(isEmpty() ? 0 : byPlace.firstKey() - 1, element);
  }

  void addLast(T element) {
    put(isEmpty() ? 0 : byPlace.lastKey() + 1, element);
  }

  private void put(long place, T element) {
    byPlace.put(place, element);
    long atMs = expiry.applyAsLong(element);
    if (atMs != Dated.NEVER) {
      soonestFirst.add(new Due(atMs, place));
    }
  }

  T removeFirst() {
    var first = byPlace.pollFirstEntry();
    soonestFirst.remove(new Due(expiry.applyAsLong(first.getValue()), first.getKey()));
    return first.getValue();
  }

  List<T> removeExpired(long nowMs) {
    List<T> expired = new ArrayList<>();
    while (!soonestFirst.isEmpty() && soonestFirst.first().atMs() <= nowMs) {
      expired.add(Objects.requireNonNull(byPlace.remove(soonestFirst.removeFirst().place())));
    }
    return expired;
  }

  boolean isEmpty() {
    return byPlace.isEmpty();
  }

  Collection<T> inOrder() {
    return byPlace.values();
  }
}
