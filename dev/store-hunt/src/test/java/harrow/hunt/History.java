package harrow.hunt;

import harrow.hunt.Fact.Change;
import harrow.protocol.api.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The facts of one run, in order. */
final class History {
  /**
   * A fact, when and where.
   *
   * @param number its place in the history
   * @param client numbers the connection, or is 0 for the machine
   */
  record Entry<T extends Fact>(int number, long atUs, String device, int client, T fact) {
    boolean isBefore(Entry<?> other) {
      return number < other.number;
    }

    @Override
    public String toString() {
      return "%6d.%06d %s#%d %s"
          .formatted(atUs / 1_000_000, atUs % 1_000_000, device, client, fact);
    }
  }

  private final List<Entry<?>> entries = new ArrayList<>();
  private final Map<Class<?>, List<Entry<?>>> byKind = new HashMap<>();
  private final Map<String, List<Entry<?>>> changes = new HashMap<>();

  void add(long atUs, String device, int client, Fact fact) {
    Entry<?> entry = new Entry<>(entries.size(), atUs, device, client, fact);
    entries.add(entry);
    byKind.computeIfAbsent(fact.getClass(), _ -> new ArrayList<>()).add(entry);
    if (fact instanceof Change && client == 0) {
      changes.computeIfAbsent(device, _ -> new ArrayList<>()).add(entry);
    }
  }

  List<Entry<?>> entries() {
    return entries;
  }

  Entry<?> end() {
    return entries.getLast();
  }

  @SuppressWarnings("unchecked")
  <T extends Fact> List<Entry<T>> all(Class<T> kind) {
    return (List<Entry<T>>) (List<?>) byKind.getOrDefault(kind, List.of());
  }

  /** The first fact of that kind for each key, in order. */
  <T extends Fact, K> Map<K, Entry<T>> first(Class<T> kind, Function<T, K> key) {
    Map<K, Entry<T>> found = new LinkedHashMap<>();
    all(kind).forEach(entry -> found.putIfAbsent(key.apply(entry.fact), entry));
    return found;
  }

  boolean happened(Change change, String device, Entry<?> after, Entry<?> upTo) {
    for (Entry<?> entry : changes.getOrDefault(device, List.of())) {
      if (entry.fact == change && after.isBefore(entry) && !upTo.isBefore(entry)) {
        return true;
      }
    }
    return false;
  }

  boolean happened(Change change, String device, Entry<?> upTo) {
    return last(change, device, upTo) >= 0;
  }

  /** Whether what that entry's device had on its disk then was still there later. */
  boolean lasts(Entry<?> had, Entry<?> until) {
    return !happened(Change.DATA_LOST, had.device, had, until);
  }

  /** Whether that entry's device was revoked later. */
  boolean isVoid(Entry<?> entry) {
    return happened(Change.REVOKED, entry.device, entry, end());
  }

  /** The keys that a revoked device may have written, whose stamps need not rise. */
  Set<String> voidKeys() {
    return Stream.concat(
            all(Fact.Put.class).stream().filter(this::isVoid).map(it -> it.fact.key()),
            all(Fact.Claim.class).stream().filter(this::isVoid).map(it -> it.fact.name()))
        .collect(Collectors.toSet());
  }

  boolean isSameRun(Entry<?> from, Entry<?> to) {
    return !happened(Change.STARTED, from.device, from, to);
  }

  boolean diskFails(String device, Entry<?> at) {
    return last(Change.DISK_FAILS, device, at) > last(Change.DISK_WORKS, device, at);
  }

  /** Whether nothing had yet been done to its disk. */
  boolean isUnharmed(String device, Entry<?> at) {
    return !happened(Change.DISK_FAILS, device, at) && !happened(Change.DATA_LOST, device, at);
  }

  boolean clocksAgree(Entry<?> at) {
    return devices().stream().noneMatch(device -> happened(Change.CLOCK_UPSET, device, at));
  }

  boolean endsWithHungDisk(String device) {
    return diskFails(device, end())
        && last(Change.DISK_HANGS, device, end()) > last(Change.DISK_FAILS, device, end());
  }

  /** It is null if the device's programs had yet to be told one. */
  Entry<Fact.View> viewAt(String device, Entry<?> at) {
    for (Entry<Fact.View> view : all(Fact.View.class).reversed()) {
      if (view.device.equals(device) && view.isBefore(at)) {
        return isOpen(view.client, at) ? view : null;
      }
    }
    return null;
  }

  /** The labels of the requests that were refused. */
  Set<String> refused() {
    return all(Fact.Outcome.class).stream()
        .filter(it -> it.fact.result() instanceof Result.Refused)
        .map(it -> it.fact.label())
        .collect(Collectors.toSet());
  }

  List<String> devices() {
    return changes.keySet().stream().sorted().toList();
  }

  /** The devices that end with their programs attached and a disk that works. */
  List<String> inService() {
    return devices().stream()
        .filter(it -> last(Change.ATTACHED, it, end()) > last(Change.DETACHED, it, end()))
        .filter(it -> !diskFails(it, end()))
        .toList();
  }

  boolean isOpen(int client, Entry<?> at) {
    return all(Change.class).stream().noneMatch(it -> it.client == client && !at.isBefore(it));
  }

  private int last(Change change, String device, Entry<?> upTo) {
    for (Entry<?> entry : changes.getOrDefault(device, List.of()).reversed()) {
      if (entry.fact == change && !upTo.isBefore(entry)) {
        return entry.number;
      }
    }
    return -1;
  }
}
