package harrow.protocol.session;

import static harrow.protocol.session.Packets.TRANSPORT_BODY;
import static harrow.protocol.session.Packets.TRANSPORT_COUNTER;

import harrow.crypto.Aead;
import harrow.crypto.Credential;
import harrow.crypto.RunKey;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Invariant;
import harrow.protocol.api.Protocol;
import org.jspecify.annotations.Nullable;

/** Keys shared with one run of one device at one address. */
public final class Session {
  /** What a transport packet adds to its plaintext. */
  public static final int OVERHEAD_BYTES = TRANSPORT_BODY + Aead.TAG_BYTES;

  public static final int MAX_PLAINTEXT_BYTES = Protocol.MAX_DATAGRAM_BYTES - OVERHEAD_BYTES;

  private static final long COUNTER_END = 1L << Integer.SIZE;

  private static final long MOVE_GAP_US = 1_000_000;

  /** The other end, as its handshake message described it. */
  record Remote(Address address, Credential credential, Hello hello) {}

  private final Endpoint endpoint;
  private final int index;
  private final boolean initiator;
  private final TransportKeys keys;
  private final Address address;
  private final Credential credential;
  private final long run;
  private final byte[] greeting;
  private final int remoteIndex;
  private final ReplayWindow window = new ReplayWindow();
  private long nextCounter;
  private long nextMoveUs = Long.MIN_VALUE;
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

  public Address address() {
    return address;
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
    return nextCounter >= COUNTER_END / 2;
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
    Invariant.check(unproven == null, "nothing is sent to a peer that has not proved itself");
    long counter = nextCounter++;
    byte[] packet = endpoint.outgoing;
    Packets.writeShort(packet, Packets.TRANSPORT_INDEX, remoteIndex);
    Packets.writeInt(packet, TRANSPORT_COUNTER, (int) counter);
    keys.seal(counter, plain, length, packet);
    endpoint.host.transmit(address, packet, length + OVERHEAD_BYTES);
  }

  /** Decrypts a transport packet into {@code plain}, or counts why not (S7). */
  boolean open(long nowUs, byte[] packet, int length, byte[] plain) {
    long counter = Integer.toUnsignedLong(Packets.readInt(packet, TRANSPORT_COUNTER));
    if (!window.fresh(counter)) {
      endpoint.counters.count(Counter.PACKETS_REPLAYED);
      return false;
    }
    if (!keys.open(nowUs, counter, packet, length, plain)) {
      endpoint.counters.count(Counter.PACKETS_FORGED);
      // After a long sleep of either end, the keys are too many phases apart (S12).
      endpoint.host.doubted(address);
      return false;
    }
    skipped = window.mark(counter);
    return true;
  }

  /**
   * S17: whether a packet from another address shows that the peer has moved. It is still dropped,
   * and may be a copy, so this is true only once in a while.
   */
  boolean showsMove(long nowUs, byte[] packet, int length, byte[] plain) {
    long counter = Integer.toUnsignedLong(Packets.readInt(packet, TRANSPORT_COUNTER));
    if (nowUs < nextMoveUs
        || !window.fresh(counter)
        || !keys.open(nowUs, counter, packet, length, plain)) {
      return false;
    }
    nextMoveUs = nowUs + MOVE_GAP_US;
    return true;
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
