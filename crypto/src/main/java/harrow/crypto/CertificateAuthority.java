package harrow.crypto;

import static harrow.crypto.Credential.BLOCK;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The offline authority, or its deputy. It vouches for names and grants, and never sees a group
 * key.
 */
public final class CertificateAuthority {
  /**
   * Where a name stands.
   *
   * @param generation the last that was issued to it, or voided
   * @param revoked whether that generation has been revoked since
   */
  public record Entry(int generation, boolean revoked) {}

  /** A deputy can revoke and issue each of its names so many times over. */
  static final int DEPUTY_BLOCKS = 10;

  /** Ending a deputy takes a revocation for each, which every node then keeps. */
  private static final int MAX_DEPUTY_NAMES = 256;

  private final Secret seed;
  private final SigningKey key;
  private final Authority authority;
  private final SortedMap<String, Entry> ledger;
  private final List<Credential> issued = new ArrayList<>();
  private final List<Warrant> appointed = new ArrayList<>();
  private final Map<String, Entry> losses = new TreeMap<>();

  /** Empty unless this is a deputy. */
  private final Map<String, Warrant> warrants = new TreeMap<>();

  /** The same without grants, for what a relay is shown: passes and revocations. */
  private final Map<String, Warrant> bareWarrants = new TreeMap<>();

  /** A deputy that was appointed before there were passes has neither this nor bare warrants. */
  private final Optional<FleetKey> fleetKey;

  private LedgerOrigin origin = LedgerOrigin.UNSAVED;

  CertificateAuthority(Secret seed, Map<String, Entry> ledger) {
    this.seed = seed;
    this.key = new SigningKey(seed);
    this.authority = new Authority(key.publicKey());
    this.fleetKey = Optional.of(FleetKey.of(key));
    this.ledger = new TreeMap<>(ledger);
  }

  CertificateAuthority(
      Secret seed,
      Map<String, Entry> ledger,
      Authority authority,
      List<Warrant> warrants,
      List<Warrant> bareWarrants,
      Optional<FleetKey> fleetKey) {
    this.fleetKey = fleetKey;
    this.seed = seed;
    this.key = new SigningKey(seed);
    this.authority = authority;
    this.ledger = new TreeMap<>(ledger);
    warrants.forEach(warrant -> this.warrants.put(warrant.name(), warrant));
    bareWarrants.forEach(warrant -> this.bareWarrants.put(warrant.name(), warrant));
  }

  public static CertificateAuthority create(Entropy entropy) {
    return new CertificateAuthority(Secret.random(entropy), Map.of());
  }

  public Authority authority() {
    return authority;
  }

  /** Makes a device's key here and enrols it. */
  public Identity issue(String name, List<String> grants, Entropy entropy) {
    return enrol(name, grants, DeviceKey.create(entropy));
  }

  /**
   * The same, with a key that opens the stores of the name's earlier ones since its last
   * revocation.
   */
  public Identity issueInLine(String name, List<String> grants, Entropy entropy) {
    // A revocation or a deputy leaves the ledger at the end of a block.
    int generation =
        ledger.get(name) instanceof Entry last
                && !last.revoked()
                && last.generation() < endOfBlock(last.generation())
            ? last.generation()
            : nextGeneration(name);
    Secret line = lineOf(name, generation / BLOCK);
    DeviceKey device = DeviceKey.ofLine(line, entropy);
    line.erase();
    return enrol(name, grants, device.with(inheritanceOf(name)));
  }

  private Secret lineOf(String name, int block) {
    return warrants.get(name) instanceof Warrant own
        ? Lines.ofDeputy(key, authority.encode(), own, block)
        : Lines.of(seed, name, block);
  }

