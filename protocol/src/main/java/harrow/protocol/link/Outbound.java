package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.session.Session;
import harrow.protocol.wire.Writer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The sending half of a link's stream: cuts frames into segments, and repairs their loss (L3). */
final class Outbound {
  static final int MAX_IN_FLIGHT = 512;
  static final int MAX_SEGMENT_BYTES = Session.MAX_PLAINTEXT_BYTES - Header.MAX_BYTES;

  /** A piece of the stream that has been sent and not yet acknowledged. */
  static final class Segment {
    final long number;
    final byte[] bytes;
    final Urgency urgency;
    boolean sentBefore;
    private long sentUs;
    private boolean held;
    private boolean lost;
    private boolean encore;
    private boolean doubled;

    private Segment(long number, byte[] bytes, Urgency urgency) {
      this.number = number;
      this.bytes = bytes;
      this.urgency = urgency;
    }
  }

  private record Queued(byte[] frame, Urgency urgency) {}

  private static final long MAX_REORDERING_US = 25 * MS;
  private static final int SMALL_BYTES = 600;
  private static final int QUEUED_OVERHEAD_BYTES = 64;

  private final RoundTrip roundTrip;
  private final Window window;
  private final ArrayDeque<Queued> queue = new ArrayDeque<>(4);
  private final ArrayDeque<Segment> inFlight = new ArrayDeque<>(4);
  private int takenOfFirst;
  private long queuedBytes;
  private long nextNumber;
  private int inFlightBytes;
  private int toRepeat;
  private int urgentQueued;
  private long lastUrgent = -1;

  Outbound(RoundTrip roundTrip, Window window) {
    this.roundTrip = roundTrip;
    this.window = window;
  }

  void add(byte[] frame, Urgency urgency) {
    queue.add(new Queued(frame, urgency));
    queuedBytes += frame.length;
    urgentQueued += urgency == Urgency.URGENT ? 1 : 0;
  }

  /** The segment to send now, if any: repairs first, then what the window allows. */
  @Nullable Segment next(long nowUs, Writer scratch, boolean mayRepeat, boolean roomForCopies) {
    if (toRepeat > 0) {
      for (Segment segment : inFlight) {
        if (segment.lost ? hasRoom() : segment.encore && roomForCopies && nowUs > segment.sentUs) {
          boolean repair = segment.lost;
          cancelRepeat(segment);
          segment.sentBefore = true;
          segment.sentUs = nowUs;
          segment.doubled = !repair;
          if (repair && mayRepeat && roundTrip.isVeryFar() && segment.number <= lastUrgent) {
            repeat(segment);
          }
          return segment;
        }
      }
    }
    if (queue.isEmpty() || !hasRoom() || inFlight.size() >= MAX_IN_FLIGHT) {
      return null;
    }
    Segment segment = cut(scratch.clear());
    segment.sentUs = nowUs;
    if (mayRepeat && deservesEncore(segment)) {
      repeat(segment);
      if (roundTrip.isVeryFar()) {
        repeatThoseAhead();
      }
    }
    inFlight.add(segment);
    inFlightBytes += segment.bytes.length;
    return segment;
  }

  /** A segment sent in an earlier tick, of which a copy fits in a packet that is going anyway. */
  @Nullable Segment spare(long nowUs, int roomBytes) {
    for (Segment segment : inFlight) {
      long ageUs = nowUs - segment.sentUs;
      if (!segment.doubled
          && !segment.held
          && ageUs > 0
          && ageUs < roundTrip.smoothedUs()
          && segment.bytes.length <= roomBytes) {
        segment.doubled = true;
        return segment;
      }
    }
    return null;
  }

  /** An urgent segment whose answer is overdue, to ride on a probe and so save its round trip. */
  @Nullable Segment overdue(long nowUs) {
    for (Segment segment : inFlight) {
      if (segment.urgency == Urgency.URGENT
          && !segment.held
          && !segment.lost
          && nowUs - segment.sentUs > roundTrip.longUs() + Cadence.ACK_DELAY_US) {
        segment.sentBefore = true;
        segment.sentUs = nowUs;
        return segment;
      }
    }
    return null;
  }

  /** The stream is in order, so a loss just ahead of an urgent segment delays it as much. */
  private void repeatThoseAhead() {
    // Behind a large transfer, repeating a little of it would save nothing.
    if (inFlightBytes > window.repeatableBytes()) {
      return;
    }
    for (Segment ahead : inFlight) {
      if (!ahead.held && !ahead.lost && !ahead.encore && !ahead.doubled) {
        repeat(ahead);
      }
    }
  }

  private void repeat(Segment segment) {
    segment.encore = true;
    toRepeat++;
  }

