package harrow.protocol.session;

import static harrow.protocol.session.Packets.ANSWER_BODY;
import static harrow.protocol.session.Packets.INITIATION_COOKIE;
import static harrow.protocol.session.Packets.INITIATION_NOISE;
import static harrow.protocol.session.Packets.RESPONSE_NOISE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import harrow.crypto.Noise;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Status.Reach;
import harrow.protocol.session.Endpoint.Showing;
import harrow.protocol.session.Endpoint.Verdict;
import harrow.protocol.session.Sessions.Reply;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/** The responder's side of handshakes: answers initiations, and holds each until it is proved. */
final class Responder {
  /** How long after the last copy of an initiation its answer is kept. */
  static final long PATIENCE_US = 30_000_000;

  /** Beyond this, the answer that was asked for least recently is forgotten (S5). */
  static final int MAX_ANSWERS = 2048;

  /**
   * Longer than any round trip, queues and all. A dialler that asks after it has not heard (S5).
   */
  private static final long UNHEARD_US = 3_000_000;

  /** A response that was sent, and the session that it offered. */
  static final class Answer {
    private final Session session;
    private final byte[] packet;
    private final long firstUs;
    private long sentUs;
    private long copies;

    private Answer(Session session, byte[] packet, long firstUs) {
      this.firstUs = firstUs;
      this.session = session;
      this.packet = packet;
    }
  }

  /** Beyond this, the unfinished initiation that grew least recently is forgotten (S14). */
  static final int MAX_UNFINISHED = 1024;

  private record Unfinished(long echo, Pieces pieces, long grewUs) {}

  private final Endpoint endpoint;
  private final Dialer dialer;
  private final Gate gate;
  private final DialTags tags;

  /**
   * The refusals that strangers draw. With their headers they take a 50th of the thinnest uplink.
   */
  private final TokenBucket strangers = new TokenBucket(64, 4);

  private final int responseBytes;
  private final SequencedMap<String, Answer> answers = new LinkedHashMap<>();
  private final SequencedMap<Address, Unfinished> unfinished = new LinkedHashMap<>();

  Responder(Endpoint endpoint, Dialer dialer) {
    this.dialer = dialer;
    this.endpoint = endpoint;
    this.gate = new Gate(endpoint.entropy, endpoint.host::hasPeerAt);
    this.tags = new DialTags(endpoint.authority());
    byte[] response =
        new byte[RESPONSE_NOISE + Noise.RESPONSE_OVERHEAD_BYTES + endpoint.hello(0).size()];
    responseBytes =
        Pieces.Kind.RESPONSE.cut(response).stream().mapToInt(piece -> piece.length).sum();
  }

  void receive(long nowUs, Address from, byte[] packet, int length) {
    if (length < INITIATION_NOISE + SealedDial.LEAST_BYTES) {
      endpoint.counters.count(Counter.PACKETS_MALFORMED);
      return;
    }
    if (!tags.isTagged(packet)) {
      refuseStranger(nowUs, from, packet, length);
      return;
    }
    if (!tags.mayAnswer(nowUs, packet)) {
      endpoint.counters.count(Counter.PACKETS_REPLAYED);
      return;
    }
    String key = key(from, packet, length);
    Answer answer = answers.get(key);
    if (answer == null) {
      answer =
          admit(nowUs, from, packet, length)
              ? answer(nowUs, from, packet, length).orElse(null)
              : null;
    } else if (answer.session.unproven == null) {
      endpoint.counters.count(Counter.PACKETS_REPLAYED);
      return;
    } else if (answer.copies > 0 && nowUs - answer.firstUs > UNHEARD_US) {
      endpoint.host.unheard(from);
    }
    if (answer != null) {
      answers.putLast(key, answer);
      answer.sentUs = nowUs;
      if (endpoint.host.ignores(answer.session)) {
        endpoint.counters.count(Counter.HANDSHAKES_REFUSED);
        checkNamesake(nowUs, answer.session, packet);
      } else {
        answer.copies++;
        System.arraycopy(
            packet, Packets.INITIATION_STAMP, answer.packet, ANSWER_BODY, Integer.BYTES);
        Pieces.Kind.RESPONSE
            .cut(answer.packet)
            .forEach(piece -> endpoint.host.reply(from, piece, Reply.RESPONSE));
      }
      if (answers.size() > MAX_ANSWERS) {
        forgetOldest();
      }
    }
  }

  /**
   * S3: all that a stranger can draw is a hint for its operator, which takes no public-key work.
   */
  private void refuseStranger(long nowUs, Address from, byte[] packet, int length) {
    byte[] start = SealedDial.clearPartOf(Arrays.copyOfRange(packet, INITIATION_NOISE, length));
    if (!Hello.statesVersion(start)) {
      endpoint.counters.count(Counter.PACKETS_MALFORMED);
      return;
    }
    boolean otherVersion = Hello.isOfAnotherVersion(start);
    endpoint.refuse(from, otherVersion ? Reach.OTHER_VERSION : Reach.OTHER_AUTHORITY);
    if (otherVersion) {
      endpoint.host.shown(
          from, new ClearDial(Arrays.copyOfRange(packet, INITIATION_NOISE, length)));
    }
    if (strangers.take(nowUs)) {
      sendRefusal(
          from,
          packet,
          otherVersion ? Packets.REASON_OTHER_VERSION : Packets.REASON_OTHER_AUTHORITY);
    }
  }

