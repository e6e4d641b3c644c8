package harrow.bridge;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The last retained message that this bridge knows on each topic. Overflow drops the oldest of the
 * group that holds the most. What that had replaced is forgotten with it, so from then on the group
 * has a horizon, and takes no value from before it.
 *
 * <p>Clearings have as much room again. One that is forgotten leaves no trace: a bridge cannot tell
 * a value that it had cleared from one that it never saw, and must not drop the latter. So the
 * clearings that a bridge elsewhere may need are piled apart, where a flood of others leaves them.
 */
final class Retained {
  private static final long MOST_BYTES = 8 << 20;

  /** A view follows a split within this time, and the other side has missed what came between. */
  private static final long UNNOTICED_MS = 15_000;

  private static final int ENTRY_BYTES = 256;

  /**
   * A topic's value. An empty body has cleared the topic, and is kept so that a bridge which missed
   * it cannot bring the old value back.
   *
   * @param sinceMs when it was published, on this bridge's clock
   * @param round the {@link Reconciliation} in which it was delivered or dated here, if any
   * @param sureMs whence its expiry counts. Nobody is told of one that expires, so unlike the other
   *     date this rests on no estimate
   * @param stopWill whether it was delivered here as a will that a bridge's stop set off
   */
  record Value(
      Publication publication,
      Lineage lineage,
      long sinceMs,
      String round,
      long sureMs,
      boolean stopWill) {
    Value(Publication publication, Lineage lineage, long sinceMs, String round, long sureMs) {
      this(publication, lineage, sinceMs, round, sureMs, false);
    }

    /** One whose date is exact. */
    Value(Publication publication, Lineage lineage, long sinceMs, String round) {
      this(publication, lineage, sinceMs, round, sinceMs);
    }

    String topic() {
      return publication.topic();
    }

    /** Whether it is the other, or has won against it. */
    boolean knows(Value other) {
      return lineage.covers(other.lineage.stamp());
    }

    Value dated(long atMs) {
      return new Value(publication, lineage, atMs, round, sureMs, stopWill);
    }

    /** Returns the winner, which has replaced the other. A tie goes to this one. */
    Value against(Value other) {
      boolean overtakes =
          other.hasReplaced(this) || (!hasReplaced(other) && other.sinceMs > sinceMs);
      return overtakes ? other.replacing(this) : replacing(other);
    }

    boolean hasReplaced(Value other) {
      return lineage.hasReplaced(other.lineage);
    }

    boolean isCopyOf(Value other) {
      return lineage.stamp().equals(other.lineage.stamp());
    }

    /**
     * No bridge dates a value too early, so of two dates for one value the earlier is the truer.
     */
    Value replacing(Value loser) {
      long earliestMs = isCopyOf(loser) ? Math.min(sinceMs, loser.sinceMs) : sinceMs;
      long surestMs = isCopyOf(loser) ? Math.min(sureMs, loser.sureMs) : sureMs;
      return new Value(
          publication, lineage.replacing(loser.lineage), earliestMs, round, surestMs, stopWill);
    }

    /** Returns it with the time that it has left, or nothing if it has expired. */
    Optional<Publication> servedAt(long nowMs) {
      return publication.after(nowMs - sureMs).filter(left -> left.expiryS().orElse(1) > 0);
    }

    boolean isLiveAt(long nowMs) {
      return !clears() && servedAt(nowMs).isPresent();
    }

    boolean clears() {
      return publication.body().length == 0;
    }

    long bytes() {
      return (long) ENTRY_BYTES + lineage.summary().length() + publication.packetBytes(1);
    }
  }

  private record Place(long sinceMs, long arrival) implements Comparable<Place> {
    @Override
    public int compareTo(Place other) {
      return sinceMs != other.sinceMs
          ? Long.compare(sinceMs, other.sinceMs)
          : Long.compare(arrival, other.arrival);
    }
  }

  /** Clearings, the oldest first. Overflow forgets the oldest of the largest pile. */
  private static final class Pile {
    final NavigableMap<Place, Value> clearings = new TreeMap<>();
    long bytes;
  }

  /** One group's values, the oldest first. */
  private static final class Shelf {
    final Map<String, Place> places = new HashMap<>();
    final NavigableMap<Place, Value> values = new TreeMap<>();

    /** The topics on which a value may outlive its clearing: across a split, or in a round. */
    final Set<String> elsewhere = new HashSet<>();

    final Pile needed = new Pile();
    final Pile others = new Pile();

