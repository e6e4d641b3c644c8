package harrow.crypto;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Wraps a store's secret so that the device's next key can open it. See
 * journal/stores-and-new-keys.md.
 */
public final class StoreKey {
  private final Secret wrapping;

  private StoreKey(Secret wrapping) {
    this.wrapping = wrapping;
  }

  /** The one that it shares with the other keys of its line. */
  public static StoreKey of(Identity device) {
    return new StoreKey(device.key().line());
  }

  /** Whether nobody else may open its store: no issuer, and so no key that an issuer enrols. */
  public static boolean isPrivateTo(Identity device) {
    return device.key().wasMadeOnDevice();
  }

  /** Whether both wrap one secret, under whatever keys. */
  public static boolean wrapTheSame(byte[] one, byte[] other) {
    return Arrays.equals(Arrays.copyOf(one, Hash.BYTES), Arrays.copyOf(other, Hash.BYTES));
  }

  /** The one that the authority can work out from its credential, and give to its next key. */
  public static StoreKey forHeirOf(Identity device) {
    byte[] authority = SigningKey.asX25519(device.authority().encode());
    return new StoreKey(
        bequest(device.key().dhSecret().agree(authority).orElseThrow(), device.credential()));
  }

  /** Those of its earlier keys, the latest first. */
  public static List<StoreKey> inheritedBy(Identity device) {
    return device.key().inheritance().secrets().stream().map(StoreKey::new).toList();
  }

  /** A request may name another device's link key, so this covers the name too. It erases that. */
  static Secret bequest(Secret agreed, Credential credential) {
    Secret bequest = agreed.derive("store bequest", credential.holder());
    agreed.erase();
    return bequest;
  }

  /** It shows nothing of the key. */
  public String name() {
    return HexFormat.of().formatHex(wrapping.fingerprint("store key"), 0, Long.BYTES);
  }

  /** The salt is a fingerprint of the secret, so no cipher's key seals two different ones. */
  public byte[] wrap(Secret secret) {
    byte[] salt = secret.fingerprint("store key");
    byte[] wrapped = Arrays.copyOf(salt, Hash.BYTES + Secret.BYTES + Aead.TAG_BYTES);
    byte[] plain = secret.bytes();
    Aead cipher = cipherOf(salt);
    cipher.seal(0, 0, salt, 0, 0, plain, 0, plain.length, wrapped, Hash.BYTES);
    cipher.erase();
    Arrays.fill(plain, (byte) 0);
    return wrapped;
  }

  public Optional<Secret> unwrap(byte[] wrapped) {
    int length = Secret.BYTES + Aead.TAG_BYTES;
    byte[] plain = new byte[Secret.BYTES];
    Aead cipher = cipherOf(Arrays.copyOf(wrapped, Hash.BYTES));
    boolean opens =
        wrapped.length == Hash.BYTES + length
            && cipher.open(0, 0, wrapped, 0, 0, wrapped, Hash.BYTES, length, plain, 0);
    cipher.erase();
    return opens ? Optional.of(new Secret(plain)) : Optional.empty();
  }

  private Aead cipherOf(byte[] salt) {
    Secret key = wrapping.derive("store key", salt);
    Aead cipher = new Aead(key);
    key.erase();
    return cipher;
  }
}
