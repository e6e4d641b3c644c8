package harrow.crypto;

import java.util.Optional;

/** {@link Aead} under a key that seals only one message. Both methods erase the key. */
public final class OneTimeKey {
  private OneTimeKey() {}

  public static byte[] seal(Secret key, byte[] associated, byte[] plain) {
    byte[] sealed = new byte[plain.length + Aead.TAG_BYTES];
    Aead cipher = new Aead(key);
    cipher.seal(0, 0, associated, 0, associated.length, plain, 0, plain.length, sealed, 0);
    cipher.erase();
    key.erase();
    return sealed;
  }

  /** Empty if the message is not authentic. */
  public static Optional<byte[]> open(Secret key, byte[] associated, byte[] sealed) {
    byte[] plain = new byte[Math.max(0, sealed.length - Aead.TAG_BYTES)];
    Aead cipher = new Aead(key);
    boolean authentic =
        cipher.open(0, 0, associated, 0, associated.length, sealed, 0, sealed.length, plain, 0);
    cipher.erase();
    key.erase();
    return authentic ? Optional.of(plain) : Optional.empty();
  }
}
