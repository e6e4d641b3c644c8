package harrow.protocol.session;

import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.crypto.FleetKey;
import harrow.crypto.Identity;
import harrow.crypto.RunKey;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Counters;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status;
import org.jspecify.annotations.Nullable;

/**
 * All of a node's sessions, and the handshakes that make them. It has no timers and repairs no
 * loss: its host dials again, and closes what it no longer wants.
 *
 * <p>It counts handshakes and every packet that it drops; packets sent and received are the host's
 * to count.
 */
public final class Sessions {
  public static final int MAX_GREETING_BYTES = 128;

  /** What anyone at all can draw. Notices have a bound of their own (S17). */
  public enum Reply {
    NOTICE,
    COOKIE_OR_REFUSAL,
    RESPONSE
  }

  /** The layer above. From established and received it may send, dial and close. */
  public interface Host {
    /** The array is reused as soon as this returns. */
    void transmit(Address to, byte[] datagram, int length);

    /** The same for a session's packet. */
    default void transmit(Session session, byte[] datagram, int length) {
      transmit(session.address(), datagram, length);
    }

    /** The same for a reply, which the host may drop. */
    default void reply(Address to, byte[] datagram, Reply kind) {
      transmit(to, datagram, datagram.length);
    }

    /**
     * The peer is proved. An initiator should send something at once, since the responder hears of
     * the session only then.
     *
     * @param roundTripUs as the handshake measured it, or 0 if it could not
     */
    void established(long nowUs, Session session, long roundTripUs);

    /** The array is reused as soon as this returns. */
    void received(long nowUs, Session session, byte[] plain, int offset, int length);

    /** The same for a routing packet. */
    default void receivedRouting(Session session, Address from, byte[] plain, int length) {}

    /** The transport packet that is received next has come from there. That may be forged. */
    default void arrived(Session session, Address from, int length) {}

    /** A packet that was seen before has come from the session's own address. It can be forged. */
    default void duplicated(Session session) {}

    /** S10: whether a device that is not revoked has been met there. */
    default boolean hasPeerAt(Address address) {
      return false;
    }

    /** L20: whether the node is too short of processor time for a burst of handshakes. */
    default boolean isStarved() {
      return false;
    }

    /** Whether thousands may hold a session with an earlier run of this node (S17). */
    default boolean servesMany() {
      return false;
    }

    /**
     * A handshake with that address failed on its version, or on a credential, theirs or ours. This
     * is a hint for people: it can be forged, for any address, so keep few and act on none (S3).
     */
    void refused(Address address, Status.Reach why);

    /** That is the dial that has just been refused for its version. */
    default void shown(Address address, ClearDial dial) {}

    /**
     * Something at that address is alive, and may be unable to use its session with us. Anyone can
     * forge this, so it should do no more than bring a dial forward (S17).
     */
    default void doubted(Address address) {}

    /** A dial of that address drew a cookie, or an answer from elsewhere. It can be forged. */
    default void delayed(Address dialled) {}

    /** That address still dials, long after it was answered. This too is only a hint for people. */
    default void unheard(Address address) {}

    /**
     * Whether a dial under a name that is in use is to go unanswered for now (L1). An answer would
     * pass for a sign of life. The session is not proved, so this may be a replay.
     */
    default boolean ignores(Session offered) {
      return false;
    }

    /** Such a dial has come from a device of this authority, which is at that address now. */
    default void namesake(Session offered) {}

    /** Whether two devices have been proved to be running under that dial's name. */
    default boolean hasTwin(Session offered) {
      return false;
    }

    /** Whether the node that was last met there has no grants, and so will ask for a pass (S18). */
    default boolean wantsPass(Address address) {
      return false;
    }

    /** The greeting for a peer without grants (S18). */
    default byte[] greetingForRelays() {
      return new byte[0];
    }

    /** Whether this device, if it has no pass, may show its credential to a relay (S18). */
    default boolean showsGrants() {
      return true;
    }

    /** Whether that address is a private or a local one, and so not a rented relay's (S18). */
    default boolean isOnOwnNetwork(Address address) {
      return true;
    }

    boolean revoked(Credential credential);

    /** Whether its name belongs to another key (L1). */
    default boolean outranked(Credential credential) {
      return false;
    }
  }

  private final Endpoint endpoint;
  private final Dialer dialer;
  private final Responder responder;
  private final Notices notices = new Notices();
  private final byte[] plain = new byte[Session.MAX_PLAINTEXT_BYTES];

  /** Whether it has had anybody to dial, or has met anybody. */
  private boolean knowsPeer;

  /** The greeting is given to every peer that has grants. */
  public Sessions(
      Identity identity,
      RunKey runKey,
      byte[] greeting,
      Entropy entropy,
      Counters counters,
      Host host) {
    if (greeting.length > MAX_GREETING_BYTES) {
      throw new IllegalArgumentException("a greeting of " + greeting.length + " bytes is too long");
    }
    endpoint = new Endpoint(identity, runKey, greeting.clone(), entropy, counters, host);
    dialer = new Dialer(endpoint);
    responder = new Responder(endpoint, dialer);
  }

  /** Handshakes that begin from now on carry this credential, which must be for the same keys. */
  public void present(Credential wider) {
    endpoint.present(wider);
  }

  /**
   * Sends one initiation. Until it is answered, calling again repeats it at no cost in public-key
   * work; after that, it begins a further session. Our own address never answers.
   */
  public void dial(long nowUs, Address address) {
    knowsPeer = true;
    dialer.dial(nowUs, address, null);
  }

