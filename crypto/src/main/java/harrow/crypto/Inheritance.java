package harrow.crypto;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What earlier versions gave a new key, to open its device's store. See {@link EarlierStoreKey}.
 */
public record Inheritance(List<Secret> secrets) {
  static final Inheritance NONE = new Inheritance(List.of());

  public static final String FILE = "inheritance";
  private static final String KIND = "inheritance-1";

  /** There is none if the file is damaged, or another key's. The node then refuses to start. */
  static Inheritance load(Path directory, DeviceKey key) {
    byte[] sealed;
    try {
      sealed = TextFiles.readLine(directory.resolve(FILE), KIND);
    } catch (CredentialException absentOrDamaged) {
      return NONE;
    }
    byte[] plain = OneTimeKey.openWith(key.dhSecret(), KIND, sealed).orElse(new byte[0]);
    List<Secret> secrets = new ArrayList<>();
    for (int end = Secret.BYTES; end <= plain.length; end += Secret.BYTES) {
      secrets.add(new Secret(Arrays.copyOfRange(plain, end - Secret.BYTES, end)));
    }
    Arrays.fill(plain, (byte) 0);
    return new Inheritance(secrets);
  }
}
