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

  /** S18: a node without grants is shown only this device's pass, if it has one. */
  Hello hello(int index, boolean toRelay) {
    return toRelay && identity.pass().orElse(null) instanceof Pass pass
        ? new Hello(
            index,
            Versions.SPOKEN,
            runKey.publicKey(),
            greeting,
            pass.credential().encodeWithoutDhKey(),
            true)
        : hello(index);
  }

  boolean hasPass() {
    return identity.pass().isPresent();
  }

  boolean hasGrants() {
    return granted;
  }

  /** A device without a pass must let a relay read its credential. */
  byte[] seal(Noise.Initiator handshake, boolean toRelay) {
    SealedDial.SharedKey key =
        !toRelay && identity.pass().orElse(null) instanceof Pass pass
            ? pass.fleetKey()::tag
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
    Optional<Credential> checked = identity.authority().check(hello.credential(), staticKey);
    if (checked.isEmpty()) {
      return refuse(from, Reach.OTHER_AUTHORITY);
    }
    Credential peer = checked.get();
    if (host.revoked(peer)) {
      return refuse(from, Reach.REVOKED);
    }
    if (!peer.name().equals(identity.name())) {
      return new Verdict.Accept(peer);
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
