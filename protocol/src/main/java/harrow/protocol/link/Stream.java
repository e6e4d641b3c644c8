package harrow.protocol.link;

import harrow.protocol.station.Promised;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A link's three lanes in one epoch, which a reset replaces (L1). Express frames arrive in order,
 * and may overtake all but the preamble. Control frames arrive in order, and may overtake messages.
 * Messages arrive in any order, but never before a control frame that was queued ahead of them.
 */
final class Stream {
  /** Overflow resets the link. The groups' own windows keep honest traffic well below it. */
  private static final long MAX_QUEUED_BYTES = 12 << 20;

  /** With this much queued, nothing is added that another node's frames could multiply (V15). */
  private static final int FLOODED_BYTES = 512 << 10;

  private static final int SMALL_REPLY_BYTES = 2 << 10;

  /** Beyond this many keys of notes, which have had their turn is forgotten. */
  private static final int MAX_SERVED = 1024;

  final long epoch;
  final Outbound expressOut = new Outbound(Lane.EXPRESS);
  final Outbound controlOut = new Outbound(Lane.CONTROL);
  final Outbound messagesOut = new Outbound(Lane.MESSAGES);

  /** Chunks that would be worth sending a second time, before any loss is known. */
  final ArrayDeque<Outbound.Sent> copies = new ArrayDeque<>(0);

  final Repeats repeats = new Repeats();
  final UnreliableFrames unreliable = new UnreliableFrames();
  final GroupQueues deferred = new GroupQueues();

  private final Inbound expressIn = new Inbound(true);
  private final Inbound controlIn = new Inbound(true);
  private final Inbound messagesIn = new Inbound(false);
  private final Fragments fragments = new Fragments();

  /** Small frames that wait for a packet, each of which a later one of its key replaces. */
  private final SequencedMap<Long, Supplier<byte[]>> notes = new LinkedHashMap<>();

  /** The keys that have had a turn since notes began to wait for theirs, or null if none wait. */
  private @Nullable Set<Long> served;

  private long notesTurnBytes;
  private boolean hadPreamble;
  private boolean askedToNest;
  private boolean agreedToNest;
  private long controlDelivered;
  private boolean overflowed;
  private long markedUs;
  private long markedBytes;
  private long controlReplyBytes;

  /** How many holds the peer has yet to end, and how many bytes had gone before the first. */
  private int holds;

  private long bytesBeforeHold;

  /** How many bytes of messages must have left before the last that has a deadline has (L12). */
  private long hurriedBytes;

  Stream(long epoch) {
    this.epoch = epoch;
  }

  void add(byte[] frame, Urgency urgency) {
    overflowed |= queuedBytes() > MAX_QUEUED_BYTES;
    if (overflowed) {
      return;
    }
    if (urgency.takesMessageLane()) {
      messagesOut.add(frame, urgency, controlOut.endNumber());
    } else if (urgency == Urgency.EXPRESS) {
      expressOut.add(frame, urgency, 0);
    } else {
      // What a note says should not be overtaken by a frame that, say, takes leave.
      if (urgency != Urgency.ROUTINE) {
        releaseNotes(Long.MAX_VALUE);
      }
      controlOut.add(frame, urgency, expressOut.endNumber());
    }
  }

  void defer(String group, GroupQueues.Waiting waiting) {
    overflowed |= queuedBytes() + deferred.bytes() > MAX_QUEUED_BYTES;
    if (!overflowed) {
      deferred.add(group, waiting);
    }
  }

  /** L17: whether a deferred frame may leave. It is never queued ahead of another frame. */
  boolean hasDeferredReady(int windowBytes) {
    return deferred.isReady(controlOut.inFlightBytes())
        && controlOut.isClear(windowBytes)
        && !fillsPeersHold();
  }

  void takeDeferred() {
    if (!askedToNest && deferred.isContended()) {
      askedToNest = true;
      add(Fragments.CAN_YOU_NEST, Urgency.ROUTINE);
    }
    GroupQueues.Waiting next = deferred.next();
    if (next.key() instanceof Long key) {
      post(key, next::frame);
    } else {
      add(next.frame(), next.urgency());
    }
  }

  /** As in FQ-CoDel, the note of a quiet group does not wait for a whole round of the busy ones. */
  void post(long key, Supplier<byte[]> note) {
    if (served != null && !served.contains(key) && !notes.containsKey(key)) {
      notes.putFirst(key, note);
    } else {
      notes.put(key, note);
    }
  }

  boolean hasNotes() {
    return !notes.isEmpty();
  }

  /** Whether the last notes have left, and as much of whatever messages were behind them. */
  boolean isNotesTurn() {
    return messagesOut.queuedBytes() == 0 || messagesOut.takenBytes() >= notesTurnBytes;
  }

  /**
   * They go first: every group on the link stands still while its acknowledgements wait. Returns
   * their bytes.
   */
  long releaseNotes(long enoughBytes) {
    long before = messagesOut.addedBytes();
    while (hasNotes() && messagesOut.addedBytes() - before < enoughBytes) {
      Map.Entry<Long, Supplier<byte[]>> first = notes.pollFirstEntry();
      messagesOut.addFirst(first.getValue().get(), controlOut.endNumber());
      if (served != null) {
        served.add(first.getKey());
      }
    }
    if (!hasNotes()) {
      served = null;
    } else if (served == null || served.size() > MAX_SERVED) {
      served = new HashSet<>();
    }
    long bytes = messagesOut.addedBytes() - before;
    notesTurnBytes = Math.max(notesTurnBytes, messagesOut.takenBytes() + 2 * bytes);
    return bytes;
  }