    /** When each topic last had its turn to be sent again, as a count of such turns. */
    final Map<String, Long> turns = new HashMap<>();

    long liveBytes;

    /** The date of the youngest value that was dropped here. */
    OptionalLong droppedMs = OptionalLong.empty();

    /** The latest such date of any bridge. */
    long horizonMs = Long.MIN_VALUE;

    Pile pileOf(String topic) {
      return elsewhere.contains(topic) ? needed : others;
    }
  }

  private final Map<String, Shelf> byGroup = new TreeMap<>();

  /** The values that have a body and an expiry, by when that falls. */
  private final NavigableMap<Place, Value> expiring = new TreeMap<>();

  private final LongSupplier clock;
  private final Consumer<String> log;
  private long arrivals;
  private long turns;
  private long liveBytes;
  private long clearingBytes;

  Retained(LongSupplier clock, Consumer<String> log) {
    this.clock = clock;
    this.log = log;
  }

  void keep(Value value) {
    put(value);
    while (liveBytes > MOST_BYTES) {
      if (!expiring.isEmpty() && expiring.firstKey().sinceMs() <= clock.getAsLong()) {
        Value expired = expiring.firstEntry().getValue();
        put(
            new Value(
                expired.publication().withoutBody(),
                expired.lineage(),
                expired.sinceMs(),
                expired.round(),
                expired.sureMs()));
      } else {
        dropOldest();
      }
    }
    while (clearingBytes > MOST_BYTES) {
      forgetAClearing();
    }
  }

  private static Optional<Place> expiryOf(Value value, Place place) {
    return value.publication().expiryS().stream()
        .mapToObj(seconds -> new Place(value.sureMs() + seconds * 1000, place.arrival()))
        .findAny();
  }

  private void put(Value value) {
    Shelf shelf = shelf(value.publication().group());
    remove(shelf, value.topic());
    Place place = new Place(value.sinceMs(), arrivals++);
    shelf.places.put(value.topic(), place);
    shelf.values.put(place, value);
    if (value.clears()) {
      Pile pile = shelf.pileOf(value.topic());
      pile.clearings.put(place, value);
      pile.bytes += value.bytes();
      clearingBytes += value.bytes();
    } else {
      shelf.liveBytes += value.bytes();
      liveBytes += value.bytes();
      expiryOf(value, place).ifPresent(expiry -> expiring.put(expiry, value));
    }
  }

  /** Keeps a value that has won by its age, unless a dropped one may have replaced it. */
  void keepIfSure(Value value) {
    keepIfSure(value, false);
  }

  /** The same, for one whose sender says whether its topic {@link #isHeldElsewhere}. */
  void keepIfSure(Value value, boolean elsewhere) {
    Shelf shelf = shelf(value.publication().group());
    if (on(value.topic()).isPresent() || value.sinceMs() >= shelf.horizonMs) {
      if (elsewhere) {
        markElsewhere(shelf, value);
      }
      keep(value);
    }
  }

  /** Whether a bridge that is out of reach may hold a value on the topic, or send one again. */
  boolean isHeldElsewhere(String topic) {
    return shelf(Topics.firstLevel(topic)).elsewhere.contains(topic);
  }

  /** A round begins, and its live values may be sent again long after they are cleared. */
  void onRound(String group) {
    markElsewhere(shelf(group), value -> !value.clears());
  }

  /** A member is gone, and may have missed the last clearings. */
  void onParting(String group) {
    long sinceMs = clock.getAsLong() - UNNOTICED_MS;
    markElsewhere(shelf(group), value -> value.sinceMs() >= sinceMs);
  }

  private void markElsewhere(Shelf shelf, Predicate<Value> which) {
    shelf.values.values().stream().filter(which).forEach(value -> markElsewhere(shelf, value));
  }

  private void markElsewhere(Shelf shelf, Value onTopic) {
    if (shelf.elsewhere.add(onTopic.topic())
        && shelf.places.get(onTopic.topic()) instanceof Place place
        && shelf.others.clearings.remove(place) instanceof Value clearing) {
      shelf.others.bytes -= clearing.bytes();
      shelf.needed.clearings.put(place, clearing);
      shelf.needed.bytes += clearing.bytes();
    }
  }

  /**
   * The horizon to tell others of. One that was only heard of is told a little early, or it would
   * creep forward each time that it is passed on.
   */
  OptionalLong droppedMs(String group) {
    Shelf shelf = shelf(group);
    return shelf.horizonMs == Long.MIN_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(
            Math.max(
                shelf.droppedMs.orElse(Long.MIN_VALUE), shelf.horizonMs - Clocks.PRECISION_MS));
  }

