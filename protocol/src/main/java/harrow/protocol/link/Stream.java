package harrow.protocol.link;

import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;

/** Both halves of a link's stream in one epoch. A reset replaces it (L1). */
final class Stream {
  /** Overflow resets the link. The groups' own windows keep honest traffic well below it. */
  private static final long MAX_QUEUED_BYTES = 12 << 20;

  /** With this much queued, nothing is added that another node's frames could multiply (V15). */
  static final int FLOODED_BYTES = 2 << 20;

  /** With this much queued, the groups are asked to keep their messages. */
  static final int BACKLOG_BYTES = 2 << 10;

  final long epoch;
  final Outbound outbound;
  final Inbound inbound = new Inbound();
  private boolean overflowed;
  private boolean backlogged;

  Stream(long epoch, RoundTrip roundTrip, Window window) {
    this.epoch = epoch;
    outbound = new Outbound(roundTrip, window);
  }

  void add(byte[] frame, Urgency urgency) {
    overflowed |= outbound.queuedBytes() > MAX_QUEUED_BYTES;
    if (!overflowed) {
      outbound.add(frame, urgency);
    }
  }

  /** Takes the segments that follow a header, and returns whether there were any. */
  boolean take(Header header, byte[] packet, Reader rest) {
    if (header.segment() == Header.NONE && header.spare() == Header.NONE) {
      return false;
    }
    int spareBytes = header.spareBytes();
    MalformedException.require(spareBytes <= rest.remaining(), "cut short");
    inbound.add(header.spare(), packet, rest.position(), spareBytes);
    inbound.add(
        header.segment(), packet, rest.position() + spareBytes, rest.remaining() - spareBytes);
    return true;
  }

  /** After sending. Returns whether a backlog has cleared. What is held on purpose is none. */
  boolean reviewBacklog(boolean heldOnPurpose) {
    boolean cleared = backlogged && outbound.queuedBytes() < BACKLOG_BYTES;
    backlogged = !heldOnPurpose && outbound.queuedBytes() >= BACKLOG_BYTES;
    return cleared;
  }

  boolean isBacklogged() {
    return backlogged;
  }

  boolean hasOverflowed() {
    return overflowed;
  }

  boolean isInUse() {
    return !outbound.isUnused() || !inbound.isUnused();
  }
}
