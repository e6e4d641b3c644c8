package harrow.crypto;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The public half of an authority: all that a node needs to judge credentials and revocations. */
public final class Authority {
  private final byte[] publicKey;

  Authority(byte[] publicKey) {
    this.publicKey = publicKey;
  }

  /**
   * Empty unless the bytes are a credential that this authority, or a deputy within its warrant,
   * signed.
   */
  public Optional<Credential> check(byte[] encoded) {
    return Credential.parse(encoded)
        .filter(it ->
            vouchesFor(Statement.CREDENTIAL, encoded, it.name(), it.generation(), it.grants()));
  }

  /** The same for {@link Credential#encodeWithoutDhKey}. It passes only with the key it names. */
  public Optional<Credential> check(byte[] withoutDhKey, byte[] dhKey) {
    return Credential.withDhKey(withoutDhKey, dhKey).flatMap(this::check);
  }

  /**
   * Empty unless the bytes are a revocation that this authority, or a deputy within its warrant,
   * signed.
   */
  public Optional<Revocation> checkRevocation(byte[] encoded) {
    // G11: a stolen deputy could otherwise void a node's entry in a view, and leave its links
    // valid. Nor may it vouch for what a key has signed.
    return Revocation.parse(encoded)
        .filter(it ->
            ((it.generation() + 1) % Credential.BLOCK == 0
                    && !it.sparesKeys()
                    && !it.leavesDeputies())
                || Statement.signedBy(publicKey, encoded))
        .filter(it -> {
          // Any warrant for a name lets its deputy revoke it for ever (R8).
          int generation = it.generation() == Revocation.FOR_EVER ? 0 : it.generation();
          return vouchesFor(Statement.REVOCATION, encoded, it.name(), generation, List.of());
        });
  }

  /** Empty unless the bytes are a bundle that this authority signed. It keeps the array. */
  Optional<Bundle> checkBundle(byte[] encoded) {
    return Bundle.parse(encoded).filter(_ -> Statement.signedBy(publicKey, encoded));
  }

  Optional<Warrant> checkWarrant(byte[] encoded) {
    return Warrant.parse(encoded).filter(_ -> Statement.signedBy(publicKey, encoded));
  }

  private boolean vouchesFor(
      Statement kind, byte[] encoded, String name, int generation, List<String> grants) {
    if (kind.warrantIn(encoded).orElse(null) instanceof Warrant warrant) {
      return warrant.allows(name, generation, grants)
          && Statement.signedBy(publicKey, warrant.encoded)
          && Statement.signedBy(warrant.deputyKey, encoded);
    }
    return Statement.signedBy(publicKey, encoded);
  }

  /** Tells this authority from any other, in 32 hexadecimal digits. */
  public String fingerprint() {
    return HexFormat.of().formatHex(Hash.of("authority id", publicKey), 0, 16);
  }

  /**
   * A tag that takes the authority's public key to make. No packet shows that key, but every device
   * holds it, revoked or not, so the tag keeps out only passers-by.
   */
  public byte[] tag(String label, byte[] message) {
    return Hash.of(label, publicKey, message);
  }

  byte[] encode() {
    return publicKey.clone();
  }
}