  /** A bridge has dropped a value of that date, which may have replaced any that is older. */
  void dropBefore(String group, long horizonMs) {
    Shelf shelf = shelf(group);
    if (shelf.horizonMs == Long.MIN_VALUE) {
      log.accept("the oldest retained values of " + group + " are dropped: a bridge holds 8 MiB");
    }
    shelf.horizonMs = Math.max(shelf.horizonMs, horizonMs);
    forgetBefore(shelf, horizonMs);
  }

  private void forgetBefore(Shelf shelf, long horizonMs) {
    while (!shelf.values.isEmpty() && shelf.values.firstKey().sinceMs() < horizonMs) {
      forget(shelf, shelf.values.firstEntry().getValue().topic());
    }
  }

  private void forgetAClearing() {
    Pile largest =
        byGroup.values().stream()
            .flatMap(shelf -> Stream.of(shelf.others, shelf.needed))
            .max(Comparator.comparingLong(pile -> pile.bytes))
            .orElseThrow();
    Value oldest = largest.clearings.firstEntry().getValue();
    forget(shelf(oldest.publication().group()), oldest.topic());
  }

  private void dropOldest() {
    Shelf shelf =
        Collections.max(byGroup.values(), Comparator.comparingLong(each -> each.liveBytes));
    Value oldest =
        shelf.values.values().stream().filter(value -> !value.clears()).findFirst().orElseThrow();
    forget(shelf, oldest.topic());
    shelf.droppedMs =
        OptionalLong.of(Math.max(oldest.sinceMs(), shelf.droppedMs.orElse(Long.MIN_VALUE)));
    dropBefore(oldest.publication().group(), oldest.sinceMs());
  }

  private void forget(Shelf shelf, String topic) {
    remove(shelf, topic);
    shelf.turns.remove(topic);
    shelf.elsewhere.remove(topic);
  }

  private void remove(Shelf shelf, String topic) {
    if (shelf.places.remove(topic) instanceof Place place
        && shelf.values.remove(place) instanceof Value value) {
      if (value.clears()) {
        Pile pile = shelf.pileOf(topic);
        pile.clearings.remove(place);
        pile.bytes -= value.bytes();
        clearingBytes -= value.bytes();
      } else {
        shelf.liveBytes -= value.bytes();
        liveBytes -= value.bytes();
        expiryOf(value, place).ifPresent(expiring::remove);
      }
    }
  }

  boolean holdsAny(String group) {
    return !shelf(group).values.isEmpty();
  }

  Optional<Value> on(String topic) {
    return Optional.ofNullable(byGroup.get(Topics.firstLevel(topic)))
        .flatMap(shelf -> Optional.ofNullable(shelf.places.get(topic)).map(shelf.values::get));
  }

  /**
   * Returns a group's values in the order in which to send them again: by turns the youngest, which
   * others most likely lack, and the one whose turn is longest ago, so that short rounds add up.
   */
  List<Value> of(String group) {
    Shelf shelf = shelf(group);
    List<Value> young = List.copyOf(shelf.values.reversed().values());
    List<Value> overdue =
        young.stream()
            .sorted(
                Comparator.comparingLong(
                        (Value value) -> shelf.turns.getOrDefault(value.topic(), 0L))
                    .thenComparing(Value::clears)
                    .thenComparing(value -> !shelf.elsewhere.contains(value.topic())))
            .toList();
    Map<String, Value> order = new LinkedHashMap<>();
    for (int i = 0; i < young.size(); i++) {
      order.putIfAbsent(overdue.get(i).topic(), overdue.get(i));
      order.putIfAbsent(young.get(i).topic(), young.get(i));
    }
    return List.copyOf(order.values());
  }

  void hadItsTurn(String topic) {
    Shelf shelf = shelf(Topics.firstLevel(topic));
    if (shelf.places.containsKey(topic)) {
      shelf.turns.put(topic, ++turns);
    }
  }

  List<Value> matching(String filter) {
    return byGroup.values().stream()
        .flatMap(shelf -> shelf.values.values().stream())
        .filter(value -> Topics.matches(filter, value.topic()))
        .toList();
  }

  private Shelf shelf(String group) {
    return byGroup.computeIfAbsent(group, _ -> new Shelf());
  }
}
