package harrow.protocol.register;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * What a device's users last asked for, and when (G8). The time stays true on an old disk, whereas
 * the request may have been replaced since.
 *
 * @param boot the start of the machine during which they asked, or 0 if that is not known
 */
record LastRequest(boolean joins, long boot, long uptimeUs) {
  /** Each run reads the machine's uptime anew, and Linux rounds that to 10 ms. */
  static final long ROUNDING_US = 20 * Agenda.MS;

  static LastRequest now(boolean joins, Station station) {
    return new LastRequest(joins, station.boot.id(), uptimeOf(station));
  }

  /** The same request, which can outbid nothing any more. */
  LastRequest undated() {
    return new LastRequest(joins, 0, 0);
  }

  /** Whether its age is known, which takes a clock that has run ever since. */
  boolean isDated(Station station) {
    return boot != 0 && boot == station.boot.id();
  }

  /** Whether it was surely made after something that is at least that old. */
  boolean isYoungerThan(long ageUs, Station station) {
    // A thousandth is given up, since two clocks do not run alike.
    return isDated(station) && uptimeOf(station) - uptimeUs + ROUNDING_US < ageUs - ageUs / 1000;
  }

  private static long uptimeOf(Station station) {
    return station.boot.startedUs() + station.nowUs();
  }

  /** Null stands for none, since the disk can only replace a record and not remove it. */
  static byte[] encode(@Nullable LastRequest request) {
    return request == null
        ? new byte[1]
        : new Writer(24).flag(request.joins).id(request.boot).id(request.uptimeUs).toBytes();
  }

  static @Nullable LastRequest decode(byte[] record) {
    Reader in = new Reader(record);
    return record.length > 2 * Long.BYTES
        ? new LastRequest(in.flag(), in.id(), in.id())
        : undated(in);
  }

  /** Earlier builds wrote whether a leave was owed, and later also a tag and two flags. */
  private static @Nullable LastRequest undated(Reader in) {
    boolean leaves = in.flag();
    boolean joins = false;
    if (in.remaining() > 0) {
      var _ = in.number();
      var _ = in.flag();
      joins = in.flag();
    }
    return leaves || joins ? new LastRequest(joins, 0, 0) : null;
  }
}
