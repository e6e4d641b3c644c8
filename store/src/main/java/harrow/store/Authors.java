package harrow.store;

import harrow.crypto.Authority;
import harrow.crypto.Credential;
import harrow.crypto.Revocation;
import harrow.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/** Judges the credentials that come with records (X1). One thread uses it. */
public final class Authors {
  /** Twice the largest group. Overflow forgets them all, which costs a signature check each. */
  private static final int MAX_CHECKED = 4096;

  private final Authority authority;
  private final Map<ByteBuffer, Credential> checked = new HashMap<>();
  private Map<String, Integer> revoked = Map.of();
  private Map<String, Integer> lost = Map.of();
  private Map<String, Revocation> sparing = Map.of();

  public Authors(Authority authority) {
    this.authority = authority;
  }

  /** Takes the highest revoked generation of each name. */
  public void revoke(Map<String, Integer> generations) {
    revoked = generations;
  }

  void lose(Map<String, Integer> generations) {
    lost = generations;
  }

  void spare(Map<String, Revocation> byName) {
    sparing = byName;
  }

  /** Whether the end of its deputy lists that credential's key. */
  boolean isSpared(Credential author) {
    return sparing.get(author.name()) instanceof Revocation end && end.spares(author);
  }

  /** Whether the latest revocation of that name only ends a deputy, and its device is kept. */
  boolean isKept(String name) {
    return sparing.containsKey(name)
        || (revoked.get(name) instanceof Integer upTo && Revocation.supersedesOnly(upTo));
  }

  /** Or -1. */
  int lastLost(String name) {
    return lost.getOrDefault(name, -1);
  }

  Map<String, Integer> revoked() {
    return revoked;
  }

  public boolean isRevoked(Credential author) {
    return isRevoked(author.name(), author.generation());
  }

  boolean isRevoked(String name, int generation) {
    return revoked.get(name) instanceof Integer upTo && generation <= upTo;
  }

  /** Throws {@link MalformedException} unless the authority signed it. */
  public Credential check(byte[] encoded) {
    if (checked.size() >= MAX_CHECKED) {
      checked.clear();
    }
    return checked.computeIfAbsent(
        ByteBuffer.wrap(encoded),
        _ ->
            authority.check(encoded).orElseThrow(() -> new MalformedException("not a credential")));
  }

  /** Whether that device signed the record for this group, was granted it, and hides nothing. */
  public static boolean hasSigned(Credential author, String group, SignedRecord record) {
    return author.grants(group) && !record.lacksPayload() && record.isSignedBy(author, group);
  }
}
