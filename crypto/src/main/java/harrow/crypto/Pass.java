package harrow.crypto;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * What lets a device keep its groups from a relay.
 *
 * @param credential the same as the device's own, but without grants. A relay is shown only this.
 */
public record Pass(Credential credential, FleetKey fleetKey) {
  public static final String FILE = "pass";

  private static final String KIND = "pass-1";

  /** The file holds no secret, since the fleet key in it is encrypted to the device's own key. */
  public void save(Path directory) throws CredentialException {
    byte[] shown = credential.encode();
    byte[] sealed =
        fleetKey
            .sealFor(credential.dhKey())
            .orElseThrow(() -> new CredentialException(credential.name() + " has an unusable key"));
    ByteBuffer both = ByteBuffer.allocate(sealed.length + shown.length).put(sealed).put(shown);
    TextFiles.writeLine(directory.resolve(FILE), KIND, both.array(), TextFiles.PUBLIC);
  }

  /** Empty if there is none, or it is left over from a credential that was not just widened. */
  static Optional<Pass> load(Path directory, DeviceKey key, Credential own, Authority authority)
      throws CredentialException {
    Path file = directory.resolve(FILE);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    byte[] both = TextFiles.readLine(file, KIND);
    Credential shown = shownIn(both, authority).orElseThrow(() -> TextFiles.damaged(file));
    if (!fits(shown, own)) {
      return Optional.empty();
    }
    return Optional.of(open(both, key, own, authority).orElseThrow(() -> TextFiles.damaged(file)));
  }

  /** The content of the file beside that credential's, unchecked, or nothing if there is none. */
  public static byte[] beside(Path credential) throws CredentialException {
    Path file = credential.resolveSibling(FILE);
    return Files.exists(file) ? TextFiles.readLine(file, KIND) : new byte[0];
  }

  /** Empty unless that content is sound, and goes with the device's credential. */
  static Optional<Pass> open(byte[] both, DeviceKey key, Credential own, Authority authority) {
    return shownIn(both, authority)
        .filter(shown -> fits(shown, own))
        .flatMap(shown ->
            FleetKey.open(authority, key.dhSecret(), Arrays.copyOf(both, FleetKey.SEALED_BYTES))
                .map(fleetKey -> new Pass(shown, fleetKey)));
  }

  private static Optional<Credential> shownIn(byte[] both, Authority authority) {
    int split = Math.min(FleetKey.SEALED_BYTES, both.length);
    return authority.check(Arrays.copyOfRange(both, split, both.length));
  }

  boolean goesWith(Credential own) {
    return fits(credential, own);
  }

  private static boolean fits(Credential shown, Credential own) {
    return shown.hasKeysOf(own)
        && (shown.generation() == own.generation() || own.follows(shown.generation()));
  }
}
