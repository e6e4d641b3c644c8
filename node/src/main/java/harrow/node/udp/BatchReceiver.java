package harrow.node.udp;

import harrow.crypto.Downcall;
import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.DatagramChannel;
import java.time.Instant;
import java.util.Optional;

/**
 * Linux's recvmmsg: many datagrams for one call, each with the time at which it came, which Java's
 * own channels cannot tell. The offsets are those of 64-bit, little-endian Linux.
 */
final class BatchReceiver implements Receiver {
  private static final int BATCH = 16;

  private static final int SOL_SOCKET = 1;
  private static final int SO_TIMESTAMP = 29;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int AF_INET = 2;

  // struct mmsghdr
  private static final int NAME = 0;
  private static final int NAME_LENGTH = 8;
  private static final int VECTOR = 16;
  private static final int VECTOR_LENGTH = 24;
  private static final int CONTROL = 32;
  private static final int CONTROL_LENGTH = 40;
  private static final int RECEIVED_LENGTH = 56;
  private static final int HEADER_BYTES = 64;

  // What a header points to: an iovec, a sockaddr_in or _in6, a cmsghdr with a timeval, the data.
  private static final int IOVEC = 0;
  private static final int SOCKADDR = 16;
  private static final int PORT = SOCKADDR + 2;
  private static final int IPV4 = SOCKADDR + 4;
  private static final int IPV6 = SOCKADDR + 8;
  private static final int CMSGHDR = 48;
  private static final int SECONDS = CMSGHDR + 16;
  private static final int MICROS = CMSGHDR + 24;
  private static final int DATA = 80;
  private static final int SLOT_BYTES = 1536;

  private final MemorySegment recvmmsg = function("recvmmsg");
  private final ByteBuffer memory =
      ByteBuffer.allocateDirect(BATCH * (HEADER_BYTES + SLOT_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
  private final long base = MemorySegment.ofBuffer(memory).address();
  private final byte[] datagram = new byte[Protocol.MAX_DATAGRAM_BYTES];
  private final int socket;

  private BatchReceiver(int socket) {
    this.socket = socket;
    // If this is refused, no datagram bears a time, and each counts as just come.
    memory.putInt(0, 1);
    Downcall.invoke(function("setsockopt"), socket, SOL_SOCKET, SO_TIMESTAMP, base, Integer.BYTES);
    for (int i = 0; i < BATCH; i++) {
      int header = i * HEADER_BYTES;
      int slot = slotOf(i);
      memory.putLong(header + NAME, base + slot + SOCKADDR);
      memory.putLong(header + VECTOR, base + slot + IOVEC).putLong(header + VECTOR_LENGTH, 1);
      memory.putLong(header + CONTROL, base + slot + CMSGHDR);
      memory.putLong(slot + IOVEC, base + slot + DATA);
      memory.putLong(slot + IOVEC + Long.BYTES, datagram.length);
      rearm(header);
    }
  }

  /** Empty unless this JVM exports sun.nio.ch, which alone knows the channel's descriptor. */
  static Optional<Receiver> on(DatagramChannel channel) {
    try {
      Object socket = Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
      return Optional.of(new BatchReceiver((Integer) socket));
    } catch (ReflectiveOperationException _) {
      return Optional.empty();
    }
  }

  @Override
  public int receive(int max, Sink sink) {
    Instant now = Instant.now();
    long nowUs = now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    int total = 0;
    for (int count = BATCH; count == BATCH && total < max; total += count) {
      // An unconnected socket hears of no errors, so a failure means that nothing is there.
      count = Math.max(0, Downcall.invoke(recvmmsg, socket, base, BATCH, MSG_DONTWAIT, 0));
      for (int i = 0; i < count; i++) {
        int header = i * HEADER_BYTES;
        int slot = slotOf(i);
        int length = memory.getInt(header + RECEIVED_LENGTH);
        long ageUs = memory.getLong(header + CONTROL_LENGTH) == 0 ? 0 : nowUs - cameUs(slot);
        rearm(header);
        memory.get(slot + DATA, datagram, 0, length);
        sink.take(sender(slot), datagram, length, ageUs);
      }
    }
    return total;
  }

  private long cameUs(int slot) {
    return memory.getLong(slot + SECONDS) * 1_000_000 + memory.getLong(slot + MICROS);
  }

  private Address sender(int slot) {
    int port = Character.reverseBytes(memory.getChar(slot + PORT));
    return memory.getChar(slot + SOCKADDR) == AF_INET
        ? Address.v4(Integer.reverseBytes(memory.getInt(slot + IPV4)), port)
        : new Address(
            Long.reverseBytes(memory.getLong(slot + IPV6)),
            Long.reverseBytes(memory.getLong(slot + IPV6 + Long.BYTES)),
            port);
  }

  /** The kernel has replaced the room for the address and the time by what it used. */
  private void rearm(int header) {
    memory.putInt(header + NAME_LENGTH, CMSGHDR - SOCKADDR);
    memory.putLong(header + CONTROL_LENGTH, DATA - CMSGHDR);
  }

  private static int slotOf(int index) {
    return BATCH * HEADER_BYTES + index * SLOT_BYTES;
  }

  private static MemorySegment function(String name) {
    return Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }
}
