package harrow.protocol.session;

import harrow.crypto.Authority;
import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.crypto.FleetKey;
import harrow.crypto.Identity;
import harrow.crypto.Noise;
import harrow.crypto.Pass;
import harrow.crypto.RunKey;
import harrow.crypto.Secret;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Counters;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status.Reach;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** This node as its handshakes and sessions see it: who it is, and whom it accepts. */
final class Endpoint {
  /** What to do about a peer's credential. */
  sealed interface Verdict {
    record Accept(Credential credential) implements Verdict {}

    record Refuse(Reach why) implements Verdict {}

    record Ignore() implements Verdict {}
  }

  /** What a hello shows of this device (S18). */
  enum Showing {
    CREDENTIAL,
    /**
     * To a node without grants: no site, and the pass in place of the credential if there is one.
     */
    PASS,
    /** Such a dial only asks whether the responder has grants. */
    NOTHING
  }

  final Noise noise;
  final Entropy entropy;
  final Counters counters;
  final Sessions.Host host;
  final SessionTable table;

  /** Every transport packet is sealed here, one at a time. */
  final byte[] outgoing = new byte[Protocol.MAX_DATAGRAM_BYTES];

  /** From this device's pass, or else from a peer. */
  @Nullable FleetKey fleetKey;

  private final Identity identity;
  private final RunKey runKey;
  private final byte[] greeting;
  private byte[] credential;
  private boolean granted;

  Endpoint(
      Identity identity,
      RunKey runKey,
      byte[] greeting,
      Entropy entropy,
      Counters counters,
      Sessions.Host host) {
    this.identity = identity;
    this.runKey = runKey;
    this.table = new SessionTable(runKey.id());
    this.greeting = greeting;
    this.credential = identity.credential().encodeWithoutDhKey();
    this.noise = new Noise(identity, Packets.prologue());
    this.entropy = entropy;
    this.counters = counters;
    this.host = host;
    granted = !identity.credential().grants().isEmpty();
    fleetKey = identity.pass().map(Pass::fleetKey).orElse(null);
  }

  void present(Credential wider) {
    credential = wider.encodeWithoutDhKey();
    granted = !wider.grants().isEmpty();
  }

  Hello hello(int index) {
    return new Hello(index, runKey.publicKey(), greeting, credential);
  }

  Hello hello(int index, Showing showing) {
    byte[] key = runKey.publicKey();
    return switch (showing) {
      case CREDENTIAL -> hello(index);
      case NOTHING -> new Hello(index, key, new byte[0], new byte[0]);
      case PASS ->
          new Hello(
              index,
              Versions.SPOKEN,
              key,
              granted ? host.greetingForRelays() : greeting,
              identity.pass().map(it -> it.credential().encodeWithoutDhKey()).orElse(credential),
              hasPass());
    };
  }

  /** What the first dial of an address shows, unless that is known to be a relay's. */
  Showing firstShowing() {
    return avoidsRelays() && fleetKey == null ? Showing.NOTHING : Showing.CREDENTIAL;
  }

  /** Whether it has grants, and no pass to show a relay in their place. */
  boolean avoidsRelays() {
    return granted && !hasPass() && !host.showsGrants();
  }

  /** Reports it if so. */
  boolean avoids(Address from, Credential peer) {
    boolean avoided = avoidsRelays() && peer.grants().isEmpty();
    if (avoided) {
      refuse(from, Reach.NEEDS_PASS);
    }
    return avoided;
  }

  boolean hasPass() {
    return identity.pass().isPresent();
  }

  boolean hasGrants() {
    return granted;
  }

  /** A device that has no pass and yet uses relays must let them read its dials. */
  byte[] seal(Noise.Initiator handshake, Showing showing) {
    SealedDial.SharedKey key =
        showing == Showing.CREDENTIAL && fleetKey != null && (hasPass() || avoidsRelays())
            ? fleetKey::tag
            : authority()::tag;
    return SealedDial.seal(key, Noise.Initiation.parse(handshake.message()).orElseThrow());
  }

  Optional<Noise.Initiation> open(byte[] message) {
    return Optional.ofNullable(fleetKey)
        .flatMap(key -> SealedDial.open(key::tag, message))
        .or(() -> SealedDial.open(authority()::tag, message));
  }

  /** Takes over a handshake's keys. Empty, and counted, if the peer's run key has low order. */
  Optional<TransportKeys> transportKeys(long nowUs, Noise.Keys keys, Hello peer) {
    Optional<Secret> betweenRuns = runKey.agree(peer.runKey());
    if (betweenRuns.isEmpty()) {
      keys.erase();
      counters.count(Counter.PACKETS_FORGED);
    }
    return betweenRuns.map(secret -> new TransportKeys(nowUs, keys, secret));
  }

  /** S2 and S3. Counts and reports whatever it does not accept. */
  Verdict judge(Address from, Hello hello, byte[] staticKey) {
    Optional<Credential> checked = identity.checkPeer(hello.credential(), staticKey);
    if (checked.isEmpty()) {
      return refuse(from, Reach.OTHER_AUTHORITY);
    }
    Credential peer = checked.get();
    if (host.revoked(peer)) {
      return refuse(from, Reach.REVOKED);
    }
    if (!peer.name().equals(identity.name())) {
      return host.outranked(peer) ? refuse(from, Reach.SECOND_KEY) : new Verdict.Accept(peer);
    }
    boolean isThisNode = Arrays.equals(hello.runKey(), hello(0).runKey());
    return isThisNode ? new Verdict.Ignore() : refuse(from, Reach.NAME_IN_USE);
  }

  Verdict refuse(Address from, Reach why) {
    counters.count(Counter.HANDSHAKES_REFUSED);
    host.refused(from, why);
    return new Verdict.Refuse(why);
  }

  Authority authority() {
    return identity.authority();
  }
}
