package harrow.crypto;

/** What an enrolled device holds: its key, its credential, and the authority that it trusts. */
public final class Identity {
  private final DeviceKey key;
  private final Credential credential;
  private final Authority authority;
  private final Bundle peers;

  Identity(DeviceKey key, Credential credential, Authority authority) {
    this(key, credential, authority, Bundle.EMPTY);
  }

  private Identity(DeviceKey key, Credential credential, Authority authority, Bundle peers) {
    this.peers = peers;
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

  /** The credentials of other devices that it was enrolled with. */
  public Bundle peers() {
    return peers;
  }

  /** The bundle must be of this device's authority. */
  public Identity withPeers(Bundle others) {
    return new Identity(key, credential, authority, others);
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
