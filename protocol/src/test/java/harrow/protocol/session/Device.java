package harrow.protocol.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.RunKey;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Counters;
import harrow.protocol.api.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A host that writes down what it is told. The test carries its packets by hand. */
final class Device implements Sessions.Host {
  record Sent(Address to, byte[] bytes) {}

  boolean starved;

  final Identity identity;
  final RunKey runKey;
  final Address address;
  final Sessions sessions;
  final Deque<Sent> outbox = new ArrayDeque<>();
  final List<Session> established = new ArrayList<>();
  final List<Long> roundTripsUs = new ArrayList<>();
  final List<String> heard = new ArrayList<>();
  final List<Status.Reach> refusals = new ArrayList<>();
  final Set<Address> peers = new HashSet<>();
  final Set<String> revoked = new HashSet<>();
  private final Counters counters = new Counters();

  Device(Identity identity, int ip, long seed) {
    this(identity, ip, seed, ("I am " + identity.name()).getBytes(UTF_8));
  }

  Device(Identity identity, int ip, long seed, byte[] greeting) {
    this.identity = identity;
    address = Address.v4(ip, 7400);
    Entropy entropy = Entropy.seeded(seed);
    runKey = new RunKey(identity, entropy);
    sessions = new Sessions(identity, runKey, greeting, entropy, counters, this);
  }

  /** Returns the initiation. */
  byte[] dial(long nowUs, Device other) {
    sessions.dial(nowUs, other.address);
    return take();
  }

  /** Returns the transport packet, on the newest session. */
  byte[] say(String text) {
    byte[] plain = text.getBytes(UTF_8);
    established.getLast().send(plain, plain.length);
    return take();
  }

  Device hear(long nowUs, Device from, byte[] packet) {
    return hear(nowUs, from.address, packet);
  }

  Device hear(long nowUs, Address from, byte[] packet) {
    sessions.receive(nowUs, from, packet, packet.length);
    return this;
  }

  byte[] take() {
    return outbox.removeFirst().bytes();
  }

  /** A whole handshake without loss or delay, proved by an empty packet. */
  void connect(long nowUs, Device other) {
    hear(nowUs, other, other.hear(nowUs, this, dial(nowUs, other)).take());
    other.hear(nowUs, this, say(""));
    other.heard.removeLast();
  }

  long count(Counter counter) {
    return counters.get(counter);
  }

  @Override
  public boolean hasPeerAt(Address at) {
    return peers.contains(at);
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    outbox.add(new Sent(to, Arrays.copyOf(datagram, length)));
  }

  @Override
  public void established(long nowUs, Session session, long roundTripUs) {
    established.add(session);
    roundTripsUs.add(roundTripUs);
  }

  @Override
  public void received(long nowUs, Session session, byte[] plain, int offset, int length) {
    heard.add(new String(plain, offset, length, UTF_8));
  }

  @Override
  public void refused(Address address, Status.Reach why) {
    refusals.add(why);
  }

  @Override
  public boolean isStarved() {
    return starved;
  }

  @Override
  public boolean revoked(Credential credential) {
    return revoked.contains(credential.name());
  }
}
