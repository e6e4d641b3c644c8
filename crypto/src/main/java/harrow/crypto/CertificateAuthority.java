package harrow.crypto;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The offline authority. It vouches for names and grants, and never sees a group key. */
public final class CertificateAuthority {
  /**
   * Where a name stands.
   *
   * @param generation that of the last credential issued to it
   * @param revoked whether that generation has been revoked since
   */
  public record Entry(int generation, boolean revoked) {}

  private final Secret seed;
  private final SigningKey key;
  private final Authority authority;
  private final SortedMap<String, Entry> ledger;

  CertificateAuthority(Secret seed, Map<String, Entry> ledger) {
    this.seed = seed;
    this.key = new SigningKey(seed);
    this.authority = new Authority(key.publicKey());
    this.ledger = new TreeMap<>(ledger);
  }

  public static CertificateAuthority create(Entropy entropy) {
    return new CertificateAuthority(Secret.random(entropy), Map.of());
  }

  public Authority authority() {
    return authority;
  }

  /** Makes a device's key here and enrols it. */
  public Identity issue(String name, List<String> grants, Entropy entropy) {
    DeviceKey device = DeviceKey.create(entropy);
    return new Identity(device, sign(device.request(name), grants), authority);
  }

  /** Enrols a key that was made on its device. */
  public Credential sign(KeyRequest request, List<String> grants) {
    Entry last = ledger.getOrDefault(request.name(), new Entry(0, false));
    int generation = last.generation() + (last.revoked() ? 1 : 0);
    Credential credential = Credential.sign(key, request, generation, grants);
    ledger.put(request.name(), new Entry(generation, false));
    return credential;
  }

  /** Voids every credential issued to the name so far, and none issued later. */
  public Revocation revoke(String name) {
    Entry last = ledger.get(Names.checkNode(name));
    if (last == null) {
      // A mistyped name would otherwise look like success, and leave the stolen device in.
      throw new IllegalArgumentException("this authority has issued nothing to '" + name + "'");
    }
    ledger.put(name, new Entry(last.generation(), true));
    return Revocation.sign(key, name, last.generation());
  }

  /** Like {@link #revoke(String)}, but works even if the ledger has lost the credential. */
  public Revocation revoke(Credential credential) {
    return revoke(credential.name(), credential.generation());
  }

  /**
   * Voids at least the generations up to this one, which an old copy of the ledger may not know.
   */
  public Revocation revoke(String name, int generation) {
    ledger.merge(
        Names.checkNode(name),
        new Entry(generation, true),
        (known, shown) -> known.generation() > shown.generation() ? known : shown);
    return revoke(name);
  }

  /** Every name that has been issued. */
  public SortedMap<String, Entry> ledger() {
    return Collections.unmodifiableSortedMap(ledger);
  }

  Secret seed() {
    return seed;
  }
}
