package harrow.crypto;

/** An Ed25519 key. Every signature is made under a label, and is good for that purpose alone. */
final class SigningKey {
  private final Secret seed;
  private final byte[] publicKey;

  SigningKey(Secret seed) {
    this.seed = seed;
    this.publicKey = Suite.ACTIVE.ed25519Public(seed.bytes());
  }

  byte[] publicKey() {
    return publicKey.clone();
  }

  byte[] sign(String label, byte[] message) {
    return Suite.ACTIVE.ed25519Sign(seed.bytes(), publicKey, Hash.frame(label, message));
  }

  static boolean verify(byte[] publicKey, String label, byte[] message, byte[] signature) {
    return signature.length == Suite.SIGNATURE_BYTES
        && Suite.ACTIVE.ed25519Verify(publicKey, Hash.frame(label, message), signature);
  }
}
