package harrow.bridge;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * This bridge's clock, and how other bridges' clocks stand to it. The nodes date each stamp, but in
 * an old view they cannot tell a wait in the network from the drift of a clock. So, as in NTP, the
 * stamp that came fastest gives the offset.
 */
final class Clocks {
  static final long TICK_MS = 250;

  /** Ages are promised to within a second or so. */
  static final long PRECISION_MS = 1000;

  /** Overflow forgets the bridge that has been silent longest. */
  private static final int MOST_BRIDGES = 1024;

  /** A minute of the busiest bridge. Overflow forgets the millisecond that was first used. */
  private static final int MOST_STAMPED_MS = 65_536;

  /** Two crystals drift apart by less than one part in this many. */
  private static final int DRIFT = 5000;

  private record Reading(long theirsMs, long oursMs) {
    /** Returns the latest that another of their stamps can have been made. */
    long dateMs(long stampedMs) {
      long elapsedMs = stampedMs - theirsMs;
      return oursMs + elapsedMs + Math.abs(elapsedMs) / DRIFT;
    }
  }

  private final String self = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
  private final LongSupplier clock;
  private final SequencedMap<String, Reading> readings = new LinkedHashMap<>();
  private final SequencedMap<Long, Long> lastUsByMs = new LinkedHashMap<>();
  private long lastUs = Long.MIN_VALUE;
  private long tickedMs;

  /** From when until when it last stood still. */
  private long stoodMs;

  private long rousedMs = Long.MIN_VALUE;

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
      stoodMs = tickedMs;
      rousedMs = nowMs;
    }
    tickedMs = nowMs;
  }

  /** Whether what it reads now may have happened long ago. */
  boolean mayBeBehind() {
    return wokeMs.isPresent();
  }

  /** The earliest that what it notices only now can have happened. */
  long lookedMs() {
    long nowMs = nowMs();
    if (nowMs - tickedMs > PRECISION_MS) {
      return tickedMs;
    }
    return nowMs - PRECISION_MS < rousedMs ? stoodMs : nowMs;
  }

  /** Stamps what may have waited to be read, and in any case came after that other stamp. */
  Stamp stamp(long cameMs, Stamp after) {
    if (nowMs() - cameMs <= TICK_MS) {
      return stamp();
    }
    return unused(Math.max(after.count() + 1, cameMs * 1000));
  }

  Stamp stamp() {
    return unused(Math.max(lastUs + 1, nowMs() * 1000));
  }

  /** A stamp names one value, though two clients' bytes came in the same millisecond. */
  private Stamp unused(long earliestUs) {
    long us = earliestUs;
    while (lastUsByMs.get(Math.floorDiv(us, 1000)) instanceof Long usedUs && usedUs >= us) {
      us = usedUs + 1;
    }
    lastUsByMs.put(Math.floorDiv(us, 1000), us);
    if (lastUsByMs.size() > MOST_STAMPED_MS) {
      lastUsByMs.pollFirstEntry();
    }
    lastUs = Math.max(lastUs, us);
    return new Stamp(self, us);
  }

  /** A frozen virtual machine's clock stands still, and such a freeze is followed by a view. */
  void onView() {
    readings.clear();
  }

  /**
   * Learns from a stamp that has just been delivered, and returns the latest that it can have been
   * made, on this bridge's clock.
   *
   * @param latestMs what the nodes say to that
   */
  long read(Stamp stamp, long latestMs) {
    long theirsMs = stamp.madeMs();
    if (stamp.author().equals(self)) {
      if (theirsMs >= wokeMs.orElse(Long.MIN_VALUE)) {
        // Its own stamp has come back, so the bridge has caught up.
        wokeMs = OptionalLong.empty();
      }
      return Math.min(nowMs(), theirsMs);
    }
    Reading last = readings.remove(stamp.author());
    long oursMs = last == null ? latestMs : Math.min(latestMs, last.dateMs(theirsMs));
    readings.put(stamp.author(), new Reading(theirsMs, oursMs));
    if (readings.size() > MOST_BRIDGES) {
      readings.pollFirstEntry();
    }
    return oursMs;
  }
}
