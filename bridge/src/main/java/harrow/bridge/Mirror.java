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
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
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
    final String author;
    final Dated dated;

    /** Its number among the values that subscribers were offered as news, or 0. */
    long told;

    Version(Stamp stamp, String author, Dated dated) {
      this.author = author;
      this.stamp = stamp;
      this.dated = dated;
    }

    Publication publication() {
      return dated.publication();
    }

    String topic() {
      return publication().topic();
    }
  }

  private record Early(Version version, long dueMs) {}

  private static final Comparator<Version> OLDEST_FIRST = Comparator.comparing(it -> it.stamp);

  private final LongSupplier clock;
  private final ToLongFunction<Publication> subscribers;
  private final StandingValues standing;
  private final RetainedRoom room;
  private final Runnable whenFull;

  /** The room bounds these three. */
  private final NavigableMap<String, Version> values = new TreeMap<>();

  private final Map<String, Early> early = new HashMap<>();
  private final SequencedMap<String, Version> clearings = new LinkedHashMap<>();
  private boolean caughtUp;
  private boolean isWhole = true;

  /**
   * @param subscribers takes news, and returns its number
   * @param whenFull is told once that a value has found no room
   */
  Mirror(
      LongSupplier clock,
      ToLongFunction<Publication> subscribers,
      StandingValues standing,
      RetainedRoom room,
      Runnable whenFull) {
    this.room = room;
    this.whenFull = whenFull;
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

  /** Whether it has had room for every value. */
  boolean isWhole() {
    return isWhole;
  }

  /** The stamp of that topic's latest value, if that device has put it. */
  Optional<Stamp> stampBy(String device, String topic) {
    return Optional.ofNullable(
            early.get(topic) instanceof Early ahead ? ahead.version() : current(topic))
        .filter(latest -> latest.author.equals(device))
        .map(latest -> latest.stamp);
  }

  boolean hasRoomFor(Publication value) {
    return room.wouldTake(value, valueOf(value.topic()));
  }

  /** Whether some values wait for the live messages that may lead up to them. */
  boolean holdsAnyBack() {
    return !early.isEmpty();
  }

  void onStored(Value value) {
    Early ahead = early.get(value.key());
    if (!beats(value.stamp(), current(value.key()))
        || (ahead != null && !beats(value.stamp(), ahead.version()))) {
      return;
    }
    Version version = version(value, Envelope.unwrap(value).publication());
    forgetEarly(value.key());
    if (admit(version) instanceof Version held) {
      long dueMs = ahead == null ? clock.getAsLong() + LIVE_WITHIN_MS : ahead.dueMs();
      early.put(value.key(), new Early(held, dueMs));
    } else {
      announce(version, this::goWithout);
    }
  }

  /**
   * @param fromHere whether it was published at this node, whose clients miss none of each other's
   */
  void onLive(Value value, Publication publication, boolean fromHere) {
    Version version = version(value, publication);
    Version winner = current(value.key());
    boolean expired = value.expiresIn().filter(Duration::isZero).isPresent();
    if (winner == null || beats(value.stamp(), winner)) {
      if (early.get(value.key()) instanceof Early ahead && beats(ahead.version().stamp, version)) {
        early.put(value.key(), new Early(ahead.version(), clock.getAsLong() + LIVE_WITHIN_MS));
      } else {
        forgetEarly(value.key());
      }
      Version held = admitAndKeep(version);
      if (!expired) {
        held.told = tell(now(version));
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
    if (early.get(topic) instanceof Early ahead && ahead.version().stamp.equals(stamp)) {
      forgetEarly(topic);
    }
    if (current(topic) instanceof Version version && version.stamp.equals(stamp)) {
      forget(topic);
      if (!version.publication().isEmpty()) {
        tell(version.publication().asClearing());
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
      early.remove(version.topic());
      announce(version, this::keep);
    }
  }

  private void announce(Version version, Consumer<Version> take) {
    boolean isNews =
        values.containsKey(version.topic()) || (caughtUp && !(isWhole && now(version).isEmpty()));
    boolean stood = standing.has(version.topic());
    take.accept(version);
    if (isNews) {
      version.told = tell(now(version));
    } else if (stood && now(version).isEmpty()) {
      // It is for stored sessions, whose clients may be away.
      tell(now(version).atLeastOnce());
    }
  }

  /** Frees the memory of the values that have expired. */
  void sweep() {
    values.values().stream()
        .filter(version -> now(version).isEmpty())
        .toList()
        .forEach(version ->
            admitAndKeep(new Version(version.stamp, version.author, new Dated(now(version), 0))));
  }

  /** Gives all its room back. */
  void close() {
    Stream.of(
            values.values().stream(),
            clearings.values().stream(),
            early.values().stream().map(Early::version))
        .flatMap(all -> all)
        .forEach(this::release);
  }

  private long tell(Publication news) {
    return subscribers.applyAsLong(news);
  }

  private Publication now(Version version) {
    return version.dated.at(clock.getAsLong()).orElseGet(version.publication()::asClearing);
  }

  private static boolean beats(Stamp stamp, @Nullable Version other) {
    return other == null || stamp.isAfter(other.stamp);
  }

  private @Nullable Version current(String topic) {
    return values.containsKey(topic) ? values.get(topic) : clearings.get(topic);
  }

  private @Nullable Publication valueOf(String topic) {
    return values.get(topic) instanceof Version held ? held.publication() : null;
  }

  /** Returns it as it is to be held, or null if there is no room. */
  private @Nullable Version admit(Version version) {
    return room.take(version.publication(), valueOf(version.topic()))
        .map(held ->
            new Version(version.stamp, version.author, new Dated(held, version.dated.sinceMs())))
        .orElse(null);
  }

  private Version admitAndKeep(Version version) {
    if (admit(version) instanceof Version held) {
      keep(held);
      return held;
    }
    goWithout(version);
    return version;
  }

  private void keep(Version held) {
    forget(held.topic());
    standing.note(held.publication());
    if (!held.publication().isEmpty()) {
      values.put(held.topic(), held);
      return;
    }
    clearings.putLast(held.topic(), held);
    if (clearings.size() > MOST_CLEARINGS) {
      release(clearings.pollFirstEntry().getValue());
    }
  }

  /** It has found no room, and the value that it replaces must not be served in its place. */
  private void goWithout(Version version) {
    forget(version.topic());
    standing.note(version.publication().asClearing());
    if (isWhole && !version.publication().isEmpty()) {
      isWhole = false;
      whenFull.run();
    }
  }

  private void forget(String topic) {
    release(values.remove(topic));
    release(clearings.remove(topic));
  }

  private void forgetEarly(String topic) {
    if (early.remove(topic) instanceof Early ahead) {
      release(ahead.version());
    }
  }

  private void release(@Nullable Version held) {
    if (held != null) {
      room.release(held.publication());
    }
  }

  private Version version(Value value, Publication publication) {
    long nowMs = clock.getAsLong();
    String author = value.author().intern();
    if (value.expiresIn().isEmpty()) {
      return new Version(value.stamp(), author, new Dated(publication, nowMs));
    }
    long leftMs = value.expiresIn().get().toMillis();
    long leftS = Math.ceilDiv(leftMs, 1000);
    boolean isSure = value.freshFor().filter(Duration::isPositive).isPresent();
    Publication left =
        leftMs == 0 ? publication.asClearing() : publication.expiringIn(leftS).surelyFresh(isSure);
    return new Version(value.stamp(), author, new Dated(left, nowMs + leftMs - 1000 * leftS));
  }
}
