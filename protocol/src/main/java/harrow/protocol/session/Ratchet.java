package harrow.protocol.session;

import harrow.crypto.Aead;
import harrow.crypto.Secret;

/**
 * The keys of one direction of a session, each derived one way from the last, as in the key update
 * of TLS 1.3 (RFC 8446, section 7.2).
 */
final class Ratchet {
  /** It can give the keys of all later phases, and of no other. */
  private Secret chain;

  private Aead cipher;

  /** Takes the secret over. */
  Ratchet(Secret first) {
    cipher = cipherOf(first);
    chain = next(first);
  }

  Aead cipher() {
    return cipher;
  }

  /** Moves on one phase. Returns the cipher of the last, which the caller erases. */
  Aead step() {
    Aead last = cipher;
    cipher = cipherOf(chain);
    chain = next(chain);
    return last;
  }

  /** The cipher that one or more steps would lead to, without taking them. The caller erases it. */
  Aead peek(int steps) {
    Secret secret = chain.copy();
    for (int i = 1; i < steps; i++) {
      secret = next(secret);
    }
    Aead ahead = cipherOf(secret);
    secret.erase();
    return ahead;
  }

  void erase() {
    chain.erase();
    cipher.erase();
  }

  /** Erases its argument. */
  private static Secret next(Secret secret) {
    Secret next = secret.derive("link phase");
    secret.erase();
    return next;
  }

  private static Aead cipherOf(Secret secret) {
    Secret key = secret.derive("link cipher");
    Aead cipher = new Aead(key);
    key.erase();
    return cipher;
  }
}
