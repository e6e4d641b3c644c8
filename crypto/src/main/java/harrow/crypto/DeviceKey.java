package harrow.crypto;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A device's long-term secret, from which come one key for links and one for signatures. */
public final class DeviceKey {
  private static final int HALF = Secret.BYTES / 2;

  /** It ends a seed, and leaves 128 random bits for the line and 192 for the curves. */
  private static final byte[] ON_DEVICE = "ondevice".getBytes(StandardCharsets.US_ASCII);

  private static final int MARK_AT = Secret.BYTES - ON_DEVICE.length;

  private final Secret seed;
  private final Secret dhSecret;
  private final SigningKey signingKey;
  private final Inheritance inheritance;
  private final boolean wasMadeOnDevice;

  DeviceKey(Secret seed) {
    this(seed, Inheritance.NONE, isMarked(seed));
  }

  private DeviceKey(Secret seed, Inheritance inheritance, boolean wasMadeOnDevice) {
    this.wasMadeOnDevice = wasMadeOnDevice;
    this.inheritance = inheritance;
    this.seed = seed;
    dhSecret = seed.derive("device link key");
    signingKey = new SigningKey(seed.derive("device signing key"));
  }

  public static DeviceKey create(Entropy entropy) {
    return new DeviceKey(Secret.random(entropy));
  }

  /** One that no issuer is to see. The seed itself says so, since any other file can go astray. */
  public static DeviceKey createOnDevice(Entropy entropy) {
    byte[] seed = new byte[Secret.BYTES];
    entropy.fill(seed);
    System.arraycopy(ON_DEVICE, 0, seed, MARK_AT, ON_DEVICE.length);
    return new DeviceKey(new Secret(seed));
  }

  private static boolean isMarked(Secret seed) {
    byte[] bytes = seed.bytes();
    boolean isMarked = Arrays.equals(bytes, MARK_AT, bytes.length, ON_DEVICE, 0, ON_DEVICE.length);
    Arrays.fill(bytes, (byte) 0);
    return isMarked;
  }

  boolean wasMadeOnDevice() {
    return wasMadeOnDevice;
  }

  /** The half that it shares with the other keys of its line. */
  Secret line() {
    return sharedHalfOf(seed);
  }

  static Secret sharedHalfOf(Secret seed) {
    byte[] shared = seed.bytes();
    Arrays.fill(shared, HALF, Secret.BYTES, (byte) 0);
    return new Secret(shared);
  }

  /** What to carry to the authority to have this key enrolled under the name. */
  public KeyRequest request(String name) {
    return KeyRequest.sign(signingKey, name, dhSecret.blind());
  }

  PublicKeys publicKeys() {
    return new PublicKeys(dhSecret.blind(), signingKey.publicKey());
  }

  boolean owns(Credential credential) {
    return credential.keys().equals(publicKeys());
  }

  DeviceKey with(Inheritance given) {
    return given.secrets().isEmpty() ? this : new DeviceKey(seed, given, wasMadeOnDevice);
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
