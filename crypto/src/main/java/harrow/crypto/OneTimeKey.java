package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** {@link Aead} under a key that seals only one message. Using the key erases it. */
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

  /** Encrypts to an X25519 key, by a secret that serves once. Empty if the key has low order. */
  static Optional<byte[]> sealFor(byte[] publicKey, Secret ephemeral, String label, byte[] plain) {
    return ephemeral
        .agree(publicKey)
        .map(shared -> seal(shared.derive(label), new byte[0], plain))
        .map(sealed ->
            ByteBuffer.allocate(Suite.KEY_BYTES + sealed.length)
                .put(ephemeral.blind())
                .put(sealed)
                .array());
  }

  static Optional<byte[]> openWith(Secret secret, String label, byte[] sealed) {
    byte[] body =
        Arrays.copyOfRange(sealed, Math.min(Suite.KEY_BYTES, sealed.length), sealed.length);
    return secret
        .agree(Arrays.copyOf(sealed, Suite.KEY_BYTES))
        .flatMap(shared -> open(shared.derive(label), new byte[0], body));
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
