package harrow.crypto;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the credentials that devices are preloaded with: the latest of those that could share a
 * group with each. It compares globs and not devices, since a fleet has far fewer pairs of those.
 */
public final class Preloads {
  private final SigningKey key;
  private final List<Credential> credentials;

  /** For each glob, the positions of the credentials that have it. */
  private final Map<String, BitSet> holders = new HashMap<>();

  /** For each glob that was asked about, those that have one which overlaps it. */
  private final Map<String, BitSet> met = new HashMap<>();

  /** Devices that are all given the same credentials. */
  public final class Batch {
    private final BitSet chosen;
    private final List<String> names = new ArrayList<>();

    private Batch(BitSet chosen) {
      this.chosen = chosen;
    }

    public List<String> names() {
      return List.copyOf(names);
    }

    /** It is signed only now, since the bundles of a whole fleet need not fit in memory. */
    public Bundle peers() {
      return sign(chosen);
    }
  }

  Preloads(SigningKey key, List<Credential> credentials) {
    this.key = key;
    this.credentials = credentials;
    for (int i = 0; i < credentials.size(); i++) {
      for (String glob : credentials.get(i).grants()) {
        holders.computeIfAbsent(glob, _ -> new BitSet()).set(i);
      }
    }
  }

  public List<Batch> batchesOf(List<Credential> devices) {
    Map<BitSet, Batch> batches = new LinkedHashMap<>();
    for (Credential device : devices) {
      batches.computeIfAbsent(chosenFor(device.grants()), Batch::new).names.add(device.name());
    }
    return List.copyOf(batches.values());
  }

  BitSet chosenFor(List<String> grants) {
    BitSet chosen = new BitSet();
    grants.forEach(glob -> chosen.or(met.computeIfAbsent(glob, this::meeting)));
    for (int extra = chosen.cardinality() - Bundle.MAX_PEERS, at = 0; extra > 0; extra--) {
      at = chosen.nextSetBit(at);
      chosen.clear(at);
    }
    return chosen;
  }

  Bundle sign(BitSet chosen) {
    return Bundle.sign(key, chosen.stream().mapToObj(credentials::get).toList());
  }

  private BitSet meeting(String glob) {
    BitSet found = new BitSet();
    holders.forEach((other, positions) -> {
      if (Names.overlap(glob, other)) {
        found.or(positions);
      }
    });
    return found;
  }
}
