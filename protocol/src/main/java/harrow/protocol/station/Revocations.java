package harrow.protocol.station;

import harrow.crypto.Authority;
import harrow.crypto.Hash;
import harrow.crypto.Revocation;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest revocation known for each name, its newest as lost, and each end of a deputy that no
 * later one repeats (R8). The authority bounds the names and the ends.
 */
public final class Revocations {
  /** What came of offering a statement. */
  public enum Verdict {
    NEW,
    KNOWN,
    /** Its signer is a deputy that has been ended. */
    TOO_LATE,
    FORGED
  }

  private static final int DIGEST_BYTES = 16;

  /** A deputy can sign any number. Beyond this many, they are checked again each time. */
  private static final int MAX_OUTDATED = 1 << 14;

  private final Authority authority;
  private final Map<String, Revocation> byName = new TreeMap<>();
  private final Map<String, Revocation> losses = new TreeMap<>();

  /** The authority's statements that no other outdates, for names that are not revoked for ever. */
  private final Map<String, List<Revocation>> ends = new TreeMap<>();

  private final Map<Long, Revocation> byFingerprint = new TreeMap<>();

  /** The fingerprints of true statements that later ones cover. */
  private final Set<Long> outdated = new HashSet<>();

  private byte @Nullable [] digest = new byte[0];
  private @Nullable Map<String, Integer> generations;
  private boolean saved = true;

  Revocations(Authority authority) {
    this.authority = authority;
  }

  /** Takes what a node has taken before: a peer, or an earlier run of this one. */
  public Verdict offer(byte[] statement) {
    return offer(statement, false);
  }

  /**
   * Takes an operator's statement, but none from a deputy whose end is known here. Only the first
   * node judges that, since one that has taken a revocation can never give it up (R8).
   */
  public Verdict introduce(byte[] statement) {
    return offer(statement, true);
  }

  private Verdict offer(byte[] statement, boolean isFirstNode) {
    // News comes from every side, so spare the signature check where we can.
    long fingerprint = fingerprintOf(statement);
    if (byFingerprint.containsKey(fingerprint) || outdated.contains(fingerprint)) {
      return Verdict.KNOWN;
    }
    Optional<Revocation> checked = authority.checkRevocation(statement);
    if (checked.isEmpty()) {
      return Verdict.FORGED;
    }
    Revocation revocation = checked.get();
    if (isFirstNode
        && byName.get(revocation.name()) instanceof Revocation held
        && revocation.supersedes(held)
        && heldFor(held.name()).anyMatch(it -> it.endsSignerOf(revocation))) {
      return Verdict.TOO_LATE;
    }
    List<Revocation> before = heldFor(revocation.name()).toList();
    keep(revocation);
    List<Revocation> after = heldFor(revocation.name()).toList();
    if (after.equals(before)) {
      if (outdated.size() < MAX_OUTDATED) {
        outdated.add(fingerprint);
      }
      return Verdict.KNOWN;
    }
    before.stream()
        .filter(each -> !after.contains(each))
        .forEach(each -> byFingerprint.remove(fingerprintOf(each.encode())));
    byFingerprint.put(fingerprint, revocation);
    digest = null;
    generations = null;
    saved = false;
    return Verdict.NEW;
  }

  private void keep(Revocation revocation) {
    BinaryOperator<Revocation> later = (held, next) -> next.supersedes(held) ? next : held;
    if (byName.merge(revocation.name(), revocation, later).extent().coversAll()) {
      ends.remove(revocation.name());
    } else if (revocation.isAuthoritys()) {
      ends.merge(revocation.name(), List.of(revocation), Revocations::inForce);
    }
    if (revocation.isLoss()) {
      losses.merge(revocation.name(), revocation, later);
    }
  }

  private static List<Revocation> inForce(List<Revocation> held, List<Revocation> offered) {
    List<Revocation> all = Stream.concat(held.stream(), offered.stream()).distinct().toList();
    return all.stream().filter(each -> all.stream().noneMatch(it -> it.outdates(each))).toList();
  }

  private Stream<Revocation> heldFor(String name) {
    return Stream.of(
            Stream.ofNullable(losses.get(name)),
            ends.getOrDefault(name, List.of()).stream(),
            Stream.ofNullable(byName.get(name)))
        .flatMap(some -> some)
        .distinct();
  }

  /** Whether the device that had that credential is out for good, and not just issued again. */
  public boolean isLost(String name, int generation) {
    return losses.get(name) instanceof Revocation loss && loss.extent().covers(generation);
  }

  public boolean covers(String name, int generation) {
    Revocation revocation = byName.get(name);
    return revocation != null && revocation.extent().covers(generation);
  }

  public List<byte[]> statements() {
    return byName.keySet().stream().flatMap(this::heldFor).map(Revocation::encode).toList();
  }

  /** The statements of those fingerprints that are known here. */
  public List<byte[]> statements(Set<Long> fingerprints) {
    return fingerprints.stream()
        .map(byFingerprint::get)
        .filter(Objects::nonNull)
        .map(Revocation::encode)
        .toList();
  }

  /** A number for each statement. It covers the signature, so only the authority can foresee it. */
  public Set<Long> fingerprints() {
    return Collections.unmodifiableSet(byFingerprint.keySet());
  }

  /** The same at any two nodes that hold the same statements, and empty if there are none. */
  public byte[] digest() {
    if (digest == null) {
      ByteBuffer sorted = ByteBuffer.allocate(count() * Long.BYTES);
      fingerprints().forEach(sorted::putLong);
      digest = Arrays.copyOf(Hash.of("harrow revocations", sorted.array()), DIGEST_BYTES);
    }
    return digest.clone();
  }

  private static long fingerprintOf(byte[] statement) {
    return ByteBuffer.wrap(Hash.of("harrow revocation", statement)).getLong();
  }

  public int count() {
    return byFingerprint.size();
  }

  public List<String> names() {
    return List.copyOf(byName.keySet());
  }

  /** Every status shares it until it changes, since the list can be long. */
  public Map<String, Integer> generations() {
    if (generations == null) {
      generations = generationsOf(byName);
    }
    return generations;
  }

  /** The last generation of each name that was revoked as lost. */
  public Map<String, Integer> losses() {
    return generationsOf(losses);
  }

  /** The ends of deputies that spare a name's keys, unless the name has been revoked since. */
  public Map<String, Revocation> sparing() {
    Map<String, Revocation> sparing = new TreeMap<>(byName);
    sparing.values().removeIf(each -> !each.sparesKeys());
    return sparing;
  }

  private static Map<String, Integer> generationsOf(Map<String, Revocation> revocations) {
    Map<String, Integer> last = new LinkedHashMap<>();
    revocations.forEach((name, revocation) -> last.put(name, revocation.generation()));
    return Collections.unmodifiableMap(last);
  }

  /** Whether nothing has been learned since {@link #saved}. */
  public boolean isSaved() {
    return saved;
  }

  public void saved() {
    saved = true;
  }

  public boolean isEmpty() {
    return byName.isEmpty();
  }
}
