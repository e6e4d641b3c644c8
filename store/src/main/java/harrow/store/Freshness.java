package harrow.store;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Promised;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * The time until which a kept message or a value has surely not expired (X3). It is a time of
 * {@link Storage#nowUs}, and holds only while an uptime has counted all of its life.
 */
public final class Freshness {
  /** It lies before any time, and far from overflowing. */
  public static final long UNKNOWN = -(1L << 60);

  /** Two runs each read the uptime to within a hundredth of a second. */
  private static final long UPTIME_STEPS_US = SECOND / 50;

  private Freshness() {}

  /** For one that had at least so long left at that time, by another machine's clock. */
  public static long until(long atUs, long leftUs) {
    return leftUs <= 0 ? UNKNOWN : atUs + leftUs - Math.ceilDiv(leftUs, Promised.CLOCK_DRIFT);
  }

  /** A message that is fresh until then was not sent before this time. */
  static long sentFromUs(long untilUs, long lifeUs, long nowUs) {
    // What was taken off for the drift of its time left says nothing of its age.
    return untilUs + leftUs(untilUs, nowUs) / Promised.CLOCK_DRIFT - lifeUs;
  }

  static long leftUs(long untilUs, long nowUs) {
    return Math.max(0, untilUs - nowUs);
  }

  /** It is saved as an uptime of this boot, so that a later boot finds none. */
  public static byte[] save(long untilUs, GroupStorage shelf) {
    long uptimeUs = untilUs + shelf.startedUs();
    return uptimeUs <= 0 || shelf.boot() == 0
        ? new byte[0]
        : new Writer(16).id(shelf.boot()).number(uptimeUs).toBytes();
  }

  public static long load(byte[] saved, GroupStorage shelf) {
    Reader in = new Reader(saved);
    return saved.length > 0 && in.id() == shelf.boot()
        ? in.number() - shelf.startedUs() - UPTIME_STEPS_US
        : UNKNOWN;
  }
}
