package harrow.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads the key files in which a store of format 3 has its secret. Nothing writes them any more.
 */
public final class EarlierStoreKey {
  private final Secret wrapping;

  private EarlierStoreKey(Secret wrapping) {
    this.wrapping = wrapping;
  }

  /** That of the device's line, and then those that it has inherited, the latest first. */
  public static List<EarlierStoreKey> allOf(Identity device) {
    return Stream.concat(
            Stream.of(device.key().line()), device.key().inheritance().secrets().stream())
        .map(EarlierStoreKey::new)
        .toList();
  }

  /**
   * Whether it holds that secret, under whatever key. Each begins with the secret's fingerprint.
   */
  public static boolean wraps(byte[] wrapped, Secret secret) {
    return Arrays.equals(Arrays.copyOf(wrapped, Hash.BYTES), secret.fingerprint("store key"));
  }

  /** The name of its files, without their suffix. */
  public String name() {
    return HexFormat.of().formatHex(wrapping.fingerprint("store key"), 0, Long.BYTES);
  }

  public Optional<Secret> unwrap(byte[] wrapped) {
    int length = Secret.BYTES + Aead.TAG_BYTES;
    byte[] plain = new byte[Secret.BYTES];
    Secret key = wrapping.derive("store key", Arrays.copyOf(wrapped, Hash.BYTES));
    Aead cipher = new Aead(key);
    key.erase();
    boolean opens =
        wrapped.length == Hash.BYTES + length
            && cipher.open(0, 0, wrapped, 0, 0, wrapped, Hash.BYTES, length, plain, 0);
    cipher.erase();
    return opens ? Optional.of(new Secret(plain)) : Optional.empty();
  }
}
