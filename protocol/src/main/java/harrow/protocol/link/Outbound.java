package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.api.Invariant;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The sending half of one lane: cuts frames into chunks, and repairs their loss (L3). */
final class Outbound {
  static final int MAX_IN_FLIGHT = 2048;

  /** What a queued frame costs beyond its bytes, in memory and roughly on the wire. */
  static final int QUEUED_OVERHEAD_BYTES = 32;

  /** A frame is not cut to fill less room than this. */
  static final int MIN_PIECE_BYTES = 64;

  /** A chunk that has been sent and is not yet covered by the cumulative acknowledgement. */
  static final class Sent {
    final Chunk chunk;
    final Urgency urgency;
    long sentUs;
    private long firstSentUs = LONG_AGO;
    boolean inLargePacket;

    /** A packet's chunks share one fate, so only its first counts as evidence of the path. */
    boolean firstInPacket;

    boolean repeated;
    private boolean held;
    private boolean lost;

    private Sent(Chunk chunk, Urgency urgency) {
      this.chunk = chunk;
      this.urgency = urgency;
    }

    void onSent(long nowUs) {
      sentUs = nowUs;
      firstSentUs = firstSentUs == LONG_AGO ? nowUs : firstSentUs;
    }

    boolean isOpen() {
      return !held && !lost;
    }
  }

  /** Hears what became of each chunk. */
  interface Fates {
    void onArrived(Sent sent);

    void onLost(Sent sent);
  }

  private record Queued(byte[] frame, Urgency urgency, long after) {}

  private final Lane lane;
  private final ArrayDeque<Queued> queue = new ArrayDeque<>(2);
  private final ArrayDeque<Sent> inFlight = new ArrayDeque<>(2);
  private final ArrayDeque<Sent> repairs = new ArrayDeque<>(0);

  /** How many chunks wait to be sent again. The queue also holds some that have since arrived. */
  private int lostChunks;

  private int takenOfFirst;
  private long queuedBytes;
  private long addedBytes;
  private long acknowledged;
  private long nextNumber;
  private long endNumber;
  private int inFlightBytes;

  /** The part of those that has arrived or been lost, though the last receipt did not say which. */
  private int departedBytes;

  Outbound(Lane lane) {
    this.lane = lane;
  }

  void add(byte[] frame, Urgency urgency, long after) {
    queue.add(new Queued(frame, urgency, after));
    count(frame);
  }

  /** Of the lane of messages: puts a frame ahead of all that have not been begun. */
  void addFirst(byte[] frame, long after) {
    Queued begun = takenOfFirst > 0 ? queue.remove() : null;
    queue.addFirst(new Queued(frame, Urgency.MESSAGES, after));
    if (begun != null) {
      queue.addFirst(begun);
    }
    count(frame);
  }

  private void count(byte[] frame) {
    queuedBytes += frame.length + QUEUED_OVERHEAD_BYTES;
    addedBytes += frame.length + QUEUED_OVERHEAD_BYTES;
    endNumber += Math.max(1, Math.ceilDiv(frame.length, Chunk.MAX_BYTES));
  }

  /**
   * Whether there is a repair, or a new chunk, that a window of that size allows. As in RFC 6675
   * the first hole is filled whatever the window: until it is, a receipt may be too short to speak
   * of the chunks that take the window up. Those of them that have left the network hold back no
   * repair, or hundreds of holes would take a round trip each.
   */
  boolean isReady(int windowBytes) {
    if (hasRepairs()) {
      return inFlightBytes - departedBytes < windowBytes || inFlight.element().lost;
    }
    return inFlightBytes < windowBytes && queuedBytes > 0 && inFlight.size() < MAX_IN_FLIGHT;
  }

  /** Whether a frame that was added now would be begun at once. */
  boolean isClear(int windowBytes) {
    return queue.isEmpty() && inFlightBytes < windowBytes && inFlight.size() < MAX_IN_FLIGHT;
  }

  boolean hasRepairs() {
    return lostChunks > 0;
  }

  /** The next chunk that was lost, if it fits. */
  @Nullable Sent nextRepair(int roomBytes) {
    if (!hasRepairs() || repairs.element().chunk.length() > roomBytes) {
      return null;
    }
    Sent sent = repairs.remove();
    sent.lost = false;
    lostChunks--;
    inFlightBytes += sent.chunk.length();
    dropArrivedRepairs();
    return sent;
  }

  private void dropArrivedRepairs() {
    while (!repairs.isEmpty() && !repairs.element().lost) {
      repairs.remove();
    }
  }

  /** The next new chunk, if one fits. */
  @Nullable Sent nextNew(int roomBytes) {
    return nextNew(roomBytes, false);
  }

