package harrow.protocol.register;

import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Notes since when one register has held each registration, so that its device can tell whether a
 * request of its own is younger (G8). It may understate an age, and never overstates one.
 */
final class HeldTimes {
  private final Station station;
  private final Map<String, Long> sinceUs = new HashMap<>();
  private final Map<String, byte[]> records = new LinkedHashMap<>();

  HeldTimes(Station station) {
    this.station = station;
  }

  void onArrived(Registration registration) {
    put(registration, uptimeUs());
  }

  /** It must come after the register has been restored, which dates all that it holds from now. */
  void restore(byte[] record, Function<String, @Nullable Registration> held, Uptimes earlier) {
    Reader in = new Reader(record);
    Registration registration = held.apply(in.text());
    long fingerprint = in.id();
    long boot = in.id();
    long savedUs = in.id();
    if (registration != null && registration.fingerprint() == fingerprint) {
      boolean isOfThisBoot = boot == station.boot.id() && boot != 0;
      put(
          registration,
          isOfThisBoot
              ? savedUs + LastRequest.ROUNDING_US
              : uptimeUs() - earlier.sinceUs(boot, savedUs));
    }
  }

  private void put(Registration registration, long atUs) {
    String device = registration.device();
    sinceUs.put(device, atUs);
    // A first join overrules nothing, and most registrations are such.
    if (registration.serial() > 1 && station.boot.id() != 0) {
      Writer out = new Writer(48).text(device).id(registration.fingerprint());
      records.put(device, out.id(station.boot.id()).id(atUs).toBytes());
    }
  }

  void forget(String device) {
    sinceUs.remove(device);
    records.remove(device);
  }

  /** For how long at least that device's present registration has been held. */
  long ageUs(String device) {
    return Math.max(0, uptimeUs() - sinceUs.getOrDefault(device, uptimeUs()));
  }

  List<byte[]> records() {
    return List.copyOf(records.values());
  }

  private long uptimeUs() {
    return station.boot.startedUs() + station.nowUs();
  }
}
