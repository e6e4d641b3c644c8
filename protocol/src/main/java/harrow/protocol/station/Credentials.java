package harrow.protocol.station;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The credentials that this node holds: its own, those that it was enrolled with, and those that it
 * has since been sent. All of its groups share them (G1).
 */
public final class Credentials {
  /** Two groups of the greatest size. Overflow drops the one that was used longest ago. */
  private static final int MAX_LEARNED = 8192;

  /** One that comes from the disk is checked when it is first used, which keeps the start quick. */
  private static final class Learned {
    final byte[] record;
    @Nullable Credential checked;

    Learned(byte[] record, @Nullable Credential checked) {
      this.record = record;
      this.checked = checked;
    }
  }

  private Identity identity;
  private final LinkedHashMap<CredentialName, Learned> learned =
      new LinkedHashMap<>(16, 0.75f, true);
  private final Map<String, List<CredentialName>> learnedByDevice = new HashMap<>();
  private long arrivals;
  private boolean hasNewNamesakes;

  Credentials(Identity identity) {
    this.identity = identity;
    keepOwn(identity.credential());
  }

  /**
   * The register may name it after the device has gone back to an earlier one, and the device can
   * then sign on only if it has it (G11).
   */
  private void keepOwn(Credential own) {
    if (own.generation() > 0) {
      learn(own);
    }
  }

  /** This device, with every credential that it has taken since it started (G11). */
  public Identity own() {
    return identity;
  }

  public void widenOwn(Credential wider) {
    identity = identity.widenedBy(wider);
    keepOwn(wider);
  }

  /** Returns that credential, checked against the authority, or null if it is not held. */
  public @Nullable Credential find(String name, int generation, long credentialId) {
    return find(new CredentialName(name, generation, credentialId));
  }

  public @Nullable Credential find(CredentialName wanted) {
    if (learned.get(wanted) instanceof Learned held) {
      if (held.checked == null) {
        Reader in = new Reader(held.record);
        CredentialName.read(in);
        held.checked = identity.authority().check(in.peekRest()).filter(wanted::names).orElse(null);
      }
      if (held.checked != null) {
        return held.checked;
      }
      forget(wanted);
    }
    for (Credential preloaded : identity.peers().issuedTo(wanted.device())) {
      if (wanted.names(preloaded)) {
        return preloaded;
      }
    }
    for (Credential wider : identity.wider()) {
      if (wanted.names(wider)) {
        return wider;
      }
    }
    for (Credential earlier : identity.earlier()) {
      if (wanted.names(earlier)) {
        return earlier;
      }
    }
    return wanted.names(identity.credential()) ? identity.credential() : null;
  }

  /** Takes one that a link has proved, or that a peer has sent. */
  public void add(Credential credential) {
    CredentialName name = CredentialName.of(credential);
    if (find(name) == null) {
      learn(credential);
    } else {
      noteInUse(name);
    }
  }

  /**
   * A device has been seen to use that credential. If it may outrank another, it is kept like one
   * that was sent: a preloaded one alone shows nothing, since it may never have reached a device.
   */
  public void noteInUse(CredentialName name) {
    if (name.generation() > 0
        && !learned.containsKey(name)
        && !name.device().equals(identity.name())
        && find(name) instanceof Credential preloaded) {
      learn(preloaded);
    }
  }

  private void learn(Credential credential) {
    CredentialName name = CredentialName.of(credential);
    Writer out = new Writer(256);
    name.write(out);
    put(name, new Learned(out.raw(credential.encode()).toBytes(), credential));
    arrivals++;
    hasNewNamesakes |=
        learnedByDevice.getOrDefault(name.device(), List.of()).size() > 1
            || !identity.peers().issuedTo(name.device()).stream().allMatch(credential::hasKeysOf);
  }

  /**
   * Whether that credential's name belongs to another key (L1). All nodes that know of both keys
   * choose the same one, whichever is running.
   */
  public boolean isOutranked(Credential shown, Predicate<Credential> isRevoked) {
    return Stream.concat(Stream.of(shown), namesakesOf(shown).filter(isRevoked.negate()))
        .max(Credential.BY_RANK)
        .filter(first -> !first.hasKeysOf(shown))
        .isPresent();
  }

  /** Whether the device that has that credential is known to have one of that generation too. */
  public boolean hasGeneration(Credential shown, int generation) {
    return namesakesOf(shown)
        .anyMatch(each -> each.generation() == generation && each.hasKeysOf(shown));
  }

  /** Those in use under its name, and any other that was issued with its very generation. */
  private Stream<Credential> namesakesOf(Credential shown) {
    return Stream.concat(
        List.copyOf(learnedByDevice.getOrDefault(shown.name(), List.of())).stream()
            .flatMap(name -> Stream.ofNullable(find(name))),
        identity.peers().issuedTo(shown.name()).stream()
            .filter(each -> each.generation() == shown.generation()));
  }

  /** Whether a name may have gained a second key since this was last asked. */
  public boolean takeNewNamesakes() {
    boolean has = hasNewNamesakes;
    hasNewNamesakes = false;
    return has;
  }

  /** Takes one of an earlier run's {@link #records}. */
  public void restore(byte[] record) {
    put(CredentialName.read(new Reader(record)), new Learned(record, null));
  }

  private void put(CredentialName name, Learned credential) {
    if (learned.put(name, credential) == null) {
      learnedByDevice.computeIfAbsent(name.device(), _ -> new ArrayList<>(1)).add(name);
    }
    if (learned.size() > MAX_LEARNED) {
      forget(learned.firstEntry().getKey());
    }
  }

  private void forget(CredentialName name) {
    learned.remove(name);
    learnedByDevice.computeIfPresent(
        name.device(), (_, names) -> names.remove(name) && names.isEmpty() ? null : names);
  }

  /** Of those that it has been sent, in this run or an earlier one. */
  public List<CredentialName> names() {
    return List.copyOf(learned.keySet());
  }

  /** What the disk should keep. */
  public List<byte[]> records() {
    return learned.values().stream().map(each -> each.record).toList();
  }

  /** Changes whenever {@link #find} may have an answer that it lacked before. */
  public long arrivals() {
    return arrivals;
  }
}
