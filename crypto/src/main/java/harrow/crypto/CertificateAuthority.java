package harrow.crypto;

import static harrow.crypto.Credential.BLOCK;
import static harrow.crypto.Credential.endOfBlock;
import static harrow.crypto.LedgerEntry.NONE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The offline authority, or its deputy. It vouches for names and grants, and never sees a group
 * key. It signs one key for a name, and no name or key that its {@link Ledger} shows revoked. See
 * journal/one-key-for-a-name.md.
 */
public final class CertificateAuthority {
  /** Room for a deputy to issue or widen each of its names hundreds of times. */
  private static final int DEPUTY_BLOCKS = 10;

  /** Ending a deputy takes a revocation for each, which every node then keeps. */
  private static final int MAX_DEPUTY_NAMES = 256;

  private final Secret seed;
  private final SigningKey key;
  private final Authority authority;
  private final Ledger ledger;

  /** Empty unless this is a deputy. */
  private final Map<String, Warrant> warrants = new TreeMap<>();

  /** The same without grants, for what a relay is shown: passes and revocations. */
  private final Map<String, Warrant> bareWarrants = new TreeMap<>();

  /** A deputy that was appointed before there were passes has neither this nor bare warrants. */
  private final Optional<FleetKey> fleetKey;

  CertificateAuthority(Secret seed, Map<String, LedgerEntry> ledger) {
    this.seed = seed;
    this.key = new SigningKey(seed);
    this.authority = new Authority(key.publicKey());
    this.fleetKey = Optional.of(FleetKey.of(key));
    this.ledger = new Ledger(ledger);
  }

  CertificateAuthority(
      Secret seed,
      Map<String, LedgerEntry> ledger,
      Authority authority,
      List<Warrant> warrants,
      List<Warrant> bareWarrants,
      Optional<FleetKey> fleetKey) {
    this.fleetKey = fleetKey;
    this.seed = seed;
    this.key = new SigningKey(seed);
    this.authority = authority;
    this.ledger = new Ledger(ledger);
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
    DeviceKey device = DeviceKey.create(entropy);
    Credential credential = sign(device.request(name), grants);
    return new Identity(device, credential, authority, passFor(credential));
  }

  /** Enrols a new key under a name that is free, or a key under the name that has it already. */
  public Credential sign(KeyRequest request, List<String> grants) {
    String name = request.name();
    ledger.requireUnrevoked(name, request.keys());
    if (isFree(name) && request.isOfUsedKey()) {
      // Another signer may have revoked it, under the name that it had.
      throw Refusals.usedKey(name);
    } else if (!isFree(name) && !keysOf(name).equals(request.keys())) {
      throw Refusals.anotherKey(name);
    } else if (Ledger.isUnproved(entryOf(name))) {
      // A request comes from the device itself.
      ledger.put(name, entryOf(name).withUnsure(false));
    }
    return signNext(name, request.keys(), grants);
  }

  /** Gives the key that a name has a new credential, with just these grants. */
  public Credential signAgain(String name, List<String> grants) {
    return signNext(name, keysOf(name), grants);
  }

  /** Whether no device can have that name, as far as this ledger knows. */
  public boolean isFree(String name) {
    LedgerEntry entry = entryOf(name);
    // A deputy's own ledger shows the generations of the deputies before it as reserved.
    return !entry.revoked().coversAll()
        && entry.generation() == NONE
        && (isDeputy() || entry.reserved() == NONE);
  }

  private PublicKeys keysOf(String name) {
    LedgerEntry entry = ledger.unrevoked(name);
    return entry.keys().orElseThrow(() -> Refusals.unknownKey(name, entry.generation() == NONE));
  }

  /**
   * Enters a device's credential that the ledger may lack, since a deputy, another copy or an
   * earlier version issued it. It must have been checked against the authority.
   */
  public void acknowledge(Credential held) {
    ledger.acknowledge(held);
  }

  /**
   * A view lists a name and a generation, so each credential gets a new one (R3). It lies beyond
   * the warrants that the signer knows others to have, and so outlasts their ends. But a key that
   * may have been revoked stays in its block, where that revocation voids it.
   */
  private Credential signNext(String name, PublicKeys keys, List<String> grants) {
    LedgerEntry entry = entryOf(name);
    if (entry.unsure() && entry.generation() == endOfBlock(entry.generation())) {
      throw Refusals.replaced(name);
    }
    int last = entry.unsure() ? entry.generation() : Math.max(entry.generation(), entry.reserved());
    return signAt(Math.max(last, entry.revoked().upTo()) + 1, name, keys, grants);
  }

  private Credential signAt(int generation, String name, PublicKeys keys, List<String> grants) {
    var _ = ledger.unrevoked(name);
    ledger.requireUnrevoked(name, keys);
    return signUnchecked(generation, name, keys, grants);
  }

  /** Tests sign by this what earlier versions did: a revoked name is then in use again. */
  Credential signUnchecked(int generation, String name, PublicKeys keys, List<String> grants) {
    Credential credential =
        Credential.sign(key, warrantFor(name, generation, grants), name, keys, generation, grants);
    ledger.noteSigned(credential);
    return credential;
  }

