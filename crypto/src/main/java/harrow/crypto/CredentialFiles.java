package harrow.crypto;

import static harrow.crypto.TextFiles.PUBLIC;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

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

  /** A key that `issue` has made, until the files beside it are whole. */
  private static final String DRAFT_KEY = ".device.key.unfinished";

  private CredentialFiles() {}

  public static Identity loadIdentity(Path directory) throws CredentialException {
    return loadIdentity(directory, directory.resolve(DEVICE_KEY));
  }

  /** The same for files that were issued again, and have yet to be put beside their key. */
  public static Identity loadIdentity(Path directory, Path keyFile) throws CredentialException {
    Authority authority = loadAuthority(directory);
    Credential credential = loadCredential(directory.resolve(CREDENTIAL), authority);
    DeviceKey key = loadDeviceKey(keyFile);
    if (!key.owns(credential)) {
      throw new CredentialException(
          keyFile + " is not the key that the credential beside it names");
    }
    return new Identity(
        key.with(Inheritance.load(directory, key)),
        credential,
        authority,
        Pass.load(directory, key, credential, authority));
  }

  public static void saveIdentity(Path directory, Identity identity) throws CredentialException {
    saveDeviceKey(directory, identity.key());
    try {
      savePublicFiles(directory, identity.credential(), identity.authority(), identity.pass());
    } catch (CredentialException e) {
      // Nothing has used the key, and it would stop the next try.
      var _ = directory.resolve(DEVICE_KEY).toFile().delete();
      throw e;
    }
  }

  public static void saveDeviceKey(Path directory, DeviceKey key) throws CredentialException {
    TextFiles.createKey(directory.resolve(DEVICE_KEY), "device-key", key.seed().bytes());
  }

  /** It is no key to any other command, and {@link #finishKey} makes it one. */
  public static void saveDraftKey(Path directory, DeviceKey key) throws CredentialException {
    TextFiles.writeLine(
        directory.resolve(DRAFT_KEY), "device-key", key.seed().bytes(), TextFiles.OWNER_ONLY);
  }

  /** Gives a device the key that was drafted for that credential, by this run or a failed one. */
  public static void finishKey(Path directory, Credential credential) throws IOException {
    if (holdsDraftKey(directory, credential)) {
      Files.move(directory.resolve(DRAFT_KEY), directory.resolve(DEVICE_KEY));
      DirectorySync.force(directory);
    }
  }

  /** Whether {@link #finishKey} has yet to give the device its key. */
  public static boolean holdsDraftKey(Path directory, Credential credential)
      throws CredentialException {
    Path draft = directory.resolve(DRAFT_KEY);
    return Files.exists(draft) && loadDeviceKey(draft).owns(credential);
  }

  /** The credential comes last, so the files beside it are never older than it is. */
  public static void savePublicFiles(
      Path directory, Credential credential, Authority authority, Optional<Pass> pass)
      throws CredentialException {
    saveAuthority(directory, authority);
    if (pass.isPresent()) {
      pass.get().save(directory);
    }
    replaceCredential(directory.resolve(CREDENTIAL), credential);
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

  /** Only for carrying it to its device, which will check it. It may be forged. */
  public static Credential loadUnchecked(Path file) throws CredentialException {
    return Credential.parse(TextFiles.readLine(file, CREDENTIAL))
        .orElseThrow(() -> new CredentialException(file + " is damaged"));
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

  public static Map<String, LedgerEntry> loadLedger(Path directory) throws CredentialException {
    return LedgerFile.read(directory.resolve(LEDGER));
  }

  private static CertificateAuthority assemble(Path directory, Secret seed)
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
    LedgerFile.write(directory.resolve(LEDGER), ca.ledger());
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

  /** That authority's revocation, if the file holds one. */
  public static Optional<Revocation> findRevocation(Path file, Authority authority) {
    try {
      return authority.checkRevocation(loadRevocation(file));
    } catch (CredentialException absentOrDamaged) {
      return Optional.empty();
    }
  }

  /** What a one-line file says that it is, such as {@link #CREDENTIAL}; empty for a stranger. */
  public static String kindOf(Path file) throws CredentialException {
    return TextFiles.kindOf(file);
  }

  /** Whether the directory is an authority's, or holds a device's key other than that one. */
  public static boolean holdsAnotherKey(Path directory, PublicKeys keys)
      throws CredentialException {
    Path keyFile = directory.resolve(DEVICE_KEY);
    return isAuthoritys(directory)
        || (Files.exists(keyFile) && !loadDeviceKey(keyFile).publicKeys().equals(keys));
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
}