  /**
   * What opens the stores of that name's keys since its last revocation, as far as it knows them.
   */
  public Inheritance inheritanceOf(String name) {
    if (!(ledger.get(name) instanceof Entry last) || last.revoked()) {
      return Inheritance.NONE;
    }
    int block = last.generation() / BLOCK;
    NavigableMap<Integer, List<Secret>> byGeneration = new TreeMap<>();
    Set<ByteBuffer> holders = new HashSet<>();
    for (Credential each : isDeputy() ? List.<Credential>of() : issued.reversed()) {
      if (each.name().equals(name) && holders.add(ByteBuffer.wrap(each.holder()))) {
        byGeneration.put(
            each.generation(),
            key.agree(each.dhKey()).map(it -> StoreKey.bequest(it, each)).stream().toList());
      }
    }
    for (Warrant each : appointed) {
      if (each.name().equals(name)) {
        byGeneration.put(
            each.lastGeneration(),
            Lines.allOfDeputy(key, each).map(DeviceKey::sharedHalfOf).toList());
      }
    }
    // An earlier version's node leaves no bequest, and its deputy made lines as an authority does.
    Stream<Secret> ownLines =
        Stream.of(lineOf(name, block), Lines.of(seed, name, block)).map(DeviceKey::sharedHalfOf);
    Stream<Secret> latestFirst =
        byGeneration.tailMap(lastPerhapsLost(name), false).reversed().values().stream()
            .flatMap(List::stream);
    return new Inheritance(
        Stream.concat(latestFirst, ownLines).limit(Inheritance.MAX_SECRETS).toList());
  }

  private int lastLost(String name) {
    return losses.get(name) instanceof Entry loss ? loss.generation() : -1;
  }

  /**
   * An earlier version kept no record of a revocation once the name had moved on. So one may have
   * come just before any of its appointments, or between that and its next issue.
   */
  private int lastPerhapsLost(String name) {
    int last = lastLost(name);
    for (Warrant each : appointed) {
      int end = each.lastGeneration();
      // Only that version's warrants reach the end of a block.
      if (each.name().equals(name) && end == endOfBlock(end)) {
        last = Math.max(last, hasUsedBlockAfter(each) ? end : end - DEPUTY_BLOCKS * BLOCK);
      }
    }
    return last;
  }

  /** This version would have gone on by its clock. */
  private boolean hasUsedBlockAfter(Warrant earlierVersions) {
    String name = earlierVersions.name();
    int next = earlierVersions.lastGeneration() / BLOCK + 1;
    return (ledger.get(name) instanceof Entry last && last.generation() / BLOCK == next)
        || issued.stream().anyMatch(each -> each.name().equals(name) && each.block() == next);
  }

  /** Whether it has the credential of some key whose store a new key of that name may open. */
  public boolean knowsKeyOf(String name) {
    int lost = lastPerhapsLost(name);
    return issued.stream().anyMatch(each -> each.name().equals(name) && each.generation() > lost);
  }

  /** The last revocations of the names whose entries have since moved on. */
  SortedMap<String, Entry> earlierLosses() {
    SortedMap<String, Entry> earlier = new TreeMap<>(losses);
    earlier.entrySet().removeIf(each -> each.getValue().equals(ledger.get(each.getKey())));
    return earlier;
  }

  /** Takes back {@link #earlierLosses}, and adds those that the ledger still shows. */
  void recallLosses(Map<String, Entry> earlier) {
    losses.putAll(earlier);
    ledger.forEach((name, entry) -> {
      if (entry.revoked()) {
        losses.put(name, entry);
      }
    });
  }

  /** In place of {@link #earlierLosses}: all before each name's last issue or appointment. */
  Map<String, Entry> possibleLosses() {
    Map<String, Entry> possible = new TreeMap<>();
    ledger.forEach((name, last) -> {
      int end = endOfBlock(last.generation());
      int before = end - (last.generation() == end ? DEPUTY_BLOCKS : 1) * BLOCK;
      if (before >= 0) {
        possible.put(name, new Entry(before, true));
      }
    });
    return possible;
  }

  private Identity enrol(String name, List<String> grants, DeviceKey device) {
    KeyRequest request = device.request(name);
    Credential credential = sign(request, grants);
    return new Identity(device, credential, authority, passFor(request, credential));
  }

  /** The pass that goes with the credential that this request was given, unless it needs none. */
  public Optional<Pass> passFor(KeyRequest request, Credential credential) {
    int generation = credential.generation();
    Optional<Warrant> warrant = warrantFor(request.name(), generation, List.of());
    return fleetKey
        .filter(_ -> !credential.grants().isEmpty())
        .map(it -> new Pass(Credential.sign(key, warrant, request, generation, List.of()), it));
  }

  /** Enrols a key that was made on its device. */
  public Credential sign(KeyRequest request, List<String> grants) {
    int generation = nextGeneration(request.name());
    return note(
        Credential.sign(
            key, warrantFor(request.name(), generation, grants), request, generation, grants));
  }

