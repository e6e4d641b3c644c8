package harrow.lab.linux;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Room for one packet outside the heap, which system calls are given by its bare address. Under the
 * lab's quick compiler, a memory segment's checks would cost as much as the call. Whoever passes
 * the address must keep this object.
 */
final class PacketBuffer {
  private final ByteBuffer bytes = ByteBuffer.allocateDirect(Tun.MTU);
  private final long address = MemorySegment.ofBuffer(bytes).address();

  long address() {
    return address;
  }

  void fill(byte[] packet) {
    bytes.put(0, packet);
  }

  byte[] copy(int length) {
    byte[] packet = new byte[length];
    bytes.get(0, packet);
    return packet;
  }
}
