package harrow.crypto;

import static harrow.crypto.TextFiles.PUBLIC;

import harrow.crypto.CertificateAuthority.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Enrolment on disk. A device's directory holds {@code device.key}, {@code credential}, {@code
 * authority} and its {@link Pass}; an authority's holds {@code authority.key}, {@code authority}
 * and {@code ledger}. Only the {@code .key} files are secret, and they are written for their owner
 * alone.
 */
public final class CredentialFiles {
  public static final String DEVICE_KEY = "device.key";
  public static final String CREDENTIAL = "credential";
  public static final String REQUEST = "request";
  public static final String REVOCATION = "revocation";
  public static final String AUTHORITY = "authority";
  public static final String AUTHORITY_KEY = "authority.key";

  private static final String OPEN_KEY = "authority-key";
  private static final String LOCKED_KEY = "locked-authority-key";
  public static final String LEDGER = "ledger";
  private static final String LOSSES = "losses";
  private static final String REISSUE = "reissue";
  private static final int MAX_LEDGER_BYTES = 64 << 20;

  private CredentialFiles() {}

  public static Identity loadIdentity(Path directory) throws CredentialException {
    Authority authority = loadAuthority(directory);
    Credential credential = loadCredential(directory.resolve(CREDENTIAL), authority);
    Path keyFile = directory.resolve(DEVICE_KEY);
    DeviceKey key = loadDeviceKey(keyFile);
    if (!key.owns(credential)) {
      throw new CredentialException(
          keyFile + " is not the key that the credential beside it names");
    }
    return new Identity(
        (wasRequestedIn(directory, key, credential.name()) ? key.asRequested() : key)
            .with(Inheritance.load(directory, key)),
        credential,
        authority,
        Pass.load(directory, key, credential, authority));
  }

  /** Only its request shows that an earlier version made a key on its device. */
  private static boolean wasRequestedIn(Path directory, DeviceKey key, String name) {
    byte[] request = key.request(name).encode();
    Path file = directory.resolve(REQUEST);
    return requestIn(file).map(it -> Arrays.equals(it, request)).orElse(Files.exists(file))
        && requestIn(directory.resolve(REISSUE)).filter(it -> Arrays.equals(it, request)).isEmpty();
  }

  private static Optional<byte[]> requestIn(Path file) {
    try {
      return Optional.of(loadRequest(file).encode());
    } catch (CredentialException absentOrDamaged) {
      return Optional.empty();
    }
  }

  /** Comes before a key in use makes a request, which must not change who can open its store. */
  public static void noteReissue(Path directory, DeviceKey key, String name)
      throws CredentialException {
    if (!key.wasMadeOnDevice() && !wasRequestedIn(directory, key, name)) {
      saveRequest(directory.resolve(REISSUE), key.request(name));
    }
  }

  public static void saveIdentity(Path directory, Identity identity) throws CredentialException {
    saveKeyOf(directory, identity);
    try {
      savePublicFiles(directory, identity);
    } catch (CredentialException e) {
      // Nothing has used the key, and it would stop the next try.
      var _ = directory.resolve(DEVICE_KEY).toFile().delete();
      throw e;
    }
  }

  public static void savePublicFiles(Path directory, Identity identity) throws CredentialException {
    saveCredential(directory, identity.credential(), identity.authority());
    identity.key().inheritance().save(directory, identity.credential());
    if (identity.pass().isPresent()) {
      identity.pass().get().save(directory);
    }
  }

  public static void saveKeyOf(Path directory, Identity identity) throws CredentialException {
    saveDeviceKey(directory, identity.key());
  }

  public static void saveDeviceKey(Path directory, DeviceKey key) throws CredentialException {
    TextFiles.createKey(directory.resolve(DEVICE_KEY), "device-key", key.seed().bytes());
  }

  public static void saveCredential(Path directory, Credential credential, Authority authority)
      throws CredentialException {
    replaceCredential(directory.resolve(CREDENTIAL), credential);
    saveAuthority(directory, authority);
  }

  public static void replaceCredential(Path file, Credential credential)
      throws CredentialException {
    TextFiles.writeLine(file, CREDENTIAL, credential.encode(), PUBLIC);
  }

  public static Credential loadCredential(Path file, Authority authority)
      throws CredentialException {
    return authority
        .check(TextFiles.readLine(file, CREDENTIAL))
        .orElseThrow(
            () -> new CredentialException(file + " is damaged, or from another authority"));
  }

  /** From a device's directory or the authority's own. */
  public static Authority loadAuthority(Path directory) throws CredentialException {
    return new Authority(readKey(directory.resolve(AUTHORITY), AUTHORITY));
  }

  /** Loads an authority or a deputy whose key has no passphrase. */
  public static CertificateAuthority loadCa(Path directory) throws CredentialException {
    return assemble(directory, readSeed(directory));
  }

