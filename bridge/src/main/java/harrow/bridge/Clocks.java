package harrow.bridge;

import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * This bridge's clock, and how other bridges' clocks stand to it. As in NTP, the message that came
 * fastest gives the offset, so one that waited at a paused node is still dated by its publication.
 */
final class Clocks {
  static final long TICK_MS = 250;

  /** Ages are promised to within a second or so. */
  static final long PRECISION_MS = 1000;

  /** Overflow forgets the bridge that has been silent longest. */
  private static final int MOST_BRIDGES = 1024;

  /** Two crystals drift apart by less than one part in this many. */
  private static final int DRIFT = 5000;

  private record Reading(long theirsMs, long oursMs) {}

  private final String self = Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
  private final LongSupplier clock;
  private final SequencedMap<String, Reading> readings = new LinkedHashMap<>();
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

  /** Covers this bridge's stamps that are surely from before that moment. */
  Stamp stampBefore(long atMs) {
    return new Stamp(self, (atMs - PRECISION_MS) * 1000);
  }

  /** Returns when a stamp that has just been delivered was made, on this bridge's clock. */
  long dateMs(Stamp stamp) {
    long theirsMs = stamp.count() / 1000;
    long oursMs = latestMs(stamp);
    readings.remove(stamp.author());
    if (stamp.author().equals(self)) {
      if (wokeMs.isPresent() && theirsMs >= wokeMs.getAsLong()) {
        wokeMs = OptionalLong.empty();
      }
      return Math.min(oursMs, theirsMs);
    }
    readings.put(stamp.author(), new Reading(theirsMs, oursMs));
    if (readings.size() > MOST_BRIDGES) {
      readings.pollFirstEntry();
    }
    return oursMs;
  }

  /** Returns the latest that another bridge's stamp can have been made, by what is known now. */
  long latestMs(Stamp stamp) {
    Reading last = readings.get(stamp.author());
    if (last == null) {
      return nowMs();
    }
    long elapsedMs = stamp.count() / 1000 - last.theirsMs();
    return Math.min(nowMs(), last.oursMs() + elapsedMs + Math.abs(elapsedMs) / DRIFT);
  }

  /** A frozen virtual machine's clock stands still. Such a freeze is followed by a view. */
  void forgetOffsets() {
    if (!mayBeBehind()) {
      readings.clear();
    }
  }
}
