package harrow.crypto;

import static harrow.crypto.Credential.endOfBlock;

import java.util.List;

/**
 * Signs, for tests, what earlier versions did and this one refuses: a second key for a name, and a
 * revocation that leaves room for a replacement. Nodes must still give those their meaning.
 */
public final class EarlierAuthority {
  private EarlierAuthority() {}

  /** Gives the name a new key, beyond all that it has had, been revoked to, or lent to a deputy. */
  public static Identity issue(
      CertificateAuthority ca, String name, List<String> grants, Entropy entropy) {
    return issue(ca, name, grants, DeviceKey.create(entropy));
  }

  /** The same with a key that may be the name's own. */
  public static Identity issue(
      CertificateAuthority ca, String name, List<String> grants, DeviceKey key) {
    LedgerEntry entry = entryOf(ca, name);
    int last = entry.revoked().coversAll() ? endOfBlock(lastOf(entry)) : lastOf(entry);

    Credential credential = ca.signUnchecked(last + 1, name, key.publicKeys(), grants);
    return new Identity(key, credential, ca.authority(), ca.passFor(credential));
  }

  /** Voids what the name has had so far. */
  public static Revocation revoke(CertificateAuthority ca, String name) {
    var _ = ca.revokeUnchecked(name);
    return revoke(ca, name, lastOf(entryOf(ca, name)));
  }

  /** Voids the blocks up to that generation's, and leaves the ledger as it is. */
  public static Revocation revoke(CertificateAuthority ca, String name, int generation) {
    return ca.signRevocation(name, endOfBlock(generation), List.of());
  }

  /** Ends a deputy for a name that the authority has issued again. It lists no key. */
  public static Revocation end(CertificateAuthority ca, Warrant warrant) {
    return ca.signRevocation(warrant.name(), warrant.lastGeneration(), List.of());
  }

  private static LedgerEntry entryOf(CertificateAuthority ca, String name) {
    return ca.ledger().getOrDefault(name, LedgerEntry.UNUSED);
  }

  private static int lastOf(LedgerEntry entry) {
    return Math.max(entry.generation(), entry.reserved());
  }
}
