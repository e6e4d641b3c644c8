package harrow.protocol.session;

import static harrow.protocol.session.Packets.TRANSPORT_BODY;
import static harrow.protocol.session.Packets.TRANSPORT_COUNTER;

import harrow.crypto.Aead;
import harrow.crypto.Credential;
import harrow.crypto.RunKey;
import harrow.protocol.api.Address;
import harrow.protocol.api.Invariant;
import harrow.protocol.api.Protocol;
import org.jspecify.annotations.Nullable;

/** Keys shared with one run of one device. */
public final class Session {
  /** What a transport packet adds to its plaintext. */
  public static final int OVERHEAD_BYTES = TRANSPORT_BODY + Aead.TAG_BYTES;

  public static final int MAX_PLAINTEXT_BYTES = Protocol.MAX_DATAGRAM_BYTES - OVERHEAD_BYTES;

  private static final long COUNTER_END = 1L << Integer.SIZE;

  enum Opening {
    AUTHENTIC,
    REPLAYED,
    FORGED
  }

  /** The other end, as its handshake message described it. */
  record Remote(Address address, Credential credential, Hello hello) {}

  private final Endpoint endpoint;
  private final int index;
  private final boolean initiator;
  private final TransportKeys keys;
  private Address address;
  private final Credential credential;
  private final long run;
  private final byte[] greeting;
  private final int remoteIndex;
  private final ReplayWindow window = new ReplayWindow();
  private long nextCounter;
  private @Nullable ReplayWindow routingWindow;
  private long nextRoutingCounter;
  private int skipped;
  private boolean closed;
  private @Nullable Object attachment;

  Address dialled;

  /** Set while this is the responder's half of a handshake that the initiator has yet to prove. */
  Responder.@Nullable Answer unproven;

  Session(Endpoint endpoint, int index, boolean initiator, TransportKeys keys, Remote remote) {
    this.endpoint = endpoint;
    this.index = index;
    this.initiator = initiator;
    this.keys = keys;
    this.address = remote.address();
    this.dialled = address;
    this.credential = remote.credential();
    this.run = RunKey.idOf(credential, remote.hello().runKey());
    this.greeting = remote.hello().greeting();
    this.remoteIndex = remote.hello().index();
  }

  /** The peer's. */
  public Credential credential() {
    return credential;
  }

  /** The id of the peer's run. No other run can send or read a packet of this session (S13). */
  public long run() {
    return run;
  }

  /** The peer's. */
  public byte[] greeting() {
    return greeting.clone();
  }

  /** Where its packets go. At first it is where its handshake went. */
  public Address address() {
    return address;
  }

  public void moveTo(Address route) {
    address = route;
  }

  /** The address that led to it, which is another if the peer answered from this one (S16). */
  public Address dialled() {
    return dialled;
  }

  /** Whether this node dialled. */
  public boolean initiator() {
    return initiator;
  }

  /** True once half of the counters are spent: time to dial another (S8). */
  public boolean worn() {
    return Math.max(nextCounter, nextRoutingCounter) >= COUNTER_END / 2;
  }

  /**
   * How many packets were missing just before the last to arrive, or -1 if that was one of them.
   */
  public int skipped() {
    return skipped;
  }

  public boolean closed() {
    return closed;
  }

  /** Whatever the host keeps with this session. */
  public @Nullable Object attachment() {
    return attachment;
  }

  public void attachment(@Nullable Object attachment) {
    this.attachment = attachment;
  }

  /** Sends one datagram, which may be empty. A closed or spent session loses it. */
  public void send(byte[] plain, int length) {
    if (length > MAX_PLAINTEXT_BYTES) {
      throw new IllegalArgumentException(length + " bytes do not fit a datagram");
    }
    if (closed || nextCounter == COUNTER_END) {
      return;
    }
    seal(Packets.TRANSPORT, nextCounter++, plain, length, endpoint.outgoing);
    endpoint.host.transmit(this, endpoint.outgoing, length + OVERHEAD_BYTES);
  }

  /** Makes a routing packet, to be sent by any route. Returns its length, or 0 if there is none. */
  public int sealRouting(byte[] plain, int length, byte[] packet) {
    if (closed || nextRoutingCounter == COUNTER_END || length > MAX_PLAINTEXT_BYTES) {
      return 0;
    }
    seal(Packets.ROUTING, nextRoutingCounter++, plain, length, packet);
    return length + OVERHEAD_BYTES;
  }

  private void seal(byte type, long counter, byte[] plain, int length, byte[] packet) {
    Invariant.check(unproven == null, "nothing is sent to a peer that has not proved itself");
    Packets.writeShort(packet, Packets.TRANSPORT_INDEX, remoteIndex);
    Packets.writeInt(packet, TRANSPORT_COUNTER, (int) counter);
    keys.seal(type, counter, plain, length, packet);
  }

  /** Decrypts a transport or routing packet into {@code plain}, or says why not (S7). */
  Opening open(long nowUs, byte[] packet, int length, byte[] plain) {
    long counter = Integer.toUnsignedLong(Packets.readInt(packet, TRANSPORT_COUNTER));
    boolean routing = Packets.isRouting(packet[0]);
    ReplayWindow seen = routing ? routingWindow() : window;
    if (!seen.fresh(counter)) {
      return Opening.REPLAYED;
    }
    if (!keys.open(nowUs, counter, packet, length, plain)) {
      return Opening.FORGED;
    }
    int missing = seen.mark(counter);
    skipped = routing ? skipped : missing;
    return Opening.AUTHENTIC;
  }

  private ReplayWindow routingWindow() {
    if (routingWindow == null) {
      routingWindow = new ReplayWindow();
    }
    return routingWindow;
  }

  void age(long nowUs) {
    keys.age(nowUs);
  }

  void close() {
    if (!closed) {
      closed = true;
      keys.erase();
      endpoint.table.release(index);
    }
  }

  @Override
  public String toString() {
    return credential.name() + "@" + address;
  }
}
