package harrow.crypto;

import java.util.Arrays;
import java.util.Optional;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.math.ec.rfc7748.X25519Field;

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

  /** X25519 by this key's scalar. The other side uses {@link #asX25519}. */
  Optional<Secret> agree(byte[] x25519Key) {
    byte[] hash = new byte[2 * Secret.BYTES];
    SHA512Digest sha512 = new SHA512Digest();
    var _ =
        seed.lend(bytes -> {
          sha512.update(bytes, 0, bytes.length);
          return sha512.doFinal(hash, 0);
        });
    Secret scalar = new Secret(Arrays.copyOf(hash, Secret.BYTES));
    Arrays.fill(hash, (byte) 0);
    Optional<Secret> agreed = scalar.agree(x25519Key);
    scalar.erase();
    return agreed;
  }

  /** The same point on the Montgomery curve: u = (1 + y) / (1 - y). */
  static byte[] asX25519(byte[] publicKey) {
    int[] above = X25519Field.create();
    int[] below = X25519Field.create();
    X25519Field.decode(publicKey, 0, above);
    X25519Field.negate(above, below);
    X25519Field.addOne(above);
    X25519Field.addOne(below);
    X25519Field.inv(below, below);
    X25519Field.mul(above, below, above);
    X25519Field.normalize(above);
    byte[] u = new byte[Suite.KEY_BYTES];
    X25519Field.encode(above, u, 0);
    return u;
  }

  static boolean verify(byte[] publicKey, String label, byte[] message, byte[] signature) {
    return signature.length == Suite.SIGNATURE_BYTES
        && Suite.ACTIVE.ed25519Verify(publicKey, Hash.frame(label, message), signature);
  }
}
