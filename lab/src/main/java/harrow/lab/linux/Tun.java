package harrow.lab.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** A tun device, which hands over the IP packets routed to it and takes others. One thread each. */
public final class Tun implements AutoCloseable {
  public static final int MTU = 1500;

  private static final int READ_WRITE_NONBLOCK_CLOEXEC = 0x2 | 0x800 | 0x80000;
  private static final long TUNSETIFF = 0x400454caL;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final short POLLIN = 1;

  private final Arena arena = Arena.ofAuto();
  private final PacketBuffer buffer = new PacketBuffer();
  private final MemorySegment pollDescriptor = arena.allocate(8, 8);
  private final MemorySegment timeout = arena.allocate(16, 8);
  private final int fd;

  /** Creates the device, which lasts until it is closed or the process ends. */
  public Tun(String name) {
    fd = Libc.open(arena.allocateFrom("/dev/net/tun"), READ_WRITE_NONBLOCK_CLOEXEC);
    MemorySegment request = arena.allocate(40, 8);
    request.setString(0, name);
    request.set(JAVA_SHORT, 16, IFF_TUN_NO_PI);
    if (fd < 0 || Libc.ioctl(fd, TUNSETIFF, request) < 0) {
      throw new MachineException("cannot make a tun device: check that /dev/net/tun is writable");
    }
    pollDescriptor.set(JAVA_INT, 0, fd);
    pollDescriptor.set(JAVA_SHORT, 4, POLLIN);
  }

  /** The next packet, or null if none is waiting. */
  public byte @Nullable [] read() {
    long length = Libc.read(fd, buffer, MTU);
    return length <= 0 ? null : buffer.copy((int) length);
  }

  /** Gives the kernel a packet as if it had arrived on this device. */
  public void write(byte[] packet) {
    buffer.fill(packet);
    if (Libc.write(fd, buffer, packet.length) < 0) {
      throw new MachineException("a tun device refused a packet");
    }
  }

  /** Sleeps until a packet is waiting, or the time is up. */
  public void awaitPacket(long timeoutUs) {
    timeout.set(JAVA_LONG, 0, timeoutUs / 1_000_000);
    timeout.set(JAVA_LONG, 8, timeoutUs % 1_000_000 * 1000);
    Libc.ppoll(pollDescriptor, timeout);
  }

  @Override
  public void close() {
    Libc.close(fd);
  }
}
