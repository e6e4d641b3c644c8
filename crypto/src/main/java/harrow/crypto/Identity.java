package harrow.crypto;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What an enrolled device holds: its key, its credential, and the authority that it trusts. */
public final class Identity {
  private final DeviceKey key;
  private final Credential credential;
  private final Authority authority;
  private final Optional<Pass> pass;
  private final Bundle peers;

  /** Each widens the one before, so there are fewer than {@link Credential#BLOCK}. */
  private final List<Credential> wider;

  Identity(DeviceKey key, Credential credential, Authority authority, Optional<Pass> pass) {
    this(key, credential, authority, pass, Bundle.EMPTY, List.of());
  }

  private Identity(
      DeviceKey key,
      Credential credential,
      Authority authority,
      Optional<Pass> pass,
      Bundle peers,
      List<Credential> wider) {
    this.wider = wider;
    this.pass = pass;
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

  /** Empty for a device without grants, and for one that was enrolled before there were passes. */
  public Optional<Pass> pass() {
    return pass;
  }

  /** The credentials of other devices that it was enrolled with. */
  public Bundle peers() {
    return peers;
  }

  /** The bundle must be of this device's authority. */
  public Identity withPeers(Bundle others) {
    return new Identity(key, credential, authority, pass, others, wider);
  }

  /** The credentials that it has taken besides {@link #credential}, the latest last. */
  public List<Credential> wider() {
    return wider;
  }

  public Credential latest() {
    return wider.isEmpty() ? credential : wider.getLast();
  }

  /**
   * This identity with one more credential, which must have been checked against its authority.
   *
   * @throws IllegalArgumentException with a reason for a person, unless that widens the latest
   */
  public Identity widenedBy(Credential next) {
    if (credential.grants().isEmpty()) {
      // Its peers have shown it only their passes, so it could not tell who may join what.
      throw new IllegalArgumentException("a node that started with no grants needs a restart");
    }
    if (!Arrays.equals(next.holder(), credential.holder())) {
      throw new IllegalArgumentException(
          "that credential is for another name or key: put this device's own back, or restart if device.key was replaced too");
    }
    if (!next.grantsAllOf(latest())) {
      throw new IllegalArgumentException(
          "that credential lacks groups that the one in use grants, and a restart would lose them");
    }
    if (!next.widens(latest())) {
      throw new IllegalArgumentException(
          "that credential was not made by `harrow ca grant` from the one in use, so it needs a restart");
    }
    return new Identity(
        key,
        credential,
        authority,
        pass,
        peers,
        Stream.concat(wider.stream(), Stream.of(next)).toList());
  }

  /** The identity as it acts in a group: under the first of its credentials to grant that. */
  public Identity in(String group) {
    if (!wider.isEmpty() && !credential.grants(group)) {
      for (Credential each : wider) {
        if (each.grants(group)) {
          return new Identity(key, each, authority, pass, peers, List.of());
        }
      }
    }
    return this;
  }

  /** The identity under that credential if it is a later one of this device, or else as it is. */
  public Identity under(Credential other) {
    return other.isLaterOfSameDevice(credential)
        ? new Identity(key, other, authority, pass, peers, List.of())
        : this;
  }

  /** A 64-byte signature that {@link Credential#verify} accepts under the same label only. */
  public byte[] sign(String label, byte[] message) {
    return key.signingKey().sign(label, message);
  }

  /** A copy of the secret behind {@link Credential#dhKey}. */
  public Secret dhSecret() {
    return key.dhSecret().copy();
  }

  /** The secret of a store that an earlier version began under this key. It opens nothing else. */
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
