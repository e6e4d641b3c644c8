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
    int split = Math.min(FleetKey.SEALED_BYTES, both.length);
    Credential shown =
        authority
            .check(Arrays.copyOfRange(both, split, both.length))
            .orElseThrow(() -> TextFiles.damaged(file));
    if (!key.owns(shown)
        || !shown.name().equals(own.name())
        || (shown.generation() != own.generation() && !own.follows(shown.generation()))) {
      return Optional.empty();
    }
    FleetKey fleetKey =
        FleetKey.open(authority, key.dhSecret(), Arrays.copyOf(both, split))
            .orElseThrow(() -> TextFiles.damaged(file));
    return Optional.of(new Pass(shown, fleetKey));
  }
}