  private Segment cut(Writer bytes) {
    Urgency urgency = Urgency.ROUTINE;
    while (!queue.isEmpty() && bytes.size() < MAX_SEGMENT_BYTES) {
      Queued first = queue.element();
      int length = Math.min(first.frame.length - takenOfFirst, MAX_SEGMENT_BYTES - bytes.size());
      bytes.raw(first.frame, takenOfFirst, length);
      urgency = first.urgency.compareTo(urgency) > 0 ? first.urgency : urgency;
      takenOfFirst += length;
      if (takenOfFirst == first.frame.length) {
        queue.remove();
        takenOfFirst = 0;
        urgentQueued -= first.urgency == Urgency.URGENT ? 1 : 0;
      }
    }
    queuedBytes -= bytes.size();
    lastUrgent = urgency == Urgency.URGENT ? nextNumber : lastUrgent;
    return new Segment(nextNumber++, bytes.toBytes(), urgency);
  }

  /** L5: a second copy costs less than the round trip that it saves now and then. */
  private boolean deservesEncore(Segment segment) {
    return roundTrip.isVeryFar()
        ? segment.urgency.compareTo(Urgency.CONTROL) >= 0
        : segment.urgency == Urgency.URGENT
            && segment.bytes.length < SMALL_BYTES
            && roundTrip.isFar();
  }

  /**
   * Takes the peer's word on what it holds. It had by then seen a packet sent at the time given.
   */
  void acknowledge(long nowUs, Header header, long seenSentUs) {
    long lostBeforeUs = seenSentUs - Math.min(MAX_REORDERING_US, 2 * roundTrip.variationUs() + MS);
    while (!inFlight.isEmpty() && inFlight.element().number < header.expected()) {
      arrived(nowUs, inFlight.remove());
    }
    for (Segment segment : inFlight) {
      long bit = segment.number - header.expected();
      if (bit / 8 < header.beyond().length
          && (header.beyond()[(int) bit / 8] >> (bit % 8) & 1) != 0) {
        arrived(nowUs, segment);
      } else if (!segment.held && !segment.lost && segment.sentUs < lostBeforeUs) {
        cancelRepeat(segment);
        window.lost(nowUs, inFlightBytes);
        segment.lost = true;
        inFlightBytes -= segment.bytes.length;
        toRepeat++;
      }
    }
  }

  private void arrived(long nowUs, Segment segment) {
    if (!segment.held) {
      cancelRepeat(segment);
      segment.held = true;
      window.acknowledged(nowUs, segment.bytes.length, inFlightBytes);
      inFlightBytes -= segment.bytes.length;
    }
  }

  private void cancelRepeat(Segment segment) {
    if (segment.lost) {
      inFlightBytes += segment.bytes.length;
    }
    if (segment.lost || segment.encore) {
      toRepeat--;
    }
    segment.lost = false;
    segment.encore = false;
  }

  private boolean hasRoom() {
    return inFlightBytes < (urgentQueued > 0 ? window.urgentBytes() : window.bytes());
  }

  /** Whether the next tick would find something to send. */
  boolean isReady() {
    return hasRoom() && (toRepeat > 0 || (!queue.isEmpty() && inFlight.size() < MAX_IN_FLIGHT));
  }

  /** Whether an urgent frame has yet to reach the peer's reader. */
  boolean hasUrgent() {
    return urgentQueued > 0 || (!inFlight.isEmpty() && inFlight.element().number <= lastUrgent);
  }

  /** Whether what is queued is less than a packet's worth, and none of it urgent. */
  boolean canWait() {
    return urgentQueued == 0 && queuedBytes < MAX_SEGMENT_BYTES;
  }

  /** When a segment was last sent of which the peer has yet to say whether it arrived. */
  long unsettledSinceUs() {
    for (Segment segment : inFlight) {
      if (!segment.held && !segment.lost) {
        return segment.sentUs;
      }
    }
    return NEVER;
  }

  /**
   * Whether the oldest segment in flight is lost, or would have been acknowledged on a clear way.
   */
  boolean isOverdue(long nowUs) {
    Segment oldest = inFlight.peek();
    return oldest != null
        && (oldest.lost || nowUs - oldest.sentUs > roundTrip.floorUs() + Window.QUEUE_FORMING_US);
  }

  boolean isIdle() {
    return queue.isEmpty() && inFlight.isEmpty();
  }

  boolean isUnused() {
    return nextNumber == 0 && queue.isEmpty();
  }

  /** The memory that the queue holds, which for small frames is mostly overhead. */
  long queuedBytes() {
    return queuedBytes + (long) queue.size() * QUEUED_OVERHEAD_BYTES;
  }
}
