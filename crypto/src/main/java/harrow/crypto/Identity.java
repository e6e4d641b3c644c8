package harrow.crypto;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What an enrolled device holds: its key, its credential, and the authority that it trusts. */
public final class Identity {
  /** How many {@link #earlier} credentials a device uses, and its peers hold. */
  public static final int MAX_EARLIER = 4;

  private final DeviceKey key;
  private final Credential credential;
  private final Authority authority;
  private final Optional<Pass> pass;
  private final Bundle peers;

  /** Each widens the one before, so there are fewer than {@link Credential#BLOCK}. */
  private final List<Credential> wider;

  private final List<Credential> earlier;

  Identity(DeviceKey key, Credential credential, Authority authority, Optional<Pass> pass) {
    this(key, credential, authority, pass, Bundle.EMPTY, List.of(), List.of());
  }

  private Identity(
      DeviceKey key,
      Credential credential,
      Authority authority,
      Optional<Pass> pass,
      Bundle peers,
      List<Credential> wider,
      List<Credential> earlier) {
    this.earlier = earlier;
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

  /**
   * As {@link Authority#check(byte[], byte[])}, but one of the {@link #peers} was checked with
   * them.
   */
  public Optional<Credential> checkPeer(byte[] withoutDhKey, byte[] dhKey) {
    return Credential.withDhKey(withoutDhKey, dhKey)
        .flatMap(encoded -> peers.find(encoded).or(() -> authority.check(encoded)));
  }

  /** The bundle must be of this device's authority. */
  public Identity withPeers(Bundle others) {
    return new Identity(key, credential, authority, pass, others, wider, earlier);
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
        Stream.concat(wider.stream(), Stream.of(next)).toList(),
        earlier);
  }

  /**
   * This identity as it would start with a later credential in the place of its own.
   *
   * @param passFile the content of the {@link Pass}'s file, if that came with it
   * @throws IllegalArgumentException with a reason for a person, if the device would lose by that
   */
  public Identity restartedWith(Credential next, byte[] passFile) {
    if (!next.isLaterOfSameDevice(credential) || !next.grantsAllOf(latest())) {
      throw new IllegalArgumentException(
          next.hasKeysOf(credential)
              ? "that credential is earlier than the one in use, or lacks groups that it grants"
              : "that credential is for another name or key");
    }
    Optional<Pass> its =
        Pass.open(passFile, key, next, authority).or(() -> pass.filter(it -> it.goesWith(next)));
    if (pass.isPresent() && its.isEmpty()) {
      throw new IllegalArgumentException(
          "that credential needs the file `pass` that was written with it");
    }
    return new Identity(key, next, authority, its, peers, List.of(), earlier);
  }

  /** Whether that content of a {@link Pass}'s file is sound, and goes with that credential. */
  public boolean opens(byte[] passFile, Credential own) {
    return Pass.open(passFile, key, own, authority).isPresent();
  }

  /** With that pass, if it has none and that one goes with its credential. */
  public Identity orWithPass(byte[] passFile) {
    Optional<Pass> its = pass.or(() -> Pass.open(passFile, key, credential, authority));
    return new Identity(key, credential, authority, its, peers, wider, earlier);
  }

  /**
   * Credentials that it had before, the latest first. They grant groups that it has since lost, and
   * serve only to leave those, and to hand over what it has saved there (G17).
   */
  public List<Credential> earlier() {
    return earlier;
  }

  public Identity withEarlier(List<Credential> latestFirst) {
    List<Credential> own =
        latestFirst.stream().filter(credential::mayReplace).limit(MAX_EARLIER).toList();
    return new Identity(key, credential, authority, pass, peers, wider, own);
  }

  /** Whether only an {@link #earlier} credential grants that group. */
  public boolean hasLost(String group) {
    return !earlier.isEmpty() && !latest().grants(group) && in(group).credential.grants(group);
  }

  /** The identity as it acts in a group: under the first of its credentials to grant that. */
  public Identity in(String group) {
    if ((wider.isEmpty() && earlier.isEmpty()) || credential.grants(group)) {
      return this;
    }
    return Stream.concat(wider.stream(), earlier.stream())
        .filter(each -> each.grants(group))
        .findFirst()
        .map(this::as)
        .orElse(this);
  }

  private Identity as(Credential other) {
    return new Identity(key, other, authority, pass, peers, List.of(), List.of());
  }

  /** The identity under that credential if it is a later one of this device, or else as it is. */
  public Identity under(Credential other) {
    return other.isLaterOfSameDevice(credential) ? as(other) : this;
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
