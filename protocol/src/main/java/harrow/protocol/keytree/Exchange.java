package harrow.protocol.keytree;

import harrow.crypto.Aead;
import harrow.crypto.Secret;
import java.util.Arrays;
import java.util.Optional;

/** One edge of the key tree: an X25519 exchange between a parent's leaf and a child's subtree. */
final class Exchange {
  private static final byte[] NOTHING = {};

  private final Secret secret;

  private Exchange(Secret secret) {
    this.secret = secret;
  }

  /** Empty if the other end's key is of low order, and so would contribute nothing. */
  static Optional<Exchange> of(
      Secret mine, byte[] theirs, byte[] context, byte[] parentKey, byte[] childKey) {
    Optional<Secret> agreed = mine.agree(theirs);
    if (agreed.isEmpty()) {
      return Optional.empty();
    }
    Secret bound = agreed.get().derive("harrow edge", context, parentKey, childKey);
    agreed.get().erase();
    return Optional.of(new Exchange(bound));
  }

  /** What this exchange adds to the parent's secret. The caller erases it. */
  byte[] share() {
    return secret.fingerprint("harrow share");
  }

  byte[] seal(byte[] copath) {
    byte[] sealed = new byte[copath.length + Aead.TAG_BYTES];
    Aead cipher = cipher();
    cipher.seal(0, 0, NOTHING, 0, 0, copath, 0, copath.length, sealed, 0);
    cipher.erase();
    return sealed;
  }

  Optional<byte[]> open(byte[] sealed) {
    byte[] copath = new byte[sealed.length - Aead.TAG_BYTES];
    Aead cipher = cipher();
    boolean authentic = cipher.open(0, 0, NOTHING, 0, 0, sealed, 0, sealed.length, copath, 0);
    cipher.erase();
    if (!authentic) {
      Arrays.fill(copath, (byte) 0);
    }
    return authentic ? Optional.of(copath) : Optional.empty();
  }

  /** The key seals one message, so its nonce can be fixed. */
  private Aead cipher() {
    Secret key = secret.derive("harrow copath");
    Aead cipher = new Aead(key);
    key.erase();
    return cipher;
  }

  void erase() {
    secret.erase();
  }
}