  /** The pass that goes with a credential that has just been signed, unless it needs none. */
  public Optional<Pass> passFor(Credential credential) {
    int generation = credential.generation();
    String name = credential.name();
    Optional<Warrant> warrant = warrantFor(name, generation, List.of());
    return fleetKey
        .filter(_ -> !credential.grants().isEmpty())
        .map(it ->
            new Pass(
                Credential.sign(key, warrant, name, credential.keys(), generation, List.of()), it));
  }

  /** Adds grants to a credential of this authority. Returns the same one if it has them all. */
  public Credential widen(Credential held, List<String> more) {
    more.forEach(Names::checkGlob);
    String name = held.name();
    acknowledge(held);
    if (Names.coverAll(held.grants(), more)) {
      return held;
    }
    int generation = entryOf(name).generation() + 1;
    if (generation / BLOCK != held.block()) {
      throw new IllegalArgumentException(
          "that credential of '%s' is too old to be widened: bring the latest, or use `harrow ca issue`"
              .formatted(name));
    }
    List<String> grants = Stream.concat(held.grants().stream(), more.stream()).distinct().toList();
    return signAt(generation, name, held.keys(), grants);
  }

  /** Takes back what {@link #issued} returned in an earlier run, before anything is signed. */
  public void recall(Bundle earlier) {
    ledger.recall(earlier);
  }

  /** Every credential that it remembers, of the names that it has not revoked for ever. */
  public Bundle issued() {
    return Bundle.sign(
        key,
        ledger.issued().stream()
            .filter(each -> !entryOf(each.name()).revoked().coversAll())
            .toList());
  }

  /** See {@link Ledger#breaches}. */
  public List<String> breaches() {
    return ledger.breaches();
  }

  /** The last credential that it remembers signing for the key that a name has. */
  public Optional<Credential> latestOf(String name) {
    return ledger.issued().reversed().stream()
        .filter(each -> each.name().equals(name) && ledger.isCurrent(each))
        .findFirst();
  }

  /** All that it remembers signing for the key that each name has, the latest last. */
  public Map<String, List<Credential>> currentByName() {
    return ledger.issued().stream()
        .filter(ledger::isCurrent)
        .collect(Collectors.groupingBy(Credential::name));
  }

  /** Whether the ledger knows of no later credential of that name. */
  public boolean isLatest(Credential credential) {
    return ledger.isCurrent(credential)
        && entryOf(credential.name()).generation() == credential.generation();
  }

  /** The latest of those that could share a group with a device that has these grants. */
  public Bundle peersFor(List<String> grants) {
    Preloads preloads = preloads();
    return preloads.sign(preloads.chosenFor(grants));
  }

  /** The same for many devices at once, among the credentials that it has signed so far. */
  public Preloads preloads() {
    return new Preloads(key, ledger.issued().stream().filter(ledger::isCurrent).toList());
  }

  /** Voids a name that the ledger has, as {@link #revokeUnchecked} does. */
  public Revocation revoke(String name) {
    if (!ledger().containsKey(Names.checkNode(name)) && !warrants.containsKey(name)) {
      // A mistyped name would otherwise look like success, and leave the stolen device in.
      throw Refusals.unknownName(name);
    }
    return revokeUnchecked(name);
  }

  /** The same for that credential's name. Its key is noted, unless the name has one already. */
  public Revocation revoke(Credential held) {
    if (entryOf(held.name()).keys().isEmpty()) {
      ledger.put(held.name(), entryOf(held.name()).withIssued(held));
    }
    return revokeUnchecked(held.name());
  }

  /**
   * Voids every generation of a name. The statement does not depend on the ledger, so every copy
   * signs the same.
   */
  public Revocation revokeUnchecked(String name) {
    Revocation revocation = signRevocation(name, Revocation.FOR_EVER, List.of());
    ledger.put(name, entryOf(name).withRevoked(Revoked.FOR_EVER));
    return revocation;
  }

  Revocation signRevocation(String name, int generation, List<PublicKeys> spared) {
    Optional<Warrant> warrant = warrantFor(name, 0, List.of());
    return Revocation.sign(key, warrant, name, generation, spared, Revocation.NO_DEPUTY);
  }

  private Revocation signEnd(Warrant ended, List<PublicKeys> spared, int leavesUpTo) {
    return Revocation.sign(
        key, Optional.empty(), ended.name(), ended.lastGeneration(), spared, leavesUpTo);
  }