  void take(Chunk chunk) {
    switch (chunk.lane()) {
      case EXPRESS -> expressIn.add(chunk);
      case CONTROL -> controlIn.add(chunk);
      case MESSAGES -> messagesIn.add(chunk);
    }
  }

  /** How many chunks the peer is known to have handed over, of the lane that this one waits for. */
  long deliveredBefore(Lane lane) {
    if (lane != Lane.MESSAGES) {
      return expressOut.acknowledged();
    }
    // A control chunk that the peer holds may yet be waiting for an express one.
    return expressOut.isIdle() ? controlOut.acknowledged() : 0;
  }

  /** The next frame for the layers above. Messages go first where they may, as they were first. */
  byte @Nullable [] nextFrame() {
    for (byte[] next = nextOfLanes(); next != null; next = nextOfLanes()) {
      if (Arrays.equals(next, Fragments.I_CAN_NEST)) {
        deferred.onPeerNests();
      } else if (!agreedToNest
          && Arrays.equals(next, Fragments.CAN_YOU_NEST)
          && !controlOut.isUnused()) {
        agreedToNest = true;
        add(Fragments.I_CAN_NEST, Urgency.ROUTINE);
      } else if (fragments.take(next) instanceof byte[] frame) {
        return frame;
      }
    }
    return null;
  }

  private byte @Nullable [] nextOfLanes() {
    byte[] frame = messagesIn.nextFrame(controlDelivered);
    frame = frame != null || !hadPreamble ? frame : expressIn.nextFrame(0);
    if (frame == null) {
      frame = controlIn.nextFrame(expressIn.expected());
      hadPreamble |= frame != null;
    }
    if (frame == null && !controlIn.hasWholeFrames() && controlDelivered < controlIn.expected()) {
      controlDelivered = controlIn.expected();
      return messagesIn.nextFrame(controlDelivered);
    }
    return frame;
  }

  Header.Receipts receipts() {
    return new Header.Receipts(controlIn.receipt(), messagesIn.receipt(), expressIn.receipt());
  }

  boolean isReady(int windowBytes) {
    return expressOut.isReady(windowBytes)
        || controlOut.isReady(windowBytes)
        || messagesOut.isReady(windowBytes)
        || hasDeferredReady(windowBytes);
  }

  void hurry() {
    hurriedBytes = messagesOut.addedBytes();
  }

  /** Whether messages with a deadline have yet to leave, or some that were lost. */
  boolean isHurried() {
    return messagesOut.takenBytes() < hurriedBytes || messagesOut.hasRepairs();
  }

  boolean hasRepairs() {
    return expressOut.hasRepairs() || controlOut.hasRepairs() || messagesOut.hasRepairs();
  }

  boolean hasGap() {
    return expressIn.hasGap() || controlIn.hasGap() || messagesIn.hasGap();
  }

  long heldBytes() {
    return (long) expressIn.heldBytes()
        + controlIn.heldBytes()
        + messagesIn.heldBytes()
        + fragments.heldBytes();
  }

  long queuedBytes() {
    return expressOut.queuedBytes() + controlOut.queuedBytes() + messagesOut.queuedBytes();
  }

  /** A frame of the peer's has been acted on. Before it, so much was queued in the control lane. */
  void countReplies(long queuedBefore) {
    long added = controlOut.queuedBytes() - queuedBefore;
    // A large one is a tail or an install. Those stop at a flooded link, and honest trees need
    // them.
    controlReplyBytes =
        Math.min(controlReplyBytes, queuedBefore)
            + (added > 0 && added <= SMALL_REPLY_BYTES ? added : 0);
  }

  long replyBytes() {
    return expressOut.queuedBytes() + Math.min(controlReplyBytes, controlOut.queuedBytes());
  }

  int inFlightBytes() {
    return expressOut.inFlightBytes() + controlOut.inFlightBytes() + messagesOut.inFlightBytes();
  }

  boolean isFlooded() {
    return queuedBytes() > FLOODED_BYTES || fillsPeersHold();
  }

  void beginHold() {
    if (holds++ == 0) {
      // The frame that begins it may overtake every other that has not arrived.
      bytesBeforeHold = addedBytes() - controlOut.unfinishedBytes() - messagesOut.unfinishedBytes();
    }
  }

  void endHold() {
    holds = Math.max(0, holds - 1);
  }

  boolean isHeld() {
    return holds > 0;
  }

  /** What the peer holds back has left this queue, and must be bounded as if it had not (R1). */
  boolean fillsPeersHold() {
    return holds > 0 && addedBytes() - bytesBeforeHold > FLOODED_BYTES;
  }

  private long addedBytes() {
    return controlOut.addedBytes() + messagesOut.addedBytes();
  }

  /** Whether a message frame that was queued some seconds ago has yet to arrive. */
  boolean isBehind(long nowUs) {
    if (nowUs - markedUs < Promised.DEEPEST_QUEUE_US) {
      return false;
    } else if (messagesOut.addedBytes() - messagesOut.unfinishedBytes() < markedBytes) {
      return true;
    }
    markedUs = nowUs;
    markedBytes = messagesOut.addedBytes();
    return false;
  }

  boolean hasOverflowed() {
    return overflowed;
  }

  /** Whether all that was sent has arrived. */
  boolean isIdle() {
    return expressOut.isIdle()
        && controlOut.isIdle()
        && messagesOut.isIdle()
        && notes.isEmpty()
        && deferred.bytes() == 0;
  }

  boolean isInUse() {
    return !controlOut.isUnused()
        || !controlIn.isUnused()
        || !messagesIn.isUnused()
        || !expressIn.isUnused();
  }
}
