package harrow.bridge;

import harrow.client.Stamp;
import harrow.client.Value;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One group's retained messages: a copy of those values in the node's store whose keys are its
 * topics. The highest stamp wins, and subscribers are never left with a value that has lost.
 */
final class Mirror {
  /**
   * The store can tell of a value before the live messages that lead up to it. It is held back for
   * this long, so that subscribers hear them in order and once. The winner does not depend on it.
   */
  static final long LIVE_WITHIN_MS = 2000;

  /**
   * Clearings are needed here only against live messages that come late, since the store tells of
   * no loser. Overflow forgets the oldest.
   */
  private static final int MOST_CLEARINGS = 65_536;

  /** Its publication has no body if the topic was cleared, or if the value came expired. */
  private static final class Version {
    final Stamp stamp;
    final Dated dated;

    /** Its number among the values that subscribers were offered as news, or 0. */
    long told;

    Version(Stamp stamp, Dated dated) {
      this.stamp = stamp;
      this.dated = dated;
    }

    String topic() {
      return dated.publication().topic();
    }
  }

  private record Early(Version version, long dueMs) {}

  private static final Comparator<Version> OLDEST_FIRST = Comparator.comparing(it -> it.stamp);

  private final LongSupplier clock;
  private final ToLongFunction<Publication> subscribers;
  private final StandingValues standing;

  /** The store's own limits bound these two. */
  private final NavigableMap<String, Version> values = new TreeMap<>();

  private final Map<String, Early> early = new HashMap<>();
  private final SequencedMap<String, Version> clearings = new LinkedHashMap<>();
  private boolean caughtUp;

  /**
   * @param subscribers takes news, and returns its number
   */
  Mirror(LongSupplier clock, ToLongFunction<Publication> subscribers, StandingValues standing) {
    this.standing = standing;
    this.clock = clock;
    this.subscribers = subscribers;
  }

  /** Whether the value is a retained message, and not some other program's. */
  static boolean isTopic(Value value) {
    return Topics.isName(value.key()) && Topics.firstLevel(value.key()).equals(value.group());
  }

  /**
   * Returns the values oldest first, but none while the node's disk may be stale.
   *
   * @param toldBy those that were news under a higher number are left out
   */
  List<Publication> matching(String filter, long toldBy) {
    long nowMs = clock.getAsLong();
    return Topics.select(values, filter)
        .filter(version -> caughtUp && version.told <= toldBy)
        .sorted(OLDEST_FIRST)
        .flatMap(version -> version.dated.at(nowMs).stream())
        .toList();
  }

  /**
   * Takes in what the store has told so far, and returns whether it had not caught up before.
   * Subscribers are told here only of the topics that they have already heard live.
   */
  boolean catchUp(Set<String> undelivered) {
    if (caughtUp) {
      return false;
    }
    takeEarly(Long.MAX_VALUE, undelivered);
    caughtUp = true;
    return true;
  }

  boolean hasCaughtUp() {
    return caughtUp;
  }

  /** Whether some values wait for the live messages that may lead up to them. */
  boolean holdsAnyBack() {
    return !early.isEmpty();
  }

  void onStored(Value value) {
    if (!beats(value.stamp(), current(value.key()))) {
      return;
    }
    Version version = version(value, Envelope.unwrap(value).publication());

    early.merge(
        value.key(),
        new Early(version, clock.getAsLong() + LIVE_WITHIN_MS),
        (old, _) -> beats(value.stamp(), old.version()) ? new Early(version, old.dueMs()) : old);
  }

