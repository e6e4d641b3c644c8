package harrow.crypto;

import java.util.Arrays;

/** A device's long-term secret, from which come one key for links and one for signatures. */
public final class DeviceKey {
  private final Secret seed;
  private final Secret dhSecret;
  private final SigningKey signingKey;

  DeviceKey(Secret seed) {
    this.seed = seed;
    dhSecret = seed.derive("device link key");
    signingKey = new SigningKey(seed.derive("device signing key"));
  }

  public static DeviceKey create(Entropy entropy) {
    return new DeviceKey(Secret.random(entropy));
  }

  /** What to carry to the authority to have this key enrolled under the name. */
  public KeyRequest request(String name) {
    return KeyRequest.sign(signingKey, name, dhSecret.blind());
  }

  boolean owns(Credential credential) {
    return Arrays.equals(credential.verifyingKey(), signingKey.publicKey())
        && Arrays.equals(credential.dhKey(), dhSecret.blind());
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
