package harrow.bridge;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * This bridge's clock, and how other bridges' clocks stand to it. As in NTP, the message that came
 * fastest gives the offset, so one that waited at a paused node is still dated by its publication.
 * The beginning of a round, which all see at about the same time, gives another.
 */
final class Clocks {
  static final long TICK_MS = 250;

  /** Ages are promised to within a second or so. */
  static final long PRECISION_MS = 1000;

  /** Overflow forgets the bridge that has been silent longest. */
  private static final int MOST_BRIDGES = 1024;

  /** Overflow forgets the oldest. */
  private static final int MOST_ROUNDS = 1024;

  /** Two crystals drift apart by less than one part in this many. */
  private static final int DRIFT = 5000;

  private record Reading(long theirsMs, long oursMs) {
    /** Returns the latest that another of their stamps can have been made. */
    long dateMs(long stampedMs) {
      long elapsedMs = stampedMs - theirsMs;
      return oursMs + elapsedMs + Math.abs(elapsedMs) / DRIFT;
    }

    boolean isTighterThan(Reading other) {
      return dateMs(other.theirsMs) < other.oursMs;
    }
  }

  private final String self = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
  private final LongSupplier clock;
  private final SequencedMap<String, Reading> readings = new LinkedHashMap<>();
  private final SequencedMap<String, Long> roundsBeganMs = new LinkedHashMap<>();

  /** The readings from before the last view, until it is clear that the view was read in time. */
  private final SequencedMap<String, Reading> earlier = new LinkedHashMap<>();

  private long viewMs;
  private long lastUs = Long.MIN_VALUE;
  private long tickedMs;

  /** When this bridge last woke from standing still, until it has read all that came meanwhile. */
  private OptionalLong wokeMs = OptionalLong.empty();

  /** The clock counts milliseconds from any start, and neither stops nor runs backwards. */
  Clocks(LongSupplier clock) {
    this.clock = clock;
    tickedMs = nowMs();
  }

  /** This bridge's random id. */
  String self() {
    return self;
  }

  long nowMs() {
    return clock.getAsLong();
  }

  void tick() {
    long nowMs = nowMs();
    if (nowMs - tickedMs > PRECISION_MS) {
      wokeMs = OptionalLong.of(nowMs);
    }
    tickedMs = nowMs;
  }

  /** Whether what it reads now may have happened long ago. */
  boolean mayBeBehind() {
    return wokeMs.isPresent();
  }

  Stamp stamp() {
    lastUs = Math.max(lastUs + 1, nowMs() * 1000);
    return new Stamp(self, lastUs);
  }

  void onRound(String round) {
    roundsBeganMs.put(round, nowMs());
    trim(roundsBeganMs, MOST_ROUNDS);
  }

  /**
   * A frozen virtual machine's clock stands still, and such a freeze is followed by a view. But so
   * is a pause of this bridge or its node, and then the old readings are the only good ones.
   */
  void onView() {
    viewMs = nowMs();
    readings.forEach((author, reading) ->
        earlier.merge(author, reading, (old, last) -> old.isTighterThan(last) ? old : last));
    trim(earlier, MOST_BRIDGES);
    readings.clear();
  }

  /** Learns from a stamp that has just been delivered. */
  void read(Stamp stamp) {
    long theirsMs = stamp.count() / 1000;
    if (!stamp.author().equals(self)) {
      Reading last = readings.remove(stamp.author());
      long oursMs = last == null ? nowMs() : Math.min(nowMs(), last.dateMs(theirsMs));
      readings.put(stamp.author(), new Reading(theirsMs, oursMs));
      trim(readings, MOST_BRIDGES);
    } else if (theirsMs >= wokeMs.orElse(Long.MIN_VALUE)) {
      // Its own stamp has come back, so the bridge has caught up and its view is alive.
      if (theirsMs >= viewMs) {
        earlier.clear();
      }
      wokeMs = OptionalLong.empty();
    }
  }

  /**
   * Reads a value's stamp, and returns when that was made, on this bridge's clock. It is empty if
   * nothing is known but that it was no later than now, less its wait at its own bridge.
   */
  OptionalLong dateMs(Stamp stamp, Optional<Occasion> occasion, long waitedMs) {
    long theirsMs = stamp.count() / 1000;
    long boundMs = nowMs() - waitedMs;
    OptionalLong latestMs =
        stamp.author().equals(self)
            ? OptionalLong.of(Math.min(nowMs(), theirsMs))
            : Stream.of(readings, earlier)
                .flatMap(each -> Stream.ofNullable(each.get(stamp.author())))
                .mapToLong(reading -> Math.min(boundMs, reading.dateMs(theirsMs)))
                .min();
    read(
        stamp.author().equals(self)
            ? stamp
            : new Stamp(stamp.author(), stamp.count() + waitedMs * 1000));
    if (stamp.author().equals(self)
        || occasion.isEmpty()
        || !(roundsBeganMs.get(occasion.get().roundId()) instanceof Long beganMs)) {
      return latestMs;
    }
    // Bridges see a round begin some way apart, so this date can be a little too early.
    long roughMs = beganMs + occasion.get().afterMs();
    long readMs = latestMs.orElse(boundMs);
    return OptionalLong.of(readMs - roughMs > PRECISION_MS ? roughMs : readMs);
  }

  private static void trim(SequencedMap<String, ?> map, int most) {
    while (map.size() > most) {
      map.pollFirstEntry();
    }
  }
}
