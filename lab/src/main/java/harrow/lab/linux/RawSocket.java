package harrow.lab.linux;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Sends whole IPv4 packets as they are. One thread at a time; it lasts as long as the process. */
public final class RawSocket {
  /** Tells nftables that a packet is passing for the second time. */
  public static final int MARK = 0x4877;

  private static final short AF_INET = 2;
  private static final int SOCK_RAW_CLOEXEC = 3 | 0x80000;
  private static final int IPPROTO_RAW = 255;
  private static final int SOL_SOCKET = 1;
  private static final int SO_SNDBUFFORCE = 32;
  private static final int SO_MARK = 36;
  private static final int SEND_BUFFER_BYTES = 4 << 20;
  private static final int DESTINATION_AT = 16;

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment buffer = arena.allocate(Tun.MTU, 8);
  private final MemorySegment destination = arena.allocate(16, 8);
  private final int fd = Libc.socket(AF_INET, SOCK_RAW_CLOEXEC, IPPROTO_RAW);

  public RawSocket() {
    if (fd < 0 || set(SO_MARK, MARK) < 0) {
      throw new MachineException("cannot open a raw socket: run as root");
    }
    // Refused in a user namespace, where the default has to do.
    var _ = set(SO_SNDBUFFORCE, SEND_BUFFER_BYTES);
    destination.set(JAVA_SHORT, 0, AF_INET);
  }

  /** A packet that has no route is lost, as it would have been without the detour. */
  public void send(byte[] packet) {
    MemorySegment.copy(packet, 0, buffer, JAVA_BYTE, 0, packet.length);
    MemorySegment.copy(packet, DESTINATION_AT, destination, JAVA_BYTE, 4, 4);
    Libc.sendto(fd, buffer, packet.length, destination);
  }

  private int set(int option, int value) {
    return Libc.setsockopt(fd, SOL_SOCKET, option, arena.allocateFrom(JAVA_INT, value));
  }
}
