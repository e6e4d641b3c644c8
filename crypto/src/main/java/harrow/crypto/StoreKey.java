package harrow.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Wraps a store's secret so that the next key which the authority makes for the same device can
 * open it. See {@link DeviceKey#ofLine}.
 */
public final class StoreKey {
  private StoreKey() {}

  /** It is the same for all keys of a line, and shows nothing of them. */
  public static String nameFor(Identity device) {
    Secret line = device.key().line();
    String name = HexFormat.of().formatHex(line.fingerprint("store key"), 0, Long.BYTES);
    line.erase();
    return name;
  }

  /** The salt is a fingerprint of the secret, so no cipher's key seals two different ones. */
  public static byte[] wrap(Identity device, Secret secret) {
    byte[] salt = secret.fingerprint("store key");
    byte[] wrapped = Arrays.copyOf(salt, Hash.BYTES + Secret.BYTES + Aead.TAG_BYTES);
    byte[] plain = secret.bytes();
    Aead cipher = cipherOf(device, salt);
    cipher.seal(0, 0, salt, 0, 0, plain, 0, plain.length, wrapped, Hash.BYTES);
    cipher.erase();
    Arrays.fill(plain, (byte) 0);
    return wrapped;
  }

  public static Optional<Secret> unwrap(Identity device, byte[] wrapped) {
    int length = Secret.BYTES + Aead.TAG_BYTES;
    byte[] plain = new byte[Secret.BYTES];
    Aead cipher = cipherOf(device, Arrays.copyOf(wrapped, Hash.BYTES));
    boolean opens =
        wrapped.length == Hash.BYTES + length
            && cipher.open(0, 0, wrapped, 0, 0, wrapped, Hash.BYTES, length, plain, 0);
    cipher.erase();
    return opens ? Optional.of(new Secret(plain)) : Optional.empty();
  }

  private static Aead cipherOf(Identity device, byte[] salt) {
    Secret line = device.key().line();
    Secret key = line.derive("store key", salt);
    Aead cipher = new Aead(key);
    key.erase();
    line.erase();
    return cipher;
  }
}
