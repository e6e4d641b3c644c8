package harrow.crypto;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A deputy's warrants on disk, in its own directory and again in its authority's. */
public final class WarrantFiles {
  /** Its presence makes an authority's directory a deputy's. */
  public static final String OWN = "warrants";

  /** The number of warrants follows, so that a file that was cut short is not taken for whole. */
  private static final String HEAD = "harrow-warrants-1/";

  private static final String DEPUTIES = "deputies";

  /** No deputy's name can end so. */
  private static final String ENDED = "+ended";

  private static final int MAX_BYTES = 4 << 20;

  private static final String BARE = "bare-warrants";
  private static final String FLEET_KEY = "fleet-key";
  private static final String FLEET_KEY_KIND = "fleet-key-1";

  private WarrantFiles() {}

  /** Writes what a deputy has and an authority has not. Its fleet key is encrypted to its own. */
  static void saveDeputy(Path directory, CertificateAuthority deputy) throws CredentialException {
    save(directory.resolve(OWN), deputy.warrants());
    save(directory.resolve(BARE), deputy.bareWarrants());
    byte[] publicKey = openingKey(deputy.seed()).blind();
    byte[] sealed = deputy.fleetKey().flatMap(key -> key.sealFor(publicKey)).orElseThrow();
    TextFiles.writeLine(directory.resolve(FLEET_KEY), FLEET_KEY_KIND, sealed, TextFiles.PUBLIC);
  }

  /** One that has lost some of its files must not pass for a new authority. */
  static boolean isDeputys(Path directory) {
    return Stream.of(OWN, BARE, FLEET_KEY).map(directory::resolve).anyMatch(Files::exists);
  }

  static CertificateAuthority loadDeputy(
      Path directory, Secret seed, Map<String, LedgerEntry> ledger, Authority authority)
      throws CredentialException {
    List<Warrant> warrants = load(directory.resolve(OWN), authority);
    Path file = directory.resolve(FLEET_KEY);
    if (!Files.exists(file)) {
      return new CertificateAuthority(
          seed, ledger, authority, warrants, List.of(), Optional.empty());
    }
    FleetKey key =
        FleetKey.open(authority, openingKey(seed), TextFiles.readLine(file, FLEET_KEY_KIND))
            .orElseThrow(() -> TextFiles.damaged(file));
    List<Warrant> bare = load(directory.resolve(BARE), authority);
    return new CertificateAuthority(seed, ledger, authority, warrants, bare, Optional.of(key));
  }

  private static Secret openingKey(Secret seed) {
    return seed.derive("deputy opening key");
  }

  public static Path ofDeputy(Path authority, String deputy) {
    return authority.resolve(DEPUTIES, Names.checkNode(deputy));
  }

  /** All that the authority has ever appointed, in alphabetical order. */
  public static List<String> deputiesOf(Path authority) throws IOException {
    if (Files.notExists(authority.resolve(DEPUTIES))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(authority.resolve(DEPUTIES))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> !name.startsWith(".") && !name.endsWith(ENDED))
          .sorted()
          .toList();
    }
  }

  /** The ledger cannot show this, since a name may be issued again or revoked by itself. */
  public static boolean hasEnded(Path authority, String deputy) {
    return Files.exists(endOf(authority, deputy));
  }

  public static void markEnded(Path authority, String deputy) throws CredentialException {
    TextFiles.write(endOf(authority, deputy), "harrow-deputy-ended-1\n", TextFiles.PUBLIC);
  }

  private static Path endOf(Path authority, String deputy) {
    return ofDeputy(authority, deputy).resolveSibling(deputy + ENDED);
  }

  public static void save(Path file, List<Warrant> warrants) throws CredentialException {
    StringBuilder text = new StringBuilder(HEAD + warrants.size() + "\n");
    warrants.forEach(each -> text.append(Base64.getEncoder().encodeToString(each.encoded) + "\n"));
    TextFiles.write(file, text.toString(), TextFiles.PUBLIC);
  }

  public static List<Warrant> load(Path file, Authority authority) throws CredentialException {
    String[] words = TextFiles.read(file, MAX_BYTES).strip().split("[\\h\\v]+", -1);
    if (!words[0].equals(HEAD + (words.length - 1)) || words.length == 1) {
      throw TextFiles.damaged(file);
    }
    List<Warrant> warrants = new ArrayList<>();
    try {
      for (int i = 1; i < words.length; i++) {
        byte[] encoded = Base64.getDecoder().decode(words[i]);
        warrants.add(authority.checkWarrant(encoded).orElseThrow(() -> TextFiles.damaged(file)));
      }
    } catch (IllegalArgumentException notBase64) {
      throw TextFiles.damaged(file);
    }
    return warrants;
  }
}
