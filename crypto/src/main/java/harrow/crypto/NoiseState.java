package harrow.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The SymmetricState of the Noise specification, revision 34, section 5.2. */
final class NoiseState {
  private static final byte[] PROTOCOL =
      Arrays.copyOf("Noise_IX_25519_AESGCM_SHA256".getBytes(US_ASCII), Hash.BYTES);

  private byte[] hash = PROTOCOL;
  private Secret chain = Secret.of(PROTOCOL);
  private @Nullable Secret key;

  void mixHash(byte[] data) {
    hash =
        Suite.ACTIVE.sha256(
            ByteBuffer.allocate(hash.length + data.length).put(hash).put(data).array());
  }

  /** MixKey of a Diffie-Hellman result. Returns false for a point of low order. */
  boolean mixDh(Secret secret, byte[] publicKey) {
    Optional<Secret> shared = secret.agree(publicKey);
    if (shared.isEmpty()) {
      return false;
    }
    Secret[] outputs = hkdf(shared.get().bytes());
    shared.get().erase();
    erase();
    chain = outputs[0];
    key = outputs[1];
    return true;
  }

  byte[] encryptAndHash(byte[] plain) {
    byte[] sealed = new byte[plain.length + Aead.TAG_BYTES];
    Aead cipher = takeCipher();
    cipher.seal(0, 0, hash, 0, hash.length, plain, 0, plain.length, sealed, 0);
    cipher.erase();
    mixHash(sealed);
    return sealed;
  }

  Optional<byte[]> decryptAndHash(byte[] sealed) {
    byte[] plain = new byte[sealed.length - Aead.TAG_BYTES];
    Aead cipher = takeCipher();
    boolean authentic = cipher.open(0, 0, hash, 0, hash.length, sealed, 0, sealed.length, plain, 0);
    cipher.erase();
    mixHash(sealed);
    return authentic ? Optional.of(plain) : Optional.empty();
  }

  /** The transport keys: first the initiator's, then the responder's. */
  Secret[] split() {
    return hkdf(new byte[0]);
  }

  void erase() {
    chain.erase();
    if (key != null) {
      key.erase();
    }
  }

  /** IX uses each key once, so the nonce is always zero; a second use throws. */
  private Aead takeCipher() {
    if (key == null) {
      throw new IllegalStateException("no key has been mixed in");
    }
    Aead cipher = new Aead(key);
    key.erase();
    return cipher;
  }

  /** Wipes the material. */
  private Secret[] hkdf(byte[] material) {
    Secret extracted = new Secret(chain.hmac(material));
    byte[] first = extracted.hmac(new byte[] {1});
    byte[] block = Arrays.copyOf(first, first.length + 1);
    block[first.length] = 2;
    Secret[] outputs = {new Secret(first), new Secret(extracted.hmac(block))};
    extracted.erase();
    return outputs;
  }
}
