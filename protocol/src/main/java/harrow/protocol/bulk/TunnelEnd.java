package harrow.protocol.bulk;

import static java.util.Objects.requireNonNull;

import harrow.crypto.Aead;
import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.RunKey;
import harrow.crypto.Secret;
import harrow.protocol.api.Neighbour;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * The keys at one end of a tunnel (X10). They come from a signed ephemeral Diffie-Hellman exchange,
 * so the members on the way read nothing, even if they steal an end's device later.
 */
final class TunnelEnd {
  private static final String LABEL = "harrow tunnel";

  final Neighbour neighbour;
  final boolean isCaller;

  /** The group, the view, the tunnel's number and both names. */
  private final byte[] terms;

  private final Secret ephemeral;
  private final byte[] ours;
  private byte[] theirs = new byte[0];
  private @Nullable Aead cipher;
  private long counter;

  TunnelEnd(Neighbour neighbour, boolean isCaller, byte[] terms, Entropy entropy) {
    this.neighbour = neighbour;
    this.isCaller = isCaller;
    this.terms = terms;
    ephemeral = Secret.random(entropy);
    ours = ephemeral.blind();
  }

  /** The caller signs its own key, and the other end signs both. */
  byte[] greeting(Identity me) {
    return new Writer(128).raw(ours).raw(me.sign(LABEL, statement(theirs, ours))).toBytes();
  }

  /** Takes the other end's greeting, and returns whether that device made it. */
  boolean accept(Reader greeting, Credential peer) {
    byte[] key = greeting.raw(RunKey.BYTES);
    byte[] signed = statement(isCaller ? ours : new byte[0], key);
    if (!peer.verify(LABEL, signed, greeting.raw(greeting.remaining()))
        || !(ephemeral.agree(key).orElse(null) instanceof Secret shared)) {
      return false;
    }
    theirs = key;
    Secret secret = shared.derive(LABEL, isCaller ? statement(ours, key) : statement(key, ours));
    cipher = new Aead(secret);
    secret.erase();
    shared.erase();
    ephemeral.erase();
    return true;
  }

  private byte[] statement(byte[] firstKey, byte[] secondKey) {
    return new Writer(256).blob(terms).blob(firstKey).blob(secondKey).toBytes();
  }

  boolean isOpen() {
    return cipher != null;
  }

  byte[] seal(byte[] piece) {
    byte[] sealed = new byte[piece.length + Aead.TAG_BYTES];
    requireNonNull(cipher)
        .seal(isCaller ? 0 : 1, ++counter, terms, 0, 0, piece, 0, piece.length, sealed, 0);
    return new Writer(8 + sealed.length).number(counter).raw(sealed).toBytes();
  }

  /** Null unless the other end sealed it. The exchange does not mind a piece that comes twice. */
  byte @Nullable [] open(Reader in) {
    long number = in.number();
    byte[] sealed = in.raw(in.remaining());
    byte[] piece = new byte[Math.max(0, sealed.length - Aead.TAG_BYTES)];
    return cipher != null
            && cipher.open(
                isCaller ? 1 : 0, number, terms, 0, 0, sealed, 0, sealed.length, piece, 0)
        ? piece
        : null;
  }

  void erase() {
    ephemeral.erase();
    if (cipher != null) {
      cipher.erase();
    }
  }
}