  /** The same, but an answer from the known address leads to nothing (S16). */
  public void dialAlias(long nowUs, Address alias, Address known) {
    dialer.dial(nowUs, alias, known);
  }

  /** The same, by another way to whoever is at the address that is wanted. */
  public void dialFor(long nowUs, Address way, Address wanted) {
    dialer.dialFor(nowUs, way, wanted, false);
  }

  /** The same, for an address from which an unproved dial has come. It may be forged (S9). */
  public void dialBack(long nowUs, Address address) {
    dialer.dial(nowUs, address, null, true);
  }

  /** The same, where an answer is unlikely. It takes far fewer bytes, and one more round trip. */
  public void dialBriefly(long nowUs, Address address) {
    knowsPeer = true;
    dialer.dial(nowUs, address, null, true);
  }

  /** Sends a bare header. The host hears of its answer as a delay, and a dial may follow that. */
  public void hail(long nowUs, Address address, boolean thenDial) {
    dialer.hail(nowUs, address, thenDial);
  }

  /**
   * Whether the dial of that address was refused by either end, or has reached this node itself.
   * Only whoever saw the dial can forge that.
   */
  public boolean isInVain(Address address) {
    return dialer.isInVain(address);
  }

  /** Null if this device has no pass, and no peer has given it the key (S18). */
  public @Nullable FleetKey fleetKey() {
    return endpoint.fleetKey;
  }

  public void learn(FleetKey key) {
    endpoint.fleetKey = key;
  }

  /** Takes any datagram at all, and leaves the array as it was. */
  public void receive(long nowUs, Address from, byte[] datagram, int length) {
    if (length == 0 || length > Protocol.MAX_DATAGRAM_BYTES) {
      endpoint.counters.count(Counter.PACKETS_MALFORMED);
      return;
    }
    if (isSealed(datagram)) {
      transport(nowUs, from, datagram, length);
      return;
    }
    switch (datagram[0]) {
      case Packets.INITIATION -> responder.receive(nowUs, from, datagram, length);
      case Packets.INITIATION_PIECE -> responder.receivePiece(nowUs, from, datagram, length);
      case Packets.RESPONSE, Packets.RESPONSE_PIECE, Packets.COOKIE, Packets.REFUSAL ->
          dialer.receive(nowUs, from, datagram, length);
      case Packets.NO_SESSION -> endpoint.host.doubted(from);
      default -> endpoint.counters.count(Counter.PACKETS_MALFORMED);
    }
  }

  /** Whether a datagram is of a kind that only a proved peer is sent. */
  public static boolean isSealed(byte[] datagram) {
    return Packets.isTransport(datagram[0]) || Packets.isRouting(datagram[0]);
  }

  /** Erases the session's keys, and tells the peer nothing. Closing twice is harmless. */
  public void close(Session session) {
    session.close();
  }

  /**
   * Forgets handshakes that came to nothing, and renews keys (S12). Call it about once a second.
   */
  public void expire(long nowUs) {
    dialer.expire(nowUs);
    responder.expire(nowUs);
    endpoint.table.age(nowUs);
  }

  int unfinishedHeld() {
    return responder.unfinishedHeld();
  }

  int answersHeld() {
    return responder.held();
  }

  private void transport(long nowUs, Address from, byte[] packet, int length) {
    if (length < Session.OVERHEAD_BYTES) {
      endpoint.counters.count(Counter.PACKETS_MALFORMED);
      return;
    }
    Session session =
        endpoint.table.get(Packets.readUnsignedShort(packet, Packets.TRANSPORT_INDEX));
    // A handshake proves its address too, so it must end where it began (S5).
    if (session == null || (session.unproven != null && !session.address().equals(from))) {
      onStray(nowUs, from);
      return;
    }
    Session.Opening opening = session.open(nowUs, packet, length, plain);
    if (opening != Session.Opening.AUTHENTIC) {
      drop(nowUs, session, from, opening);
      return;
    }
    if (session.unproven != null) {
      boolean first = Packets.readInt(packet, Packets.TRANSPORT_COUNTER) == 0;
      responder.prove(nowUs, session.unproven, first);
    }
    if (session.closed()) {
      return;
    }
    knowsPeer = true;
    if (Packets.isRouting(packet[0])) {
      endpoint.host.receivedRouting(session, from, plain, length - Session.OVERHEAD_BYTES);
    } else {
      endpoint.host.arrived(session, from, length);
      endpoint.host.received(nowUs, session, plain, 0, length - Session.OVERHEAD_BYTES);
    }
  }

  private void drop(long nowUs, Session session, Address from, Session.Opening why) {
    if (!session.address().equals(from)) {
      onStray(nowUs, from);
    } else if (why == Session.Opening.REPLAYED) {
      endpoint.counters.count(Counter.PACKETS_REPLAYED);
      endpoint.host.duplicated(session);
    } else {
      endpoint.counters.count(Counter.PACKETS_FORGED);
      // After a long sleep of either end, the keys are too many phases apart (S12).
      endpoint.host.doubted(from);
    }
  }

  private void onStray(long nowUs, Address from) {
    endpoint.counters.count(Counter.PACKETS_STRAY);
    if (notices.take(nowUs, from, !knowsPeer || endpoint.host.servesMany())) {
      endpoint.host.reply(from, new byte[] {Packets.NO_SESSION}, Reply.NOTICE);
    }
  }
}
