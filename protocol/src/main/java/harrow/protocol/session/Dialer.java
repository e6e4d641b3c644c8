package harrow.protocol.session;

import static harrow.protocol.session.Packets.ANSWER_BODY;
import static harrow.protocol.session.Packets.ANSWER_ECHO;
import static harrow.protocol.session.Packets.COOKIE_BYTES;
import static harrow.protocol.session.Packets.INITIATION_NOISE;
import static harrow.protocol.session.Packets.REFUSAL_VERSION;
import static harrow.protocol.session.Packets.RESPONSE_NOISE;

import harrow.crypto.Noise;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Status.Reach;
import harrow.protocol.session.Endpoint.Showing;
import harrow.protocol.session.Endpoint.Verdict;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The initiator's side of handshakes: at most one in progress for each address (S4). */
final class Dialer {
  /** How long after its last repeat a dial can still be answered. */
  static final long PATIENCE_US = 15_000_000;

  /** Beyond this, the dial that was repeated least recently is forgotten. */
  static final int MAX_DIALS = 4096;

  /** How much longer than our own the responder's hello may be without costing a cookie. */
  private static final int SLACK_BYTES = 32;

  private static final int PADDING_BYTES =
      (RESPONSE_NOISE + Noise.RESPONSE_OVERHEAD_BYTES)
          - (INITIATION_NOISE + SealedDial.OVERHEAD_BYTES)
          + SLACK_BYTES;

  /** Bounds the work that whoever saw an initiation can cause by forging answers to it (S11). */
  private static final int ANSWERS_FOR_EACH_REPEAT = 4;

  private static final class Dial {
    final Address to;
    final int index;
    final Noise.Initiator handshake;
    final byte[] packet;
    final long startedUs;
    final Showing showing;
    final Pieces response = new Pieces(Pieces.Kind.RESPONSE);
    long repeatedUs;
    int answersLeft;
    boolean hasCookie;
    boolean cookieSent;
    boolean followed;
    boolean hinted;
    boolean inVain;

    /** The address that the host asked for, which is another if this dial follows an answer. */
    Address asked;

    /** Where the answer is known to come from, so that there is no need to follow it. */
    @Nullable Address known;

    Dial(
        Address to,
        int index,
        Noise.Initiator handshake,
        byte[] message,
        Showing showing,
        long nowUs) {
      this.to = to;
      asked = to;
      this.index = index;
      this.handshake = handshake;
      this.startedUs = nowUs;
      this.showing = showing;
      packet = new byte[INITIATION_NOISE + message.length];
      packet[0] = Packets.INITIATION;
      System.arraycopy(message, 0, packet, INITIATION_NOISE, message.length);
    }

    /** Relative to the dial, so that it tells an eavesdropper nothing of our clock. */
    int stamp(long nowUs) {
      return (int) (nowUs - startedUs);
    }

    long echo() {
      return ByteBuffer.wrap(packet).getLong(INITIATION_NOISE);
    }
  }

  private final Endpoint endpoint;
  private final SequencedMap<Address, Dial> dials = new LinkedHashMap<>();
  private final Map<Long, Dial> byEcho = new HashMap<>();

