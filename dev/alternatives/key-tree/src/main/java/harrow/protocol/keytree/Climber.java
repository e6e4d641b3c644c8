package harrow.protocol.keytree;

import harrow.crypto.Entropy;
import harrow.crypto.Secret;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Counters;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One member's secret on its way up a binary Diffie-Hellman tree, from a fresh leaf.
 *
 * <p>Unlike the shipped tree's, an exchange is not bound to its two public keys. That spares a
 * blinding at each level, so that the comparison errs in these designs' favour.
 */
final class Climber {
  private final byte[] context;
  private final Counters counters;
  private Secret secret;
  private byte @Nullable [] blinded;

  Climber(byte[] context, Entropy entropy, Counters counters) {
    this.context = context;
    this.counters = counters;
    secret = Secret.random(entropy);
  }

  /** The public key of the node that has been reached. */
  byte[] blinded() {
    if (blinded == null) {
      counters.count(Counter.REKEY_DH);
      blinded = secret.blind();
    }
    return blinded;
  }

  /** Goes up one level, unless the sibling's key is of low order. */
  boolean climb(byte[] sibling) {
    counters.count(Counter.REKEY_DH);
    Optional<Secret> agreed = secret.agree(sibling);
    if (agreed.isPresent()) {
      secret.erase();
      secret = agreed.get().derive("harrow binary node", context);
      blinded = null;
      agreed.get().erase();
    }
    return agreed.isPresent();
  }

  ViewKey key(byte[] terms) {
    return new ViewKey(secret.derive("harrow view", context, terms), null);
  }

  void erase() {
    secret.erase();
  }
}