  /** Makes a deputy for these names. It is told their keys, and those that are revoked. */
  public CertificateAuthority appoint(List<String> names, List<String> grants, Entropy entropy) {
    requireNoDeputy();
    if (names.isEmpty() || names.size() > MAX_DEPUTY_NAMES) {
      throw new IllegalArgumentException("a deputy has 1 to " + MAX_DEPUTY_NAMES + " names");
    }
    Secret deputySeed = Secret.random(entropy);
    byte[] deputyKey = new SigningKey(deputySeed).publicKey();
    Map<String, LedgerEntry> sofar = ledger.withRevokedKeys();
    List<Warrant> given = new ArrayList<>();
    List<Warrant> bare = new ArrayList<>();
    for (String name : names) {
      LedgerEntry entry = ledger.unrevoked(name);
      if (ledger.isLetIn(entry)) {
        throw new IllegalArgumentException(Refusals.letIn(name));
      } else if (ledger().containsKey(name)) {
        sofar.put(name, entry);
      }
      int used = Math.max(0, Math.max(entry.generation(), entry.reserved()));
      // It stops short of the end of a block, so that voiding it says nothing of a loss.
      int lastGeneration = endOfBlock(used) + DEPUTY_BLOCKS * BLOCK - 1;
      given.add(Warrant.sign(key, name, lastGeneration, deputyKey, grants));
      bare.add(Warrant.sign(key, name, lastGeneration, deputyKey, List.of()));
    }
    noteAppointed(given);
    return new CertificateAuthority(deputySeed, sofar, authority, given, bare, fleetKey);
  }

  /** Enters a deputy's generations in the ledger, unless that has them already. */
  public void noteAppointed(List<Warrant> given) {
    for (Warrant each : given) {
      ledger.put(each.name(), entryOf(each.name()).withReserved(endOfBlock(each.lastGeneration())));
    }
  }

  /**
   * A deputy's end for a name whose device is kept.
   *
   * @param credential what the device runs with from now on
   */
  public record Kept(Revocation end, Credential credential) {}

  /**
   * Voids all that a deputy has signed or can sign for a name, but spares what the name's device
   * has saved.
   *
   * @param held the device's credentials, checked against the authority. There are several only if
   *     an earlier version gave it a new key.
   */
  public Kept keep(Warrant warrant, List<Credential> held) {
    return keep(warrant, held, Revocation.NO_DEPUTY);
  }

  /** The same, but deputies whose warrants go no further than that generation can still revoke. */
  public Kept keep(Warrant warrant, List<Credential> held, int leavesUpTo) {
    requireNoDeputy();
    String name = warrant.name();
    Credential brought = Collections.max(held, Credential.BY_RANK);
    acknowledge(brought);
    // The device's file stays as it was when a coordinator carries a later one to it.
    Credential latest =
        latestOf(name).filter(it -> it.isLaterOfSameDevice(brought)).orElse(brought);
    held.forEach(ledger::requireUnrevoked);
    List<PublicKeys> spared = held.stream().map(Credential::keys).distinct().sorted().toList();
    Revocation end = signEnd(warrant, spared, leavesUpTo);
    if (!end.covers(latest)) {
      return new Kept(end, latest);
    }
    // The operator has vouched for this very credential.
    ledger.put(name, entryOf(name).withUnsure(false));
    int last = Math.max(entryOf(name).generation(), endOfBlock(warrant.lastGeneration()));
    return new Kept(end, signAt(last + 1, name, latest.keys(), latest.grants()));
  }

  /**
   * A deputy's end for a name that has been issued again here since the appointment, and whose
   * device therefore goes on. Empty for any other name.
   */
  public Optional<Revocation> keepIfIssuedSince(Warrant warrant, int leavesUpTo) {
    requireNoDeputy();
    LedgerEntry entry = entryOf(warrant.name());
    if (!entry.isInUse()
        || entry.unsure()
        || ledger.isLetIn(entry)
        || entry.generation() <= warrant.lastGeneration()) {
      return Optional.empty();
    }
    List<PublicKeys> spared = entry.keys().stream().toList();
    return Optional.of(signEnd(warrant, spared, leavesUpTo));
  }

  /** Whether that name has since been given to another deputy, or kept at another's end. */
  public boolean mayGoOnWithout(Warrant warrant) {
    LedgerEntry entry = entryOf(warrant.name());
    int end = endOfBlock(warrant.lastGeneration());
    return entry.reserved() > end || entry.generation() > end - DEPUTY_BLOCKS * BLOCK;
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
    Warrant warrant = warrantOf(name);
    if (generation > warrant.lastUsable()) {
      throw new IllegalArgumentException("only the authority can sign for '" + name + "' now");
    } else if (!warrant.allows(name, generation, grants)) {
      throw Refusals.beyond(warrant, grants);
    }
    return Optional.of(grants.isEmpty() ? bareWarrants.getOrDefault(name, warrant) : warrant);
  }

  private Warrant warrantOf(String name) {
    if (warrants.get(name) instanceof Warrant warrant) {
      return warrant;
    }
    throw new IllegalArgumentException("this deputy was not appointed for '" + name + "'");
  }

  private void requireNoDeputy() {
    if (isDeputy()) {
      throw new IllegalArgumentException("only the authority can appoint or revoke a deputy");
    }
  }

  private LedgerEntry entryOf(String name) {
    return ledger.entryOf(name);
  }

  /** Every name that has been issued, revoked, or given to a deputy. */
  public SortedMap<String, LedgerEntry> ledger() {
    return ledger.entries();
  }

  Secret seed() {
    return seed;
  }
}
