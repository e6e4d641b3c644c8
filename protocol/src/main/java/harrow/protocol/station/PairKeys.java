package harrow.protocol.station;

import harrow.crypto.Credential;
import harrow.crypto.PairKey;
import harrow.protocol.api.Counter;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The keys that this node shares with other devices for receipts (A1). All its groups use them. */
public final class PairKeys {
  /** Four groups of the greatest size. Overflow drops the one that was used longest ago. */
  private static final int MAX_HELD = 16_384;

  private record Device(String name, int generation, long credentialId) {}

  private final Station station;
  private final LinkedHashMap<Device, PairKey> held = new LinkedHashMap<>(16, 0.75f, true);

  PairKeys(Station station) {
    this.station = station;
  }

  /**
   * Returns null while the credential has not come, or this poll's quota of work is spent (O11).
   */
  public @Nullable PairKey find(String name, int generation, long credentialId) {
    Device device = new Device(name, generation, credentialId);
    if (held.get(device) instanceof PairKey known) {
      return known;
    }
    if (station.exchanges.isSpent()) {
      station.agenda.soon();
      return null;
    }
    Credential credential = station.credentials.find(name, generation, credentialId);
    if (credential == null) {
      return null;
    }
    station.exchanges.spend();
    PairKey key = new PairKey(station.identity, credential);
    station.counters.count(Counter.PAIR_KEYS);
    held.put(device, key);
    if (held.size() > MAX_HELD) {
      held.pollFirstEntry();
    }
    return key;
  }
}