  /** L1: anybody can replay a dial, but a stranger cannot tag one that returns a cookie (S10). */
  private void checkNamesake(long nowUs, Session offered, byte[] packet) {
    if (gate.proves(nowUs, offered.address(), cookieIn(packet))) {
      endpoint.host.namesake(offered);
      if (endpoint.host.hasTwin(offered)) {
        sendRefusal(offered.address(), packet, Packets.REASON_NAME_IN_USE);
      }
    } else if (gate.askForCookie(nowUs) == Gate.Decision.ASK_FOR_COOKIE) {
      sendCookie(nowUs, offered.address(), packet);
    }
  }

  /** A bare header, which is how a dialler asks for its cookie, comes here too. */
  void receivePiece(long nowUs, Address from, byte[] piece, int length) {
    Pieces.Kind kind = Pieces.Kind.INITIATION;
    boolean bare = length == kind.headerBytes;
    if (!bare && !kind.isPiece(piece, length)) {
      endpoint.counters.count(Counter.PACKETS_MALFORMED);
      return;
    }
    if (!tags.isTagged(piece)) {
      endpoint.counters.count(Counter.HANDSHAKES_REFUSED);
      if (strangers.take(nowUs)) {
        sendRefusal(from, piece, Packets.REASON_OTHER_AUTHORITY);
      }
      return;
    }
    if (bare && dialer.takesBack(piece)) {
      return;
    }
    // The pieces of one repeat share a tag, which is counted when they have been put together.
    if ((bare || !gate.proves(nowUs, from, cookieIn(piece))) && !tags.mayAnswer(nowUs, piece)) {
      endpoint.counters.count(Counter.PACKETS_REPLAYED);
      return;
    }
    Unfinished held = unfinished.get(from);
    if (!obey(nowUs, from, piece, gate.admitPiece(nowUs, from, cookieIn(piece), held == null))
        || bare) {
      return;
    }
    long echo = ByteBuffer.wrap(piece).getLong(INITIATION_NOISE);
    Pieces pieces = held != null && held.echo == echo ? held.pieces : new Pieces(kind);
    Optional<byte[]> whole = pieces.add(piece, length);
    if (whole.isPresent()) {
      unfinished.remove(from);
      receive(nowUs, from, whole.get(), whole.get().length);
    } else {
      unfinished.putLast(from, new Unfinished(echo, pieces, nowUs));
      if (unfinished.size() > MAX_UNFINISHED) {
        unfinished.pollFirstEntry();
      }
    }
  }

  /**
   * An authentic transport packet has proved the initiator (S5).
   *
   * @param first whether it was the first that the initiator sent
   */
  void prove(long nowUs, Answer answer, boolean first) {
    Session session = answer.session;
    session.unproven = null;
    if (endpoint.host.revoked(session.credential())) {
      session.close();
      endpoint.refuse(session.address(), Reach.REVOKED);
      return;
    }
    endpoint.counters.count(Counter.HANDSHAKES);
    boolean unambiguous = first && answer.copies == 1;
    endpoint.host.established(nowUs, session, unambiguous ? nowUs - answer.sentUs : 0);
  }

  void expire(long nowUs) {
    unfinished.values().removeIf(held -> nowUs - held.grewUs > PATIENCE_US);
    while (!answers.isEmpty() && nowUs - answers.firstEntry().getValue().sentUs > PATIENCE_US) {
      forgetOldest();
    }
  }

  int unfinishedHeld() {
    return unfinished.size();
  }

  int held() {
    return answers.size();
  }

