package harrow.lab.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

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
  private final PacketBuffer buffer = new PacketBuffer();
  private final PacketBuffer destination = new PacketBuffer();
  private final byte[] socketAddress = new byte[16];
  private final int fd = Libc.socket(AF_INET, SOCK_RAW_CLOEXEC, IPPROTO_RAW);

  public RawSocket() {
    if (fd < 0 || set(SO_MARK, MARK) < 0) {
      throw new MachineException("cannot open a raw socket: run as root");
    }
    // Refused in a user namespace, where the default has to do.
    var _ = set(SO_SNDBUFFORCE, SEND_BUFFER_BYTES);
    ByteBuffer.wrap(socketAddress).order(ByteOrder.nativeOrder()).putShort(AF_INET);
  }

  /** A packet that has no route is lost, as it would have been without the detour. */
  public void send(byte[] packet) {
    buffer.fill(packet);
    System.arraycopy(packet, DESTINATION_AT, socketAddress, 4, 4);
    destination.fill(socketAddress);
    Libc.sendto(fd, buffer, packet.length, destination, socketAddress.length);
  }

  private int set(int option, int value) {
    return Libc.setsockopt(fd, SOL_SOCKET, option, arena.allocateFrom(JAVA_INT, value));
  }
}