  /** A view lists a name and a generation, so no two credentials may share both (R3). */
  private int nextGeneration(String name) {
    Entry last = ledger.getOrDefault(name, new Entry(-1, false));
    // A replacement must also outlast what other copies have revoked.
    int least = last.revoked() ? origin.present() : origin.floor();
    return Math.max(least, last.generation() + 1);
  }

  /** Adds grants to a credential of this authority. Returns the same one if it has them all. */
  public Credential widen(Credential held, List<String> more) {
    more.forEach(Names::checkGlob);
    String name = held.name();
    // Signing a revoked key again would let a stolen device back in.
    Entry last = ledger.getOrDefault(name, new Entry(held.generation(), false));
    if (last.generation() / BLOCK > held.generation() / BLOCK
        || (last.revoked() && last.generation() >= held.generation())) {
      throw new IllegalArgumentException(
          "'%s' has been revoked or given to a deputy: %s"
              .formatted(name, "ask the deputy, if it has one, or issue the name anew"));
    }
    if (Names.coverAll(held.grants(), more)) {
      return held;
    }
    int generation = Math.max(last.generation(), held.generation()) + 1;
    if (generation % BLOCK == 0) {
      throw new IllegalArgumentException("'" + name + "' cannot be widened again: issue it anew");
    }
    List<String> grants = Stream.concat(held.grants().stream(), more.stream()).distinct().toList();
    return note(held.signAgain(key, warrantFor(name, generation, grants), generation, grants));
  }

  private Credential note(Credential credential) {
    // The entry that shows it is about to be replaced.
    int lost = lastPerhapsLost(credential.name());
    if (lost >= 0) {
      losses.put(credential.name(), new Entry(lost, true));
    }
    ledger.put(credential.name(), new Entry(credential.generation(), false));
    issued.add(credential);
    return credential;
  }

  /** Takes back what {@link #issued} returned in an earlier run, before anything is signed. */
  public void recall(Bundle earlier) {
    issued.addAll(0, earlier.credentials());
  }

  /** Takes back the warrants of a deputy that it has appointed in an earlier run. */
  public void recall(List<Warrant> given) {
    appointed.addAll(given);
  }

