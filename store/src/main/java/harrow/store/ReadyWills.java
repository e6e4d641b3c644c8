package harrow.store;

import harrow.protocol.api.Payload;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * All that it takes to fire one group's wills, or to know that they are void, without the disk
 * (X9). The store's thread and the driving thread both use it, and neither holds it while it waits.
 */
public final class ReadyWills {
  private static final class Ready {
    final String name;
    final long claimedUs;
    final Will will;

    /** Signs it as a value with that time. */
    final LongFunction<Payload> signer;

    boolean isSuperseded;

    /** The latest claim of its name that a live message has named. No disk has that word. */
    long heardUs;

    /** The highest time of its claim and of its key's values. */
    long afterUs;

    long firedUs;

    Ready(String name, long claimedUs, Will will, LongFunction<Payload> signer) {
      this.name = name;
      this.claimedUs = claimedUs;
      this.will = will;
      this.signer = signer;
    }

    boolean isVoid() {
      return isSuperseded || heardUs > claimedUs || (firedUs != 0 && afterUs > firedUs);
    }
  }

  private final Map<Long, Ready> byId = new HashMap<>();
  private final Map<String, Set<Ready>> byName = new HashMap<>();
  private final Map<String, Set<Ready>> byKey = new HashMap<>();

  /** The disk shows that this will stands, and that its key's value has that time, or 0. */
  synchronized void add(
      long id, String name, long claimedUs, Will will, long valueUs, LongFunction<Payload> signer) {
    Ready ready = new Ready(name, claimedUs, will, signer);
    ready.afterUs = Math.max(claimedUs, valueUs);
    if (byId.get(id) instanceof Ready earlier) {
      ready.firedUs = earlier.firedUs;
      ready.heardUs = earlier.heardUs;
    }
    remove(id);
    byId.put(id, ready);
    byName.computeIfAbsent(name, _ -> new HashSet<>(2)).add(ready);
    byKey.computeIfAbsent(will.draft().key(), _ -> new HashSet<>(2)).add(ready);
  }

  synchronized void remove(long id) {
    if (byId.remove(id) instanceof Ready ready) {
      remove(byName, ready.name, ready);
      remove(byKey, ready.will.draft().key(), ready);
    }
  }

  private static void remove(Map<String, Set<Ready>> index, String under, Ready ready) {
    index.computeIfPresent(under, (_, all) -> all.remove(ready) && all.isEmpty() ? null : all);
  }

  /** Takes a record that has been stored or delivered. */
  public synchronized void onRecord(Content content) {
    boolean isValue = content.kind() == RecordKind.VALUE;
    String key = content.draft().key();
    for (Ready ready : byName.getOrDefault(content.claimant(), Set.of())) {
      ready.isSuperseded |=
          (!isValue || key.equals(ready.will.draft().key()))
              && content.showsClaimAfter(ready.name, ready.claimedUs);
    }
    if (isValue) {
      for (Ready ready : byKey.getOrDefault(key, Set.of())) {
        ready.afterUs = Math.max(ready.afterUs, content.timeUs());
      }
    }
  }

  /** Takes a live message's word that the name was claimed at that time. */
  public synchronized void onClaim(String name, long claimedUs) {
    for (Ready ready : byName.getOrDefault(name, Set.of())) {
      ready.heardUs = Math.max(ready.heardUs, claimedUs);
    }
  }

  synchronized boolean hasHeardLaterClaim(long id) {
    return byId.get(id) instanceof Ready ready && ready.heardUs > ready.claimedUs;
  }

  /** A thief may have given such word. That of others comes by the exchange too. */
  synchronized void onRevocation() {
    byId.values().forEach(ready -> ready.heardUs = 0);
  }

  /** Whether a later claim is known, or a value that beats the will as it was fired. */
  public synchronized boolean isVoid(long id) {
    return byId.get(id) instanceof Ready ready && ready.isVoid();
  }

  /** The time in the will's stamp, or 0 if it has none yet. */
  synchronized long firedUs(long id) {
    return byId.get(id) instanceof Ready ready ? ready.firedUs : 0;
  }

  synchronized void onFired(long id, long timeUs) {
    if (byId.get(id) instanceof Ready ready) {
      ready.firedUs = timeUs;
    }
  }

  /** As {@link Claims#fire}, but it stores nothing, and its message has no age. */
  public synchronized Optional<Claims.Firing> fire(long id) {
    if (!(byId.get(id) instanceof Ready ready) || ready.isVoid()) {
      return Optional.empty();
    }
    Draft draft = ready.will.draft();
    Payload payload = draft.payload();
    if (!draft.key().isEmpty()) {
      if (ready.afterUs == Long.MAX_VALUE) {
        return Optional.empty();
      }
      ready.firedUs = ready.firedUs != 0 ? ready.firedUs : ready.afterUs + 1;
      payload = ready.signer.apply(ready.firedUs);
    }
    return Optional.of(
        new Claims.Firing(payload, ready.will.priority(), draft.expires(), ready.firedUs));
  }
}
