package harrow.crypto;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The offline authority. It vouches for names and grants, and never sees a group key. */
public final class CertificateAuthority {
  /**
   * Where a name stands.
   *
   * @param generation the last that was issued to it, or voided
   * @param revoked whether that generation has been revoked since
   */
  public record Entry(int generation, boolean revoked) {}

  /**
   * A revocation voids a whole block of generations, so that an old copy of the ledger also reaches
   * those that were issued after it was made.
   */
  private static final int BLOCK = 100;

  private final Secret seed;
  private final SigningKey key;
  private final Authority authority;
  private final SortedMap<String, Entry> ledger;
  private final List<Credential> issued = new ArrayList<>();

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
    // A view lists a name and a generation, so no two credentials may share both (R3).
    int generation = ledger.get(request.name()) instanceof Entry last ? last.generation() + 1 : 0;
    Credential credential = Credential.sign(key, request, generation, grants);
    ledger.put(request.name(), new Entry(generation, false));
    issued.add(credential);
    return credential;
  }

  /** Takes back what {@link #issued} returned in an earlier run. */
  public void recall(Bundle earlier) {
    issued.addAll(0, earlier.credentials());
  }

  /** Every credential that it remembers and has not revoked. */
  public Bundle issued() {
    return Bundle.sign(key, valid().toList());
  }

  /** The latest of those that could share a group with a device that has these grants. */
  public Bundle peersFor(List<String> grants) {
    List<Credential> peers = valid().filter(each -> Names.overlap(each.grants(), grants)).toList();
    return Bundle.sign(
        key, peers.subList(Math.max(0, peers.size() - Bundle.MAX_PEERS), peers.size()));
  }

  private Stream<Credential> valid() {
    return issued.stream()
        .filter(each ->
            ledger.get(each.name()) instanceof Entry last
                && !last.revoked()
                && last.generation() / BLOCK == each.generation() / BLOCK);
  }

  /** Voids every credential issued to the name so far, and none issued later. */
  public Revocation revoke(String name) {
    Entry last = ledger.get(Names.checkNode(name));
    if (last == null) {
      // A mistyped name would otherwise look like success, and leave the stolen device in.
      throw new IllegalArgumentException("this authority has issued nothing to '" + name + "'");
    }
    int generation = (last.generation() / BLOCK + 1) * BLOCK - 1;
    ledger.put(name, new Entry(generation, true));
    return Revocation.sign(key, name, generation);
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
