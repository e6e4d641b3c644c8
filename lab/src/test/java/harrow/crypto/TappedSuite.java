package harrow.crypto;

import harrow.lab.attacker.Tap;
import java.util.Arrays;
import java.util.List;

/**
 * The real suite, telling the running node's {@link Tap} of all that it computes. It sits below
 * every use of a secret, so it needs to know nothing of the protocol.
 */
public final class TappedSuite implements Suite {
  /** Unbound while the simulator itself enrols its devices. */
  public static final ScopedValue<Tap> TAP = ScopedValue.newInstance();

  private final Suite real;

  TappedSuite(Suite real) {
    this.real = real;
  }

  public static List<byte[]> longTermKeys(Identity identity) {
    return List.of(identity.key().seed().bytes(), identity.key().dhSecret().bytes());
  }

  @Override
  public String name() {
    return real.name();
  }

  @Override
  public byte[] sha256(byte[] message) {
    byte[] digest = real.sha256(message);
    if (TAP.isBound()) {
      TAP.get().hashed(message, digest);
    }
    return digest;
  }

  @Override
  public byte[] hmacSha256(byte[] key, byte[] message) {
    byte[] tag = real.hmacSha256(key, message);
    if (TAP.isBound()) {
      TAP.get().derived(key, message, tag);
    }
    return tag;
  }

  @Override
  public byte[] x25519Base(byte[] scalar) {
    byte[] point = real.x25519Base(scalar);
    if (TAP.isBound()) {
      TAP.get().blinded(scalar, point);
    }
    return point;
  }

  @Override
  public boolean x25519(byte[] scalar, byte[] point, byte[] shared) {
    boolean agreed = real.x25519(scalar, point, shared);
    if (agreed) {
      TAP.get().agreed(scalar, point, shared);
    }
    return agreed;
  }

  @Override
  public byte[] ed25519Public(byte[] seed) {
    return real.ed25519Public(seed);
  }

  @Override
  public byte[] ed25519Sign(byte[] seed, byte[] publicKey, byte[] message) {
    return real.ed25519Sign(seed, publicKey, message);
  }

  @Override
  public boolean ed25519Verify(byte[] publicKey, byte[] message, byte[] signature) {
    return real.ed25519Verify(publicKey, message, signature);
  }

  @Override
  public Gcm aes256Gcm(byte[] key) {
    return new TappedGcm(real.aes256Gcm(key), TAP.get().cipher(key));
  }

  private record TappedGcm(Gcm real, Tap.Cipher tap) implements Gcm {
    @Override
    public void seal(
        int lane,
        long counter,
        byte[] ad,
        int adOff,
        int adLen,
        byte[] in,
        int inOff,
        int len,
        byte[] out,
        int outOff) {
      byte[] plain = slice(in, inOff, len);
      real.seal(lane, counter, ad, adOff, adLen, in, inOff, len, out, outOff);
      tap.sealed(
          Aead.nonce(lane, counter),
          slice(ad, adOff, adLen),
          plain,
          slice(out, outOff, len + Aead.TAG_BYTES));
    }

    @Override
    public boolean open(
        int lane,
        long counter,
        byte[] ad,
        int adOff,
        int adLen,
        byte[] in,
        int inOff,
        int len,
        byte[] out,
        int outOff) {
      tap.opened(Aead.nonce(lane, counter));
      return real.open(lane, counter, ad, adOff, adLen, in, inOff, len, out, outOff);
    }

    @Override
    public void erase() {
      tap.erased();
      real.erase();
    }

    private static byte[] slice(byte[] bytes, int offset, int length) {
      return Arrays.copyOfRange(bytes, offset, offset + length);
    }
  }
}
