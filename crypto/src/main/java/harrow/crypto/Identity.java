package harrow.crypto;

/** What an enrolled device holds: its key, its credential, and the authority that it trusts. */
public final class Identity {
  private final DeviceKey key;
  private final Credential credential;
  private final Authority authority;

  Identity(DeviceKey key, Credential credential, Authority authority) {
    this.key = key;
    this.credential = credential;
    this.authority = authority;
  }

  public String name() {
    return credential.name();
  }

  public Credential credential() {
    return credential;
  }

  public Authority authority() {
    return authority;
  }

  /** A 64-byte signature that {@link Credential#verify} accepts under the same label only. */
  public byte[] sign(String label, byte[] message) {
    return key.signingKey().sign(label, message);
  }

  /** A copy of the secret behind {@link Credential#dhKey}. */
  public Secret dhSecret() {
    return key.dhSecret().copy();
  }

  /** The secret from which the keys of this device's store are derived. It opens nothing else. */
  public Secret storageSecret() {
    return key.seed().derive("device storage key");
  }

  DeviceKey key() {
    return key;
  }

  @Override
  public String toString() {
    return name();
  }
}
