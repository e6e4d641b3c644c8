package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Counter;
import harrow.protocol.session.Session;
import harrow.protocol.station.Agenda;
import harrow.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/** Makes a link's packets: which segments go in them, and the echo of the peer's clock (L2). */
final class Transmitter {
  private static final long ECHO_LIFE_US = 60 * SECOND;
  static final int PACKET_OVERHEAD_BYTES = 72;

  private final Links links;
  private final Agenda agenda;
  private final RoundTrip roundTrip;
  private final Window window;
  private final Detector detector;
  private boolean lazy;
  private int peerStamp = Header.NONE;
  private long peerStampUs = LONG_AGO;

  Transmitter(Links links, RoundTrip roundTrip, Window window, Detector detector) {
    this.links = links;
    this.roundTrip = roundTrip;
    this.window = window;
    this.detector = detector;
    agenda = links.station.agenda;
  }

  void heard(long nowUs, int stamp) {
    if (!hasStampToEcho(nowUs) || Header.isAfter(stamp, peerStamp)) {
      peerStamp = stamp;
      peerStampUs = nowUs;
    }
  }

  /** Whether the peer may take its time to acknowledge. */
  void lazy(boolean on) {
    lazy = on;
  }

  /** The peer has restarted, on another clock. */
  void forgetStamp() {
    peerStamp = Header.NONE;
  }

  private boolean hasStampToEcho(long nowUs) {
    return peerStamp != Header.NONE && nowUs - peerStampUs < ECHO_LIFE_US;
  }

  /** Sends the segments that window and pacer allow, and returns whether there were any. */
  boolean sendSegments(Session session, Stream stream, boolean probe) {
    Outbound outbound = stream.outbound;
    long sentBytes = 0;
    while (sentBytes < window.burstBytes()
        && outbound.isReady()
        && (!roundTrip.isFar() || links.pacer.allows(roundTrip, outbound.hasUrgent()))) {
      Outbound.Segment segment =
          outbound.next(
              agenda.nowUs(),
              links.scratch,
              mayRepeat(),
              !roundTrip.isVeryFar() || links.pacer.allows(roundTrip, false));
      if (segment == null) {
        break;
      }
      transmit(session, stream, probe, segment);
      sentBytes += segment.bytes.length;
      if (roundTrip.isFar()) {
        links.pacer.spend(roundTrip, segment.bytes.length + PACKET_OVERHEAD_BYTES);
      }
    }
    if (outbound.isReady()) {
      agenda.soon();
    }
    return sentBytes > 0;
  }

  /** L5: where messages wait and there is room, or the way is so long that the deadlines do. */
  private boolean mayRepeat() {
    return roundTrip.isVeryFar()
        ? !links.pacer.isFull()
        : detector.carriesMessages() && !links.pacer.isCrowded();
  }

  /** L11: on a long way that loses packets, while the uplink has room to spare. */
  private boolean wantsSpares() {
    return roundTrip.isFar()
        && links.pacer.hasRoomToSpare()
        && detector.carriesMessages()
        && !detector.isThrifty(agenda.nowUs());
  }

  void transmit(Session session, Stream stream, boolean probe, Outbound.@Nullable Segment segment) {
    long nowUs = agenda.nowUs();
    boolean echo = hasStampToEcho(nowUs);
    int room =
        Outbound.MAX_SEGMENT_BYTES
            - Header.MAX_SPARE_BYTES
            - (segment == null ? 0 : segment.bytes.length);
    Outbound.Segment spare = wantsSpares() ? stream.outbound.spare(nowUs, room) : null;
    Writer out = links.scratch.clear();
    new Header(
            probe,
            lazy,
            agenda.pressure(),
            stream.epoch,
            Header.stampAt(nowUs),
            echo ? peerStamp : Header.NONE,
            echo ? (int) ((nowUs - peerStampUs) / Header.STAMP_UNIT_US) : 0,
            stream.inbound.expected(),
            stream.inbound.heldBeyond(),
            segment == null ? Header.NONE : segment.number,
            spare == null ? Header.NONE : spare.number,
            spare == null ? 0 : spare.bytes.length)
        .write(out);
    if (spare != null) {
      out.raw(spare.bytes);
    }
    if (segment != null) {
      out.raw(segment.bytes);
      if (segment.sentBefore) {
        links.station.counters.count(Counter.RETRANSMISSIONS);
      }
      if (segment.urgency.compareTo(Urgency.CONTROL) >= 0) {
        links.station.counters.count(Counter.REKEY_PACKETS);
      }
    }
    session.send(out.array(), out.size());
  }
}
