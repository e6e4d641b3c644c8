package harrow.protocol.register;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/** Notes how long the machine has been up, so that the time before a reboot still counts (G15). */
final class Uptimes {
  /** An idle node writes no oftener, and so a power cut loses up to this much. */
  private static final long GAP_US = 600 * Agenda.SECOND;

  private final Station station;
  private long earlierBoot;
  private long earlierUptimeUs;
  private long savedUs;

  Uptimes(Station station) {
    this.station = station;
    savedUs = station.nowUs();
  }

  void restore(byte[] record) {
    Reader in = new Reader(record);
    long boot = in.id();
    earlierUptimeUs = in.id();
    earlierBoot = boot;
  }

  /** For how long that boot is known to have lasted beyond that uptime. */
  long sinceUs(long boot, long uptimeUs) {
    return boot != 0 && boot == earlierBoot ? Math.max(0, earlierUptimeUs - uptimeUs) : 0;
  }

  boolean isDue() {
    return station.boot.id() != 0 && station.nowUs() - savedUs >= GAP_US;
  }

  /** What the disk should keep from now on. */
  List<byte[]> take() {
    savedUs = station.nowUs();
    Writer out = new Writer(16).id(station.boot.id()).id(station.boot.startedUs() + savedUs);
    return station.boot.id() == 0 ? List.of() : List.of(out.toBytes());
  }
}
