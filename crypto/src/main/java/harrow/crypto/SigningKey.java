package harrow.crypto;

/** An Ed25519 key. Every signature is made under a label, and is good for that purpose alone. */
final class SigningKey {
  private final Secret seed;
  private final byte[] publicKey;

  SigningKey(Secret seed) {
    this.seed = seed;
    this.publicKey = seed.lend(Suite.ACTIVE::ed25519Public);
  }

  byte[] publicKey() {
    return publicKey.clone();
  }

  byte[] sign(String label, byte[] message) {
    return seed.lend(key -> Suite.ACTIVE.ed25519Sign(key, publicKey, Hash.frame(label, message)));
  }

  static boolean verify(byte[] publicKey, String label, byte[] message, byte[] signature) {
    return signature.length == Suite.SIGNATURE_BYTES
        && Suite.ACTIVE.ed25519Verify(publicKey, Hash.frame(label, message), signature);
  }
}
