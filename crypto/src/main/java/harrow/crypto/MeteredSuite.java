package harrow.crypto;

import static harrow.crypto.CryptoMeter.CURRENT;

import harrow.crypto.CryptoMeter.Operation;

/** A suite whose curve operations go through the thread's {@link CryptoMeter}, if it has one. */
record MeteredSuite(Suite suite) implements Suite {
  @Override
  public String name() {
    return suite.name();
  }

  @Override
  public byte[] sha256(byte[] message) {
    return CryptoMeter.isRunning() ? CurveCache.sha256(message) : suite.sha256(message);
  }

  @Override
  public byte[] sha256(byte[] head, byte[] body) {
    return CryptoMeter.isRunning() ? Suite.super.sha256(head, body) : suite.sha256(head, body);
  }

  @Override
  public byte[] hmacSha256(byte[] key, byte[] message) {
    return suite.hmacSha256(key, message);
  }

  @Override
  public byte[] x25519Base(byte[] scalar) {
    return CryptoMeter.isRunning()
        ? CURRENT.get().note(Operation.EXCHANGE).x25519Base(suite, scalar)
        : suite.x25519Base(scalar);
  }

  @Override
  public boolean x25519(byte[] scalar, byte[] point, byte[] shared) {
    return CryptoMeter.isRunning()
        ? CURRENT.get().note(Operation.EXCHANGE).x25519(suite, scalar, point, shared)
        : suite.x25519(scalar, point, shared);
  }

  @Override
  public byte[] ed25519Public(byte[] seed) {
    return suite.ed25519Public(seed);
  }

  @Override
  public byte[] ed25519Sign(byte[] seed, byte[] publicKey, byte[] message) {
    CryptoMeter.noteIfRunning(Operation.SIGNATURE);
    return suite.ed25519Sign(seed, publicKey, message);
  }

  @Override
  public boolean ed25519Verify(byte[] publicKey, byte[] message, byte[] signature) {
    return CryptoMeter.isRunning()
        ? CURRENT
            .get()
            .note(Operation.VERIFICATION)
            .ed25519Verify(suite, publicKey, message, signature)
        : suite.ed25519Verify(publicKey, message, signature);
  }

  @Override
  public Gcm aes256Gcm(byte[] key) {
    return suite.aes256Gcm(key);
  }
}