  Dialer(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  void dial(long nowUs, Address to, @Nullable Address known) {
    dial(nowUs, to, known, false);
  }

  /** An address that only a forgeable answer has named gets a bare header first (S9). */
  void dial(long nowUs, Address to, @Nullable Address known, boolean hinted) {
    if (dialOf(nowUs, to) instanceof Dial dial) {
      repeat(nowUs, dial, known, hinted);
    }
  }

  void hail(long nowUs, Address to, boolean thenDial) {
    if (dialOf(nowUs, to) instanceof Dial dial) {
      dial.hasCookie = false;
      Arrays.fill(dial.packet, Packets.INITIATION_COOKIE, Packets.INITIATION_TAG, (byte) 0);
      repeat(nowUs, dial, null, true);
      dial.cookieSent = !thenDial;
    }
  }

  private @Nullable Dial dialOf(long nowUs, Address to) {
    Dial dial = dials.get(to);
    if (dial == null) {
      boolean toRelay = endpoint.host.wantsPass(to) && !endpoint.avoidsRelays();
      dial =
          begin(
              nowUs, to, toRelay ? Showing.PASS : endpoint.firstShowing(), Pieces.MAX_PACKET_BYTES);
    }
    return dial;
  }

  /** S18: answers a dial of that length, whose credential is hidden, by one that is no longer. */
  void reverse(long nowUs, Address to, int length) {
    Dial dial = dials.get(to);
    if (dial == null || dial.showing == Showing.PASS) {
      dial = begin(nowUs, to, endpoint.firstShowing(), Math.min(length, Pieces.MAX_PACKET_BYTES));
    }
    if (dial != null) {
      repeat(nowUs, dial, null, dial.packet.length > length);
    }
  }

  /** Takes the place of any dial of that address. It is padded to that length at most. */
  private @Nullable Dial begin(long nowUs, Address to, Showing showing, int paddedBytes) {
    if (dials.get(to) instanceof Dial former) {
      forget(former);
    } else if (dials.size() == MAX_DIALS) {
      forget(dials.firstEntry().getValue());
    }
    if (endpoint.table.full()) {
      endpoint.counters.count(Counter.HANDSHAKES_SHED);
      return null;
    }
    int index = endpoint.table.reserve();
    Hello hello = endpoint.hello(index, showing);
    int room = paddedBytes - INITIATION_NOISE - SealedDial.OVERHEAD_BYTES;
    byte[] payload = hello.encode(Math.clamp(room - hello.size(), 0, PADDING_BYTES));
    Noise.Initiator handshake = endpoint.noise.initiate(payload, endpoint.entropy);
    Dial dial = new Dial(to, index, handshake, endpoint.seal(handshake, showing), showing, nowUs);
    byEcho.put(dial.echo(), dial);
    return dial;
  }

  private void repeat(long nowUs, Dial dial, @Nullable Address known, boolean hinted) {
    dials.putLast(dial.to, dial);
    dial.repeatedUs = nowUs;
    dial.answersLeft = ANSWERS_FOR_EACH_REPEAT;
    dial.cookieSent = false;
    dial.followed = false;
    dial.known = known;
    dial.hinted = hinted;
    send(nowUs, dial.to, dial);
  }

  /** Takes a response, a piece of one, a cookie or a refusal. */
  void receive(long nowUs, Address from, byte[] packet, int length) {
    if (!wellFormed(packet, length)) {
      endpoint.counters.count(Counter.PACKETS_MALFORMED);
      return;
    }
    Dial dial = byEcho.get(ByteBuffer.wrap(packet).getLong(ANSWER_ECHO));
    if (dial == null) {
      // Mostly the answer to a repeat, after the answer to the first has ended the dial.
      endpoint.counters.count(Counter.PACKETS_REPLAYED);
    } else if (!from.equals(dial.to)) {
      follow(nowUs, dial, from, packet, length);
    } else if (packet[0] == Packets.COOKIE) {
      onCookie(nowUs, from, dial, packet);
    } else if (packet[0] == Packets.RESPONSE_PIECE) {
      dial.response
          .add(packet, length)
          .ifPresent(whole -> receive(nowUs, from, whole, whole.length));
    } else if (dial.answersLeft == 0) {
      endpoint.counters.count(Counter.HANDSHAKES_SHED);
    } else {
      dial.answersLeft--;
      if (packet[0] == Packets.RESPONSE) {
        onResponse(nowUs, from, dial, packet, length);
      } else {
        onRefusal(nowUs, dial, packet);
      }
    }
  }

  /**
   * S16: a machine with two addresses may answer from the other. That is only a hint, since whoever
   * saw the initiation could forge it, so the other address gets a handshake of its own. Even that
   * begins with more bytes than a cookie or a refusal has (S9), so those draw nothing.
   */
  private void follow(long nowUs, Dial answered, Address from, byte[] packet, int length) {
    boolean terse = length < Pieces.Kind.INITIATION.headerBytes;
    if (from.equals(answered.known) || (terse && packet[0] == Packets.RESPONSE_PIECE)) {
      return;
    }
    if (answered.followed || !answered.asked.equals(answered.to)) {
      endpoint.counters.count(Counter.HANDSHAKES_SHED);
      return;
    }
    if (packet[0] == Packets.COOKIE && answered.hinted) {
      // It answers a bare header, and the initiation goes where that did.
      onCookie(nowUs, answered.to, answered, packet);
      return;
    }
    answered.followed = true;
    if (packet[0] == Packets.COOKIE) {
      keepCookie(answered, packet);
    } else if (packet[0] == Packets.REFUSAL) {
      onRefusal(nowUs, answered, packet);
    } else {
      endpoint.host.delayed(answered.to);
      dialFor(nowUs, from, answered.to, true);
    }
  }

  void dialFor(long nowUs, Address to, Address asked, boolean hinted) {
    dial(nowUs, to, null, hinted);
    if (dials.get(to) instanceof Dial dial) {
      dial.asked = asked;
    }
  }

  boolean isInVain(Address to) {
    return dials.get(to) instanceof Dial dial && dial.inVain;
  }

  /** Returns whether that initiation, or piece of one, is this node's own. */
  boolean takesBack(byte[] packet) {
    if (byEcho.get(ByteBuffer.wrap(packet).getLong(INITIATION_NOISE)) instanceof Dial dial) {
      dial.inVain = true;
      return true;
    }
    return false;
  }

  /** The dial that was asked for is another if this one follows its answer (S16). */
  private void onFailure(Dial dial) {
    dials.getOrDefault(dial.asked, dial).inVain = dial.inVain = true;
  }

  void expire(long nowUs) {
    while (!dials.isEmpty() && nowUs - dials.firstEntry().getValue().repeatedUs > PATIENCE_US) {
      forget(dials.firstEntry().getValue());
    }
  }

  private static boolean wellFormed(byte[] packet, int length) {
    return switch (packet[0]) {
      case Packets.COOKIE -> length == ANSWER_BODY + COOKIE_BYTES;
      case Packets.REFUSAL -> length == REFUSAL_VERSION + 1;
      case Packets.RESPONSE_PIECE -> Pieces.Kind.RESPONSE.isPiece(packet, length);
      default -> length >= RESPONSE_NOISE + Noise.RESPONSE_OVERHEAD_BYTES;
    };
  }

  /** Anyone on the path can forge a refusal, so the dial goes on (S3). */
  private void onRefusal(long nowUs, Dial dial, byte[] refusal) {
    byte reason = refusal[ANSWER_BODY];
    if (reason == Packets.REASON_SHOW_PASS && endpoint.avoidsRelays()) {
      fail(dial, Reach.NEEDS_PASS);
    } else if (reason == Packets.REASON_SHOW_PASS) {
      if (dial.showing != Showing.PASS && endpoint.hasPass()) {
        showInstead(nowUs, dial, Showing.PASS);
      }
    } else if (reason != Packets.REASON_SHOW_CREDENTIAL) {
      fail(dial, reasonIn(refusal));
    } else if (dial.showing == Showing.NOTHING) {
      // A relay could give that answer too, so it is believed only where none is expected.
      if (endpoint.fleetKey != null || endpoint.host.isOnOwnNetwork(dial.to)) {
        showInstead(nowUs, dial, Showing.CREDENTIAL);
      } else {
        fail(dial, Reach.NEEDS_PASS);
      }
    }
  }

  private void fail(Dial dial, Reach why) {
    onFailure(dial);
    endpoint.refuse(dial.to, why);
  }

  private void showInstead(long nowUs, Dial former, Showing showing) {
    if (begin(nowUs, former.to, showing, Pieces.MAX_PACKET_BYTES) instanceof Dial dial) {
      dial.asked = former.asked;
      endpoint.host.delayed(former.asked);
      repeat(nowUs, dial, former.known, false);
    }
  }

  private static Reach reasonIn(byte[] refusal) {
    if (refusal[ANSWER_BODY] == Packets.REASON_OTHER_VERSION
        || Byte.toUnsignedInt(refusal[REFUSAL_VERSION]) > Versions.SPOKEN.newest()) {
      return Reach.OTHER_VERSION;
    }
    return switch (refusal[ANSWER_BODY]) {
      case Packets.REASON_REVOKED -> Reach.REFUSES_US;
      case Packets.REASON_NAME_TAKEN -> Reach.NAME_TAKEN;
      case Packets.REASON_NAME_IN_USE -> Reach.NAME_IN_USE;
      default -> Reach.OTHER_AUTHORITY;
    };
  }

  /** Every repeat of the dial carries it from now on. */
  private void keepCookie(Dial dial, byte[] packet) {
    System.arraycopy(packet, ANSWER_BODY, dial.packet, Packets.INITIATION_COOKIE, COOKIE_BYTES);
    dial.hasCookie = true;
    endpoint.host.delayed(dial.asked);
  }

  private void onCookie(long nowUs, Address from, Dial dial, byte[] packet) {
    keepCookie(dial, packet);
    if (!dial.cookieSent) {
      dial.cookieSent = true;
      send(nowUs, from, dial);
    }
  }

  private void onResponse(long nowUs, Address from, Dial dial, byte[] packet, int length) {
    Optional<Noise.Completion> completion =
        dial.handshake.complete(Arrays.copyOfRange(packet, RESPONSE_NOISE, length));
    if (completion.isEmpty()) {
      endpoint.counters.count(Counter.PACKETS_FORGED);
      return;
    }
    Noise.Keys keys = completion.get().keys();
    Optional<Hello> hello = Hello.parse(completion.get().payload());
    if (hello.isEmpty()) {
      endpoint.counters.count(Counter.PACKETS_MALFORMED);
      keys.erase();
    } else if (endpoint.judge(from, hello.get(), completion.get().staticKey())
            instanceof Verdict.Accept accept
        && !endpoint.avoids(from, accept.credential())) {
      Optional<TransportKeys> transport = endpoint.transportKeys(nowUs, keys, hello.get());
      if (transport.isEmpty()) {
        return;
      }
      dials.remove(from);
      byEcho.remove(dial.echo());
      dial.handshake.erase();
      Session session =
          new Session(
              endpoint,
              dial.index,
              true,
              transport.get(),
              new Session.Remote(from, accept.credential(), hello.get()));
      session.dialled = dial.asked;
      endpoint.table.put(dial.index, session);
      endpoint.counters.count(Counter.HANDSHAKES);
      int roundTripUs = dial.stamp(nowUs) - Packets.readInt(packet, ANSWER_BODY);
      boolean possible =
          roundTripUs > 0 && roundTripUs <= Math.min(PATIENCE_US, nowUs - dial.startedUs);
      endpoint.host.established(nowUs, session, possible ? roundTripUs : 0);
    } else {
      onFailure(dial);
      keys.erase();
    }
  }

  private void send(long nowUs, Address to, Dial dial) {
    Packets.writeInt(dial.packet, Packets.INITIATION_STAMP, dial.stamp(nowUs));
    DialTags.write(endpoint.authority(), dial.packet);
    List<byte[]> datagrams = Pieces.Kind.INITIATION.cut(dial.packet);
    if ((datagrams.size() > 1 || dial.hinted) && !dial.hasCookie) {
      // No piece would be kept without a cookie, and a bare header is enough to ask for one.
      datagrams = List.of(Pieces.Kind.INITIATION.header(dial.packet));
    }
    datagrams.forEach(datagram -> endpoint.host.transmit(to, datagram, datagram.length));
  }

  private void forget(Dial dial) {
    dials.remove(dial.to);
    byEcho.remove(dial.echo());
    dial.handshake.erase();
    endpoint.table.release(dial.index);
  }
}