  /**
   * The same. A short frame is better sent whole, since either of two packets may be lost. But it
   * is cut too if packets are dear, and must be filled.
   */
  @Nullable Sent nextNew(int roomBytes, boolean fills) {
    Queued first = queue.peek();
    if (first == null || inFlight.size() >= MAX_IN_FLIGHT) {
      return null;
    }
    int left = first.frame.length - takenOfFirst;
    int length = Math.min(left, Chunk.MAX_BYTES);
    if (length > roomBytes) {
      // Control frames are cut alike whatever the room, so that their numbers are known at once.
      if (lane.isInOrder()
          || roomBytes < MIN_PIECE_BYTES
          || (first.frame.length <= Chunk.MAX_BYTES && !fills)) {
        return null;
      }
      length = roomBytes;
    }
    Chunk chunk =
        new Chunk(
            lane,
            nextNumber++,
            takenOfFirst == 0,
            length == left,
            first.after,
            first.frame,
            takenOfFirst,
            length);
    takenOfFirst = chunk.last() ? 0 : takenOfFirst + length;
    queuedBytes -= length;
    if (chunk.last()) {
      queue.remove();
      queuedBytes -= QUEUED_OVERHEAD_BYTES;
    }
    Invariant.check(queue.isEmpty() == (queuedBytes == 0), "the queue's bytes are its frames'");
    Invariant.check(
        !lane.isInOrder() || queue.isEmpty() == (nextNumber == endNumber),
        "an ordered lane's chunks have the numbers that other lanes wait for");
    inFlightBytes += length;
    inFlight.add(new Sent(chunk, first.urgency));
    return inFlight.getLast();
  }

  /** Takes the peer's word on what it holds. What it lacks is lost if sent before that time. */
  void acknowledge(Receipt receipt, long lostBeforeUs, Fates fates) {
    departedBytes = 0;
    if (acknowledged == nextNumber) {
      return;
    }
    long unheardFrom = receipt.expected() + receipt.beyond().length();
    for (Sent sent : inFlight) {
      if (sent.chunk.number() >= unheardFrom && sent.firstSentUs >= lostBeforeUs) {
        // The receipt can say nothing of this chunk, nor of any later one.
        break;
      } else if (!sent.held && receipt.holds(sent.chunk.number())) {
        inFlightBytes -= sent.lost ? 0 : sent.chunk.length();
        sent.held = true;
        if (sent.lost) {
          sent.lost = false;
          lostChunks--;
          dropArrivedRepairs();
        }
        fates.onArrived(sent);
      } else if (sent.isOpen()
          && sent.sentUs < lostBeforeUs
          && receipt.lacks(sent.chunk.number())) {
        inFlightBytes -= sent.chunk.length();
        sent.lost = true;
        lostChunks++;
        repairs.add(sent);
        fates.onLost(sent);
      } else if (sent.isOpen() && sent.sentUs < lostBeforeUs) {
        departedBytes += sent.chunk.length();
      }
    }
    while (!inFlight.isEmpty() && inFlight.element().held) {
      inFlight.remove();
      acknowledged++;
    }
    Invariant.check(
        inFlight.isEmpty() ? inFlightBytes == 0 : inFlightBytes >= 0,
        "each chunk is counted into the window and out of it once");
  }

  void forEachOpen(Consumer<Sent> visit) {
    inFlight.stream().filter(Sent::isOpen).forEach(visit);
  }

  /** The oldest chunk of which the peer has yet to say whether it arrived. */
  @Nullable Sent oldestOpen() {
    for (Sent sent : inFlight) {
      if (sent.isOpen()) {
        return sent;
      }
    }
    return null;
  }

  /** Of a lane that is in order: how many chunks there will have been once the queue is empty. */
  long endNumber() {
    return endNumber;
  }

  /** How many chunks from the first the peer is known to hold. */
  long acknowledged() {
    return acknowledged;
  }

  int inFlightBytes() {
    return inFlightBytes;
  }

  long queuedBytes() {
    return queuedBytes;
  }

  /** Of the frames that the peer may not have whole yet. */
  long unfinishedBytes() {
    long bytes =
        queuedBytes + (inFlight.isEmpty() ? takenOfFirst : inFlight.element().chunk.offset());
    for (Sent sent : inFlight) {
      bytes += sent.chunk.length() + (sent.chunk.last() ? QUEUED_OVERHEAD_BYTES : 0);
    }
    return bytes;
  }

  /** Of all frames that were ever queued. */
  long addedBytes() {
    return addedBytes;
  }

  /** Of those, what has left the queue. */
  long takenBytes() {
    return addedBytes - queuedBytes;
  }

  boolean isIdle() {
    return queuedBytes == 0 && acknowledged == nextNumber;
  }

  boolean isUnused() {
    return endNumber == 0;
  }
}