  /**
   * @param fromHere whether it was published at this node, whose clients miss none of each other's
   */
  void onLive(Value value, Publication publication, boolean fromHere) {
    Version version = version(value, publication);
    Version winner = current(value.key());
    boolean expired = value.expiresIn().filter(Duration::isZero).isPresent();
    if (winner == null || beats(value.stamp(), winner)) {
      keep(version);
      early.computeIfPresent(
          value.key(),
          (_, ahead) ->
              beats(ahead.version().stamp, version)
                  ? new Early(ahead.version(), clock.getAsLong() + LIVE_WITHIN_MS)
                  : null);
      if (!expired) {
        version.told = tell(now(version));
      }
    } else if (!expired
        && !value.stamp().equals(winner.stamp)
        && (fromHere || publication.qos() > 0)) {
      tell(now(version));
      winner.told = tell(now(winner).withoutOrigin());
    }
  }

  /** The value's author has been revoked. */
  void onDropped(String topic, Stamp stamp) {
    early.computeIfPresent(topic, (_, each) -> each.version().stamp.equals(stamp) ? null : each);
    if (current(topic) instanceof Version version && version.stamp.equals(stamp)) {
      clearings.remove(topic);
      if (values.remove(topic) != null) {
        tell(version.dated.publication().asClearing());
      }
    }
  }

  /**
   * Tells subscribers of the values that have come by the store alone, as after a split.
   *
   * @param undelivered the topics on which this bridge's own live messages are still to come
   */
  void announce(Supplier<Set<String>> undelivered) {
    if (caughtUp && !early.isEmpty()) {
      takeEarly(clock.getAsLong(), undelivered.get());
    }
  }

  private void takeEarly(long dueByMs, Set<String> awaited) {
    List<Version> due =
        early.values().stream()
            .filter(each -> each.dueMs() <= dueByMs && !awaited.contains(each.version().topic()))
            .map(Early::version)
            .sorted(OLDEST_FIRST)
            .toList();
    for (Version version : due) {
      boolean isNews = values.containsKey(version.topic()) || (caughtUp && !now(version).isEmpty());
      boolean stood = standing.has(version.topic());
      early.remove(version.topic());
      keep(version);
      if (isNews) {
        version.told = tell(now(version));
      } else if (stood && now(version).isEmpty()) {
        // It is for stored sessions, whose clients may be away.
        tell(now(version).atLeastOnce());
      }
    }
  }

  /** Frees the memory of the values that have expired. */
  void sweep() {
    values.values().stream()
        .filter(version -> now(version).isEmpty())
        .toList()
        .forEach(version -> keep(new Version(version.stamp, new Dated(now(version), 0))));
  }

  private long tell(Publication news) {
    return subscribers.applyAsLong(news);
  }

  private Publication now(Version version) {
    return version
        .dated()
        .at(clock.getAsLong())
        .orElseGet(version.dated.publication()::asClearing);
  }

  private static boolean beats(Stamp stamp, @Nullable Version other) {
    return other == null || stamp.isAfter(other.stamp);
  }

  private @Nullable Version current(String topic) {
    return values.containsKey(topic) ? values.get(topic) : clearings.get(topic);
  }

  private void keep(Version version) {
    standing.note(version.dated.publication());
    if (version.dated.publication().isEmpty()) {
      values.remove(version.topic());
      clearings.putLast(version.topic(), version);
      if (clearings.size() > MOST_CLEARINGS) {
        clearings.pollFirstEntry();
      }
    } else {
      clearings.remove(version.topic());
      values.put(version.topic(), version);
    }
  }

  private Version version(Value value, Publication publication) {
    long nowMs = clock.getAsLong();
    if (value.expiresIn().isEmpty()) {
      return new Version(value.stamp(), new Dated(publication, nowMs));
    }
    long leftMs = value.expiresIn().get().toMillis();
    long leftS = Math.ceilDiv(leftMs, 1000);
    boolean isSure = value.freshFor().filter(Duration::isPositive).isPresent();
    Publication left =
        leftMs == 0 ? publication.asClearing() : publication.expiringIn(leftS).surelyFresh(isSure);
    return new Version(value.stamp(), new Dated(left, nowMs + leftMs - 1000 * leftS));
  }
}
