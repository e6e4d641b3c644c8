package harrow.crypto;

import java.util.Arrays;

/** A device's long-term secret, from which come one key for links and one for signatures. */
public final class DeviceKey {
  private final Secret seed;
  private final Secret dhSecret;
  private final SigningKey signingKey;
  private final Inheritance inheritance;

  DeviceKey(Secret seed) {
    this(seed, Inheritance.NONE);
  }

  private DeviceKey(Secret seed, Inheritance inheritance) {
    this.inheritance = inheritance;
    this.seed = seed;
    dhSecret = seed.derive("device link key");
    signingKey = new SigningKey(seed.derive("device signing key"));
  }

  public static DeviceKey create(Entropy entropy) {
    return new DeviceKey(Secret.random(entropy));
  }

  /** The half of its seed that earlier versions made common to a device's keys. */
  Secret line() {
    byte[] shared = seed.bytes();
    Arrays.fill(shared, Secret.BYTES / 2, Secret.BYTES, (byte) 0);
    return new Secret(shared);
  }

  /** What to carry to the authority to have this key enrolled under the name. */
  public KeyRequest request(String name) {
    return KeyRequest.sign(signingKey, name, dhSecret.blind(), false);
  }

  /** The same for a key that may have been enrolled before. */
  public KeyRequest requestAgain(String name) {
    return KeyRequest.sign(signingKey, name, dhSecret.blind(), true);
  }

  PublicKeys publicKeys() {
    return new PublicKeys(dhSecret.blind(), signingKey.publicKey());
  }

  boolean owns(Credential credential) {
    return credential.keys().equals(publicKeys());
  }

  DeviceKey with(Inheritance given) {
    return given.secrets().isEmpty() ? this : new DeviceKey(seed, given);
  }

  Inheritance inheritance() {
    return inheritance;
  }

  Secret seed() {
    return seed;
  }

  Secret dhSecret() {
    return dhSecret;
  }

  SigningKey signingKey() {
    return signingKey;
  }
}