  public static CertificateAuthority loadCa(Path directory, Passphrase.Source source)
      throws IOException {
    if (!isLocked(directory)) {
      return loadCa(directory);
    }
    Path file = directory.resolve(AUTHORITY_KEY);
    byte[] locked = TextFiles.readLine(file, LOCKED_KEY);
    if (!Passphrase.isWellFormed(locked)) {
      throw TextFiles.damaged(file);
    }
    return assemble(
        directory,
        source
            .ask()
            .unlock(locked)
            .orElseThrow(() ->
                new CredentialException("the passphrase is wrong, or " + file + " is damaged")));
  }

  public static boolean isLocked(Path directory) throws CredentialException {
    return kindOf(directory.resolve(AUTHORITY_KEY)).equals(LOCKED_KEY);
  }

  /** Replaces the key file of an authority that was loaded from there. */
  public static void relock(Path directory, CertificateAuthority ca, Optional<Passphrase> lock)
      throws CredentialException {
    Path file = directory.resolve(AUTHORITY_KEY);
    try {
      // Replacing a link would leave the key that it leads to as it was.
      file = file.toRealPath();
    } catch (IOException e) {
      throw new CredentialException("cannot find " + file + ": " + SavedText.reason(e));
    }
    TextFiles.writeLine(file, keyKind(lock), atRest(ca, lock), TextFiles.OWNER_ONLY);
  }

  private static String keyKind(Optional<Passphrase> lock) {
    return lock.isPresent() ? LOCKED_KEY : OPEN_KEY;
  }

  private static byte[] atRest(CertificateAuthority ca, Optional<Passphrase> lock) {
    return lock.isPresent() ? lock.get().lock(ca.seed()) : ca.seed().bytes();
  }

  public static Map<String, Entry> loadLedger(Path directory) throws CredentialException {
    return readLedger(directory.resolve(LEDGER));
  }

  private static CertificateAuthority assemble(Path directory, Secret seed)
      throws CredentialException {
    CertificateAuthority ca = assembleAsWritten(directory, seed);
    ca.recallLosses(loadLosses(directory.resolve(LOSSES), ca));
    Path ledger = directory.resolve(LEDGER);
    return ca.from(
        ca.isDeputy()
            ? LedgerOrigin.asNoted(ledger)
            : LedgerOrigin.load(ledger, GenerationClock.of(seed), Instant.now()));
  }

  /** No command may fail for want of it, least of all a revocation. */
  private static Map<String, Entry> loadLosses(Path file, CertificateAuthority ca) {
    try {
      Map<String, Entry> losses = readLedger(file);
      // It is never written empty.
      return losses.isEmpty() ? ca.possibleLosses() : losses;
    } catch (CredentialException absentOrDamaged) {
      return Files.notExists(file) ? Map.of() : ca.possibleLosses();
    }
  }

  private static CertificateAuthority assembleAsWritten(Path directory, Secret seed)
      throws CredentialException {
    if (WarrantFiles.isDeputys(directory)) {
      Authority authority = loadAuthority(directory);
      var deputy = WarrantFiles.loadDeputy(directory, seed, loadLedger(directory), authority);
      if (!deputy.ownsItsWarrants()) {
        throw TextFiles.damaged(directory.resolve(AUTHORITY_KEY));
      }
      return deputy;
    }
    CertificateAuthority ca = new CertificateAuthority(seed, loadLedger(directory));
    // The public half follows from the key, so a backup can do without it.
    if (Files.exists(directory.resolve(AUTHORITY))
        && !ca.authority().fingerprint().equals(loadAuthority(directory).fingerprint())) {
      throw TextFiles.damaged(directory.resolve(AUTHORITY_KEY));
    }
    return ca;
  }

  /** Saves a new authority, or the ledger of one that is there. Never replaces another's files. */
  public static void saveCa(Path directory, CertificateAuthority ca) throws CredentialException {
    if (Files.exists(directory.resolve(AUTHORITY_KEY))) {
      Authority there = new CertificateAuthority(readSeed(directory), Map.of()).authority();
      if (!there.fingerprint().equals(ca.authority().fingerprint())) {
        throw new CredentialException(directory + " already holds an authority");
      }
      saveLedger(directory, ca);
    } else {
      createCa(directory, ca, Optional.empty());
    }
  }

  /** One that is to be saved, and whose copies must therefore agree on its age. */
  public static CertificateAuthority newCa(Entropy entropy) {
    return new CertificateAuthority(GenerationClock.seedBornAt(Instant.now(), entropy), Map.of());
  }

  /** Saves a new authority or deputy. Never replaces another's files. */
  public static void createCa(Path directory, CertificateAuthority ca, Optional<Passphrase> lock)
      throws CredentialException {
    if (Files.exists(directory.resolve(AUTHORITY_KEY))) {
      throw new CredentialException(directory + " already holds an authority");
    } else if (isAuthoritys(directory)) {
      throw keyIsAway(directory);
    }
    // The key goes first, since only one of two commands can make it.
    Path keyFile = directory.resolve(AUTHORITY_KEY);
    TextFiles.createKey(keyFile, keyKind(lock), atRest(ca, lock));
    try {
      saveAuthority(directory, ca.authority());
      if (ca.isDeputy()) {
        WarrantFiles.saveDeputy(directory, ca);
      }
      saveLedger(directory, ca);
    } catch (CredentialException e) {
      // Nothing has been signed with it, and it would stop the next try.
      var _ = keyFile.toFile().delete();
      throw e;
    }
  }

