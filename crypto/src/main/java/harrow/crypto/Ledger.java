package harrow.crypto;

import static harrow.crypto.Credential.BLOCK;
import static harrow.crypto.LedgerEntry.NONE;
import static harrow.crypto.LedgerEntry.UNUSED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What an authority or a deputy knows of names and keys, and so which keys it may sign. A key that
 * it knows to have been revoked is never signed again, under any name. One that may have been is
 * signed only where the same revocation would void the new credential too.
 */
public final class Ledger {
  private final SortedMap<String, LedgerEntry> entries;
  private final List<Credential> issued = new ArrayList<>();

  /** The name under which each was revoked. It is worked out again after a revocation. */
  private @Nullable Map<PublicKeys, String> revokedKeys;

  public Ledger(Map<String, LedgerEntry> entries) {
    this.entries = new TreeMap<>(entries);
  }

  SortedMap<String, LedgerEntry> entries() {
    return Collections.unmodifiableSortedMap(entries);
  }

  LedgerEntry entryOf(String name) {
    return entries.getOrDefault(name, UNUSED);
  }

  void put(String name, LedgerEntry entry) {
    if (!entry.revoked().equals(entryOf(name).revoked())) {
      revokedKeys = null;
    }
    entries.put(name, entry);
  }

  /** The void ones stay, since they show which keys were revoked. */
  List<Credential> issued() {
    return Collections.unmodifiableList(issued);
  }

  void noteSigned(Credential credential) {
    LedgerEntry entry = entryOf(credential.name()).withIssued(credential);
    put(credential.name(), entry.revoked().coversAll() ? entry.withRevoked(Revoked.NOT) : entry);
    issued.add(credential);
  }

  /** Takes back the credentials that were signed in earlier runs, before anything is signed. */
  public void recall(Bundle earlier) {
    List<Credential> credentials = earlier.credentials();
    issued.addAll(0, credentials);
    revokedKeys = null;
    for (Credential each : credentials.reversed()) {
      LedgerEntry entry = entryOf(each.name());
      boolean isLast = entry.generation() == each.generation() || entry.revoked().coversAll();
      if (entry.keys().isEmpty() && isLast) {
        // The ledger of an earlier version has no keys.
        put(each.name(), entry.withIssued(each));
      } else if (isUnproved(entry) && isReplacement(each, entry)) {
        put(each.name(), entry.withUnsure(false));
      }
    }
  }

  private static boolean isReplacement(Credential credential, LedgerEntry entry) {
    return entry.hasKeysOf(credential)
        && !entry.revoked().covers(credential.generation())
        && credential.generation() <= entry.reserved();
  }

  /** Enters a device's credential, which must have been checked against the authority. */
  void acknowledge(Credential held) {
    String name = held.name();
    LedgerEntry entry = unrevoked(name);
    requireUnrevoked(held);
    if (entry.keys().isPresent() && !entry.hasKeysOf(held) && !givesWayTo(held, entry)) {
      throw Refusals.anotherKey(name);
    } else if (entry.keys().isEmpty() && held.block() < entry.generation() / BLOCK) {
      // An earlier version may have revoked it, and to sign it again would let its thief back in.
      throw Refusals.replaced(name);
    }
    boolean isFirstWord = entry.generation() == NONE || !entry.isInUse();
    boolean unsure = entry.unsure() || (isFirstWord && mayHaveBeenRevoked(held, entry));
    put(name, entry.withIssued(held).withUnsure(unsure));
  }

  /** No revocation that an appointment hides reaches beyond the deputies' generations. */
  private static boolean mayHaveBeenRevoked(Credential held, LedgerEntry entry) {
    return entry.reserved() != NONE
        && mayBeOfEarlierVersion(held)
        && (held.generation() <= entry.reserved() || !entry.revoked().equals(Revoked.NOT));
  }

  /** Whether the ledger may have taken a lost device for the one that replaced it. */
  private static boolean givesWayTo(Credential held, LedgerEntry entry) {
    return (entry.unsure() || !entry.isInUse()) && held.block() > entry.generation() / BLOCK;
  }

  /**
   * Those versions forgot a name's generation when they gave it to a deputy, and with that its
   * revocation. Their deputies, too, revoked a name only up to a generation.
   */
  private static boolean mayBeOfEarlierVersion(Credential held) {
    return held.warrant().map(Warrant::mayBeOfEarlierVersion).orElse(true);
  }

  private boolean isVoid(Credential credential) {
    return entryOf(credential.name()).revoked().covers(credential.generation());
  }

  /** Whether it is of the key that its name has, and neither is revoked. */
  boolean isCurrent(Credential credential) {
    return entryOf(credential.name()).hasKeysOf(credential)
        && !isVoid(credential)
        && !isRevoked(credential.keys());
  }

  /** The entries that show a key to be revoked. */
  SortedMap<String, LedgerEntry> withRevokedKeys() {
    SortedMap<String, LedgerEntry> found = new TreeMap<>(entries);
    found.values().removeIf(entry -> entry.isInUse() || entry.keys().isEmpty());
    return found;
  }

  boolean isRevoked(PublicKeys keys) {
    return revokedKeys().containsKey(keys);
  }

  private Map<PublicKeys, String> revokedKeys() {
    if (revokedKeys == null) {
      Map<PublicKeys, String> found = new HashMap<>();
      issued.stream().filter(this::isVoid).forEach(each -> found.put(each.keys(), each.name()));
      entries.forEach((name, entry) ->
          entry.keys().filter(_ -> !entry.isInUse()).ifPresent(keys -> found.put(keys, name)));
      revokedKeys = found;
    }
    return revokedKeys;
  }

  /** Throws unless that name may still be used. */
  LedgerEntry unrevoked(String name) {
    if (entryOf(name).revoked().coversAll()) {
      throw Refusals.revoked(name, Refusals.nameAfter(name, entries::containsKey));
    }
    return entryOf(name);
  }

  /** Throws unless the key of that credential, which is kept if it is void, may be signed. */
  void requireUnrevoked(Credential held) {
    if (isVoid(held) && !isRevoked(held.keys())) {
      issued.add(held);
      revokedKeys = null;
    }
    requireUnrevoked(held.name(), held.keys());
  }

  void requireUnrevoked(String name, PublicKeys keys) {
    if (revokedKeys().get(keys) instanceof String revokedAs) {
      throw isLetIn(entryOf(name))
          ? new IllegalArgumentException(Refusals.letIn(name))
          : Refusals.revokedKey(name, revokedAs);
    }
  }

  /** A sentence for each name under which a revoked key has, or may have, a valid credential. */
  public List<String> breaches() {
    return entries.entrySet().stream()
        .flatMap(each -> breachOf(each.getKey(), each.getValue()).stream())
        .toList();
  }

  private Optional<String> breachOf(String name, LedgerEntry entry) {
    return isLetIn(entry)
        ? Optional.of(Refusals.letIn(name))
        : entry.keys().filter(_ -> isUnproved(entry)).map(it -> Refusals.mayBeLetIn(name, it));
  }

  boolean isLetIn(LedgerEntry entry) {
    return entry.isInUse() && entry.keys().filter(this::isRevoked).isPresent();
  }

  /** Whether a key that may have been revoked has been signed beyond that revocation's reach. */
  static boolean isUnproved(LedgerEntry entry) {
    return entry.unsure() && entry.isInUse() && entry.generation() > entry.reserved();
  }
}
