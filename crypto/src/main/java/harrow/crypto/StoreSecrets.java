package harrow.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The secrets of one store. Its rows are sealed under a key that takes the whole device key to
 * derive, and of which no copy is ever written. See journal/one-key-for-a-store.md.
 *
 * <p>A store that an earlier version began still numbers its rows by that version's secret. Its
 * name carries that secret, encrypted as in SIV mode, so one rename both converts it and saves it.
 */
public final class StoreSecrets {
  private static final HexFormat HEX = HexFormat.of();
  private static final int TAG_DIGITS = 2 * Long.BYTES;

  private final Secret own;
  private final @Nullable Secret earlier;

  private StoreSecrets(Secret own, @Nullable Secret earlier) {
    this.own = own;
    this.earlier = earlier;
  }

  /** Those of a store that this version begins. */
  public static StoreSecrets of(Identity device) {
    return new StoreSecrets(device.key().seed().derive("store secret", authorityOf(device)), null);
  }

  /** Those of an earlier version's store, which was under that secret, once it is converted. */
  public static StoreSecrets after(Identity device, Secret earlier) {
    return new StoreSecrets(of(device).own, earlier.derive("store", authorityOf(device)));
  }

  /** Those of the store with that {@link #name}, if it is this key's. */
  public static Optional<StoreSecrets> named(Identity device, String name) {
    StoreSecrets found = of(device);
    if (name.matches("\\p{XDigit}{%d}-\\p{XDigit}{%d}".formatted(TAG_DIGITS, 2 * Secret.BYTES))) {
      byte[] hidden = HEX.parseHex(name, TAG_DIGITS + 1, name.length());
      found =
          new StoreSecrets(
              found.own, new Secret(found.masked(name.substring(0, TAG_DIGITS), hidden)));
    }
    return Optional.of(found).filter(secrets -> secrets.name().equals(name));
  }

  private static byte[] authorityOf(Identity device) {
    return device.authority().fingerprint().getBytes(UTF_8);
  }

  /** It shows nothing to whoever lacks the device key. */
  public String name() {
    byte[] plain = earlier == null ? new byte[0] : earlier.bytes();
    String tag = HEX.formatHex(own.authenticate("store name", plain), 0, Long.BYTES);
    return earlier == null ? tag : tag + "-" + HEX.formatHex(masked(tag, plain));
  }

  /** It encrypts or decrypts in place. */
  private byte[] masked(String tag, byte[] bytes) {
    byte[] mask = own.authenticate("store name mask", tag.getBytes(UTF_8));
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] ^= mask[i];
    }
    Arrays.fill(mask, (byte) 0);
    return bytes;
  }

  /** The secret by which groups, authors and keys are numbered in its tables. */
  public Secret numbering() {
    return earlier == null ? own.derive("store numbers") : earlier.copy();
  }

  public Aead cipher() {
    return cipherOf(own);
  }

  /** The one under which an earlier version sealed its rows, if one began it. */
  public Optional<Aead> earlierCipher() {
    return Optional.ofNullable(earlier).map(StoreSecrets::cipherOf);
  }

  private static Aead cipherOf(Secret secret) {
    Secret key = secret.derive("store cipher");
    Aead cipher = new Aead(key);
    key.erase();
    return cipher;
  }
}