  /**
   * The whole Noise message is the key, or a tampered copy could poison the answer to the real one.
   * It is a string because a hash table keeps those in a tree when their hashes are made to
   * collide.
   */
  private static String key(Address from, byte[] packet, int length) {
    ByteBuffer key =
        ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES + length - INITIATION_NOISE)
            .putLong(from.high())
            .putLong(from.low())
            .putInt(from.port())
            .put(packet, INITIATION_NOISE, length - INITIATION_NOISE);
    return new String(key.array(), ISO_8859_1);
  }

  private boolean admit(long nowUs, Address from, byte[] packet, int length) {
    Gate.Decision decision =
        endpoint.table.full()
            ? Gate.Decision.DROP
            : gate.admit(nowUs, from, cookieIn(packet), responseBytes > length);
    boolean shed =
        decision == Gate.Decision.SERVE && endpoint.host.isStarved() && !gate.hasTimeFor(nowUs);
    return obey(nowUs, from, packet, shed ? Gate.Decision.DROP : decision);
  }

  private static byte[] cookieIn(byte[] packet) {
    return Arrays.copyOfRange(packet, INITIATION_COOKIE, Packets.INITIATION_TAG);
  }

  /** Returns whether the packet is to be served. */
  private boolean obey(long nowUs, Address from, byte[] packet, Gate.Decision decision) {
    if (decision == Gate.Decision.SERVE) {
      return true;
    }
    if (decision == Gate.Decision.ASK_FOR_COOKIE) {
      sendCookie(nowUs, from, packet);
    }
    endpoint.counters.count(Counter.HANDSHAKES_SHED);
    return false;
  }

  private Optional<Answer> answer(long nowUs, Address from, byte[] packet, int length) {
    Noise.Initiation initiation =
        endpoint.open(Arrays.copyOfRange(packet, INITIATION_NOISE, length)).orElse(null);
    if (initiation == null) {
      onUnreadable(nowUs, from, packet, length);
      return Optional.empty();
    }
    Optional<Hello> hello = Hello.parse(initiation.payload());
    if (hello.isEmpty() && Hello.isOfAnotherVersion(initiation.payload())) {
      endpoint.refuse(from, Reach.OTHER_VERSION);
      sendRefusal(from, packet, Packets.REASON_OTHER_VERSION);
      return Optional.empty();
    }
    if (hello.isEmpty()) {
      endpoint.counters.count(Counter.PACKETS_MALFORMED);
      return Optional.empty();
    }
    if (hello.get().credential().length == 0) {
      sendRefusal(
          from,
          packet,
          endpoint.hasGrants() ? Packets.REASON_SHOW_CREDENTIAL : Packets.REASON_SHOW_PASS);
      return Optional.empty();
    }
    return switch (endpoint.judge(from, hello.get(), initiation.staticKey())) {
      case Verdict.Accept _ when hello.get().isPass() && endpoint.hasGrants() -> {
        dialer.reverse(nowUs, from, length);
        yield Optional.empty();
      }
      case Verdict.Accept accept when endpoint.avoids(from, accept.credential()) ->
          Optional.empty();
      case Verdict.Accept accept ->
          offer(
              nowUs,
              new Session.Remote(from, accept.credential(), hello.get()),
              initiation,
              packet);
      case Verdict.Refuse refuse -> {
        byte reason =
            switch (refuse.why()) {
              case REVOKED -> Packets.REASON_REVOKED;
              case SECOND_KEY -> Packets.REASON_NAME_TAKEN;
              case NAME_IN_USE -> Packets.REASON_NAME_IN_USE;
              default -> Packets.REASON_OTHER_AUTHORITY;
            };
        sendRefusal(from, packet, reason);
        yield Optional.empty();
      }
      case Verdict.Ignore _ -> Optional.empty();
    };
  }

  /** S18: unless it was tampered with, it is sealed under the fleet key, which this node lacks. */
  private void onUnreadable(long nowUs, Address from, byte[] packet, int length) {
    if (endpoint.fleetKey != null) {
      endpoint.counters.count(Counter.PACKETS_FORGED);
    } else if (endpoint.hasGrants()) {
      dialer.reverse(nowUs, from, length);
    } else {
      sendRefusal(from, packet, Packets.REASON_SHOW_PASS);
    }
  }

  private void sendCookie(long nowUs, Address to, byte[] initiation) {
    send(to, reply(Packets.COOKIE, initiation, ANSWER_BODY, gate.cookie(nowUs, to)));
  }

  private void sendRefusal(Address to, byte[] initiation, byte reason) {
    send(to, reply(Packets.REFUSAL, initiation, ANSWER_BODY, new byte[] {reason, Packets.VERSION}));
  }

  private Optional<Answer> offer(
      long nowUs, Session.Remote remote, Noise.Initiation initiation, byte[] packet) {
    int index = endpoint.table.reserve();
    Hello hello =
        endpoint.hello(
            index, remote.credential().grants().isEmpty() ? Showing.PASS : Showing.CREDENTIAL);
    Optional<Noise.Response> response =
        endpoint.noise.respond(initiation, hello.encode(0), endpoint.entropy);
    if (response.isEmpty()) {
      endpoint.counters.count(Counter.PACKETS_FORGED);
    }
    Optional<TransportKeys> keys =
        response.flatMap(made -> endpoint.transportKeys(nowUs, made.keys(), remote.hello()));
    if (keys.isEmpty()) {
      endpoint.table.release(index);
      return Optional.empty();
    }
    byte[] reply = reply(Packets.RESPONSE, packet, RESPONSE_NOISE, response.get().message());
    Session session = new Session(endpoint, index, false, keys.get(), remote);
    Answer answer = new Answer(session, reply, nowUs);
    session.unproven = answer;
    endpoint.table.put(index, session);
    return Optional.of(answer);
  }

  private static byte[] reply(byte type, byte[] initiation, int bodyAt, byte[] body) {
    return ByteBuffer.allocate(bodyAt + body.length)
        .put(type)
        .put(initiation, INITIATION_NOISE, Packets.ECHO_BYTES)
        .put(bodyAt, body)
        .array();
  }

  private void send(Address to, byte[] packet) {
    endpoint.host.reply(to, packet, Reply.COOKIE_OR_REFUSAL);
  }

  private void forgetOldest() {
    Session session = answers.pollFirstEntry().getValue().session;
    if (session.unproven != null) {
      session.close();
    }
  }
}
