package harrow.crypto;

import java.util.Optional;

/**
 * Where a name stands with an authority or a deputy.
 *
 * @param generation the latest that it knows to have been issued, or {@link #NONE}
 * @param keys empty if it does not know them: only a deputy has the name, or an earlier version
 *     wrote the entry
 * @param reserved the end of the generations that it has given to deputies, or {@link #NONE}
 * @param unsure whether an earlier version may have revoked those keys, and left no record of it
 */
public record LedgerEntry(
    int generation, Revoked revoked, Optional<PublicKeys> keys, int reserved, boolean unsure) {
  static final int NONE = -1;
  static final LedgerEntry UNUSED =
      new LedgerEntry(NONE, Revoked.NOT, Optional.empty(), NONE, false);

  /** Whether it is known to have been issued, and its latest credential is not void. */
  public boolean isInUse() {
    return !revoked.covers(generation);
  }

  LedgerEntry withIssued(Credential credential) {
    int latest = Math.max(generation, credential.generation());
    return new LedgerEntry(latest, revoked, Optional.of(credential.keys()), reserved, unsure);
  }

  LedgerEntry withReserved(int end) {
    return new LedgerEntry(generation, revoked, keys, Math.max(reserved, end), unsure);
  }

  LedgerEntry withRevoked(Revoked now) {
    return new LedgerEntry(generation, now, keys, reserved, unsure);
  }

  LedgerEntry withUnsure(boolean now) {
    return new LedgerEntry(generation, revoked, keys, reserved, now);
  }

  boolean hasKeysOf(Credential credential) {
    return keys.filter(credential.keys()::equals).isPresent();
  }
}