  /** Every credential that it remembers and has not revoked. */
  public Bundle issued() {
    return Bundle.sign(
        key, issued.stream().filter(each -> each.generation() > lastLost(each.name())).toList());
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

  /** Voids every credential issued to the name so far, by any copy, and none issued later. */
  public Revocation revoke(String name) {
    Entry last = ledger.get(Names.checkNode(name));
    if (last == null) {
      // A mistyped name would otherwise look like success, and leave the stolen device in.
      throw new IllegalArgumentException("this authority has issued nothing to '" + name + "'");
    }
    int generation = endOfBlock(Math.max(origin.present(), last.generation()));
    Optional<Warrant> warrant = warrantFor(name, generation, List.of());
    noteRevoked(name, generation);
    return Revocation.sign(key, warrant, name, generation);
  }

  /** Like {@link #revoke(String)}, but works even if the ledger has lost the credential. */
  public Revocation revoke(Credential credential) {
    return revoke(credential.name(), credential.generation());
  }

  /**
   * Voids at least the generations up to this one, which an old copy of the ledger may not know.
   */
  public Revocation revoke(String name, int generation) {
    noteRevoked(Names.checkNode(name), generation);
    return revoke(name);
  }

  /**
   * Makes a deputy for these names. The generations that it may use count as issued here, so that
   * whatever this authority later says of a name outranks all that the deputy can.
   */
  public CertificateAuthority appoint(List<String> names, List<String> grants, Entropy entropy) {
    requireNoDeputy();
    if (names.isEmpty() || names.size() > MAX_DEPUTY_NAMES) {
      throw new IllegalArgumentException("a deputy has 1 to " + MAX_DEPUTY_NAMES + " names");
    }
    Secret deputySeed = Secret.random(entropy);
    byte[] deputyKey = new SigningKey(deputySeed).publicKey();
    Map<String, Entry> sofar = new TreeMap<>(ledger);
    sofar.keySet().retainAll(names);
    List<Warrant> given = new ArrayList<>();
    List<Warrant> bare = new ArrayList<>();
    for (String name : names) {
      int used = sofar.get(name) instanceof Entry last ? last.generation() : 0;
      // It stops short of the end of a block, so that voiding it says nothing of a loss.
      int lastGeneration = endOfBlock(Math.max(origin.present(), used)) + DEPUTY_BLOCKS * BLOCK - 1;
      given.add(Warrant.sign(key, name, lastGeneration, deputyKey, grants));
      bare.add(Warrant.sign(key, name, lastGeneration, deputyKey, List.of()));
    }
    noteAppointed(given);
    return new CertificateAuthority(deputySeed, sofar, authority, given, bare, fleetKey)
        .from(origin);
  }

  /** Enters a deputy's generations in the ledger, unless that has them already. */
  public void noteAppointed(List<Warrant> given) {
    recall(given);
    for (Warrant each : given) {
      ledger.merge(
          each.name(),
          new Entry(endOfBlock(each.lastGeneration()), false),
          (known, shown) -> known.generation() >= shown.generation() ? known : shown);
    }
  }

  CertificateAuthority from(LedgerOrigin noted) {
    origin = noted;
    return this;
  }

  LedgerOrigin origin() {
    return origin;
  }

  /** Voids all that a deputy has signed or can sign for a name, and nothing issued here since. */
  public Revocation revoke(Warrant warrant) {
    requireNoDeputy();
    noteRevoked(warrant.name(), endOfBlock(warrant.lastGeneration()));
    // If what was issued since has been revoked too, this must not say less.
    int generation =
        ledger.get(warrant.name()) instanceof Entry last && last.revoked()
            ? last.generation()
            : hasIssuedSince(warrant)
                ? warrant.lastGeneration()
                : endOfBlock(warrant.lastGeneration());
    return Revocation.sign(key, Optional.empty(), warrant.name(), generation);
  }

  /** A later appointment leaves the ledger at the end of a block, and vouches for no device. */
  private boolean hasIssuedSince(Warrant warrant) {
    return (ledger.get(warrant.name()) instanceof Entry last
            && last.generation() < endOfBlock(last.generation()))
        || issued.stream()
            .anyMatch(each ->
                each.name().equals(warrant.name()) && each.generation() > warrant.lastGeneration());
  }

  public boolean isDeputy() {
    return !warrants.isEmpty();
  }

  public List<Warrant> warrants() {
    return List.copyOf(warrants.values());
  }

  List<Warrant> bareWarrants() {
    return List.copyOf(bareWarrants.values());
  }

  Optional<FleetKey> fleetKey() {
    return fleetKey;
  }

  boolean ownsItsWarrants() {
    return warrants.values().stream().allMatch(it -> Arrays.equals(it.deputyKey, key.publicKey()));
  }

  private Optional<Warrant> warrantFor(String name, int generation, List<String> grants) {
    if (!isDeputy()) {
      return Optional.empty();
    }
    Warrant warrant = warrants.get(name);
    if (warrant == null) {
      throw new IllegalArgumentException("this deputy was not appointed for '" + name + "'");
    } else if (endOfBlock(generation) > warrant.lastGeneration()) {
      throw new IllegalArgumentException(
          "only the authority can sign generation " + generation + " of '" + name + "'");
    } else if (!warrant.allows(name, generation, grants)) {
      throw new IllegalArgumentException(
          "this deputy may grant only " + String.join(", ", warrant.grants()));
    }
    return Optional.of(grants.isEmpty() ? bareWarrants.getOrDefault(name, warrant) : warrant);
  }

  private void requireNoDeputy() {
    if (isDeputy()) {
      throw new IllegalArgumentException("only the authority can appoint or revoke a deputy");
    }
  }

  private void noteRevoked(String name, int generation) {
    Entry entry =
        ledger.merge(
            name,
            new Entry(generation, true),
            (known, shown) -> known.generation() > shown.generation() ? known : shown);
    if (entry.revoked()) {
      losses.put(name, entry);
    }
  }

  static int endOfBlock(int generation) {
    return (generation / BLOCK + 1) * BLOCK - 1;
  }

  /** Every name that has been issued, or given to a deputy. */
  public SortedMap<String, Entry> ledger() {
    return Collections.unmodifiableSortedMap(ledger);
  }

  Secret seed() {
    return seed;
  }
}
