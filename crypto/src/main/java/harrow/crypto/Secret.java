package harrow.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;

/** Thirty-two secret bytes that never print and can be erased. Any use after erasure throws. */
public final class Secret {
  public static final int BYTES = OffHeap.BYTES;

  private final OffHeap bytes;
  private long origin;

  /** Wipes the array. */
  Secret(byte[] bytes) {
    this.bytes = new OffHeap(bytes);
  }

  public static Secret random(Entropy entropy) {
    byte[] bytes = new byte[BYTES];
    entropy.fill(bytes);
    return new Secret(bytes);
  }

  /** Copies the bytes; the caller wipes its own. */
  public static Secret of(byte[] bytes) {
    return new Secret(bytes.clone());
  }

  /** An independent secret for each label and context: HMAC-SHA256 keyed with this one. */
  public Secret derive(String label, byte[]... context) {
    return heir(hmac(Hash.frame("derive " + label, context)));
  }

  /** A secret that takes both this one and the other to compute. */
  public Secret combine(String label, Secret other) {
    return heir(hmac(other.lend(second -> Hash.frame("combine " + label, second))));
  }

  /**
   * Gives this secret a public mark, a fingerprint, which all that is then derived or copied from
   * it inherits. So a cipher can say where its key came from, whatever the code between them does.
   */
  public long mark() {
    origin = ByteBuffer.wrap(fingerprint("harrow mark")).getLong();
    return origin;
  }

  /** A public value that commits to this secret and reveals nothing of it or of what it derives. */
  public byte[] fingerprint(String label) {
    return authenticate("fingerprint", label.getBytes(UTF_8));
  }

  /** A public tag over the parts, which only a holder of this secret can make. */
  public byte[] authenticate(String label, byte[]... parts) {
    return hmac(Hash.frame("tag " + label, parts));
  }

  /** The X25519 public key of this secret. */
  public byte[] blind() {
    return lend(Suite.ACTIVE::x25519Base);
  }

  /**
   * X25519 with another's public key. Pass the result through {@link #derive} before using it.
   *
   * @return empty if the key has the wrong length, or low order, which would fix the result
   */
  public Optional<Secret> agree(byte[] publicKey) {
    byte[] shared = new byte[BYTES];
    return publicKey.length == BYTES
            && lend(scalar -> Suite.ACTIVE.x25519(scalar, publicKey, shared))
        ? Optional.of(new Secret(shared))
        : Optional.empty();
  }

  public Secret copy() {
    return heir(bytes());
  }

  /** Overwrites the bytes. Erasing twice is harmless. */
  public void erase() {
    bytes.erase();
  }

  long origin() {
    return origin;
  }

  private Secret heir(byte[] itsBytes) {
    Secret heir = new Secret(itsBytes);
    heir.origin = origin;
    return heir;
  }

  /** Wipes the message, which may hold secrets too. */
  byte[] hmac(byte[] message) {
    byte[] tag = lend(key -> Suite.ACTIVE.hmacSha256(key, message));
    Arrays.fill(message, (byte) 0);
    return tag;
  }

  <T> T lend(Function<byte[], T> use) {
    return bytes.lend(use);
  }

  /** A copy, which the caller wipes. */
  byte[] bytes() {
    return bytes.copy();
  }

  @Override
  public String toString() {
    return "Secret";
  }
}
