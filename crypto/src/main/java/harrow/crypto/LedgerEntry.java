package harrow.crypto;

import java.util.Optional;

/**
 * Where a name stands with an authority or a deputy.
 *
 * @param generation the latest that it knows to have been issued, or {@link #NONE}
 * @param keys empty if it does not know them: only a deputy has the name, or an earlier version
 *     wrote the entry
 * @param reserved the end of the generations that it has given to deputies, or {@link #NONE}
 */
public record LedgerEntry(
    int generation, boolean revoked, Optional<PublicKeys> keys, int reserved) {
  static final int NONE = -1;

  static final LedgerEntry UNUSED = new LedgerEntry(NONE, false, Optional.empty(), NONE);

  /** Whether it is known to have been issued, and has not been revoked. */
  public boolean isInUse() {
    return generation != NONE && !revoked;
  }

  LedgerEntry withIssued(Credential credential) {
    return new LedgerEntry(
        Math.max(generation, credential.generation()),
        false,
        Optional.of(credential.keys()),
        reserved);
  }

  LedgerEntry withReserved(int end) {
    return new LedgerEntry(generation, revoked, keys, Math.max(reserved, end));
  }

  LedgerEntry asRevoked() {
    return new LedgerEntry(generation, true, keys, reserved);
  }

  boolean hasKeysOf(Credential credential) {
    return keys.filter(credential.keys()::equals).isPresent();
  }
}
