package harrow.node.udp;

import harrow.crypto.Downcall;
import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Linux's sendmmsg: many datagrams for one call. Whoever they wake, such as a tunnel's program,
 * then finds them all at once. The offsets are those of 64-bit, little-endian Linux.
 */
final class BatchSender {
  interface Exit {
    /** The socket to send from now, or -1 if it is closed. */
    int socket();

    /** The kernel has not taken that one. The array is reused as soon as this returns. */
    void refused(Address to, byte[] datagram, int length);
  }

  /** So many are made in well under a millisecond, which is how late the first leaves. */
  static final int BATCH = 32;

  // A struct mmsghdr for each datagram, and then for each an iovec, a sockaddr and the data.
  private static final int HEADER_BYTES = 64;
  private static final int SOCKADDR = 16;
  private static final int DATA = SOCKADDR + Linux.SOCKADDR_BYTES;
  private static final int FIRST_SLOT = BATCH * HEADER_BYTES;

  private final long sendmmsg = Linux.function("sendmmsg");
  private final ByteBuffer memory =
      ByteBuffer.allocateDirect(FIRST_SLOT + BATCH * slotBytes(Protocol.MAX_DATAGRAM_BYTES))
          .order(ByteOrder.LITTLE_ENDIAN);
  private final long base = Downcall.addressOf(memory);
  private final Address[] peers = new Address[BATCH];
  private final byte[] refused = new byte[Protocol.MAX_DATAGRAM_BYTES];
  private final Exit exit;
  private int count;
  private int nextSlot = FIRST_SLOT;

  BatchSender(Exit exit) {
    this.exit = exit;
    for (int header = 0; header < FIRST_SLOT; header += HEADER_BYTES) {
      memory.putInt(header + Linux.NAME_LENGTH, Linux.SOCKADDR_BYTES);
      memory.putLong(header + Linux.VECTOR_LENGTH, 1);
    }
  }

  /** It leaves at the next {@link #flush}, or when the batch is full. */
  void add(Address to, byte[] datagram, int length) {
    int header = count * HEADER_BYTES;
    int slot = nextSlot;
    memory.put(slot + DATA, datagram, 0, length);
    memory.putLong(slot, base + slot + DATA).putLong(slot + Long.BYTES, length);
    Linux.putSockaddr(memory, slot + SOCKADDR, to);
    memory.putLong(header + Linux.NAME, base + slot + SOCKADDR);
    memory.putLong(header + Linux.VECTOR, base + slot);
    nextSlot += slotBytes(length);
    peers[count++] = to;
    if (count == BATCH) {
      flush();
    }
  }

  /** The kernel stops at a datagram that it refuses, so the rest take another call. */
  void flush() {
    for (int next = 0; next < count; next++) {
      long header = base + (long) next * HEADER_BYTES;
      next +=
          Math.max(
              0,
              Downcall.invoke(
                  sendmmsg, exit.socket(), header, count - next, Linux.MSG_DONTWAIT, 0));
      if (next < count) {
        handBack(next);
      }
    }
    count = 0;
    nextSlot = FIRST_SLOT;
  }

  private void handBack(int index) {
    int slot = (int) (memory.getLong(index * HEADER_BYTES + Linux.VECTOR) - base);
    int length = (int) memory.getLong(slot + Long.BYTES);
    memory.get(slot + DATA, refused, 0, length);
    exit.refused(peers[index], refused, length);
  }

  /** Slots lie end to end, so that a short burst touches little memory. */
  private static int slotBytes(int length) {
    return DATA + Math.ceilDiv(length, Long.BYTES) * Long.BYTES;
  }
}