  private static Secret readSeed(Path directory) throws CredentialException {
    return new Secret(readKey(directory.resolve(AUTHORITY_KEY), OPEN_KEY));
  }

  /** For an authority that was loaded from there. */
  public static void saveLedger(Path directory, CertificateAuthority ca)
      throws CredentialException {
    if (!ca.isDeputy() && !ca.earlierLosses().isEmpty()) {
      writeLedger(directory.resolve(LOSSES), ca.earlierLosses());
    }
    writeLedger(directory.resolve(LEDGER), ca.ledger());
    if (ca.isDeputy() || !ca.origin().isGuess()) {
      ca.origin().save(directory.resolve(LEDGER));
    }
  }

  /** Whether the directory is an authority's, even if its key is kept elsewhere. */
  public static boolean isAuthoritys(Path directory) {
    return Files.exists(directory.resolve(AUTHORITY_KEY))
        || Files.exists(directory.resolve(LEDGER));
  }

  public static CredentialException keyIsAway(Path directory) {
    return new CredentialException(
        directory
            + " holds an authority's ledger, but not its key: put "
            + AUTHORITY_KEY
            + " back");
  }

  public static KeyRequest loadRequest(Path file) throws CredentialException {
    return KeyRequest.check(TextFiles.readLine(file, REQUEST))
        .orElseThrow(() -> TextFiles.damaged(file));
  }

  public static void saveRequest(Path file, KeyRequest request) throws CredentialException {
    TextFiles.writeLine(file, REQUEST, request.encode(), PUBLIC);
  }

  /** The statement's bytes, unchecked: that is for the node that is handed them. */
  public static byte[] loadRevocation(Path file) throws CredentialException {
    return TextFiles.readLine(file, REVOCATION);
  }

  public static void saveRevocation(Path file, Revocation revocation) throws CredentialException {
    TextFiles.writeLine(file, REVOCATION, revocation.encode(), PUBLIC);
  }

  /**
   * Whether the file holds that authority's revocation of the same name, and of more generations.
   */
  public static boolean holdsWider(Path file, Revocation revocation, Authority authority) {
    try {
      return authority
          .checkRevocation(loadRevocation(file))
          .filter(there -> there.name().equals(revocation.name()) && there.supersedes(revocation))
          .isPresent();
    } catch (CredentialException absentOrDamaged) {
      return false;
    }
  }

  /** What a one-line file says that it is, such as {@link #CREDENTIAL}; empty for a stranger. */
  public static String kindOf(Path file) throws CredentialException {
    return TextFiles.kindOf(file);
  }

  /**
   * Whether the directory is an authority's, or holds a device's key that did not make the request.
   */
  public static boolean holdsAnotherKey(Path directory, KeyRequest request)
      throws CredentialException {
    Path keyFile = directory.resolve(DEVICE_KEY);
    return isAuthoritys(directory)
        || (Files.exists(keyFile)
            && !Arrays.equals(
                loadDeviceKey(keyFile).request(request.name()).encode(), request.encode()));
  }

  public static DeviceKey loadDeviceKey(Path file) throws CredentialException {
    return new DeviceKey(new Secret(readKey(file, "device-key")));
  }

  private static void saveAuthority(Path directory, Authority authority)
      throws CredentialException {
    TextFiles.writeLine(directory.resolve(AUTHORITY), AUTHORITY, authority.encode(), PUBLIC);
  }

  private static byte[] readKey(Path file, String kind) throws CredentialException {
    byte[] key = TextFiles.readLine(file, kind);
    if (key.length != Suite.KEY_BYTES) {
      throw TextFiles.damaged(file);
    }
    return key;
  }

  private static void writeLedger(Path file, Map<String, Entry> entries)
      throws CredentialException {
    StringBuilder text = new StringBuilder();
    entries.forEach((name, entry) ->
        text.append(
            name + " " + entry.generation() + (entry.revoked() ? " revoked\n" : " valid\n")));
    TextFiles.write(file, text.toString(), PUBLIC);
  }

  private static Map<String, Entry> readLedger(Path file) throws CredentialException {
    Pattern format = Pattern.compile("(\\S+) (\\d{1,9}) (valid|revoked)");
    Map<String, Entry> ledger = new TreeMap<>();
    int number = 0;
    for (String line : TextFiles.read(file, MAX_LEDGER_BYTES).lines().toList()) {
      number++;
      if (line.isBlank()) {
        continue;
      }
      Matcher fields = format.matcher(line.strip());
      if (!fields.matches()) {
        throw new CredentialException(
            file + " is damaged: line " + number + " is not NAME GENERATION valid|revoked");
      }
      ledger.put(
          fields.group(1),
          new Entry(Integer.parseInt(fields.group(2)), fields.group(3).equals("revoked")));
    }
    return ledger;
  }
}
