package harrow.bridge;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;

/** Asks Linux about a client's socket. Java alone cannot tell when its last bytes came. */
record TcpSocket(SocketChannel channel) implements Arrivals.Kernel {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  /** The offset of tcpi_last_data_recv in struct tcp_info. */
  private static final int LAST_DATA = 52;

  /** The kernel's clock and the bridge's each move in steps of up to 10 ms. */
  private static final long STEPS_MS = 20;

  private static final MethodHandle GETSOCKOPT =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

  @Override
  public long unreadBytes() {
    try {
      return channel.socket().getInputStream().available();
    } catch (IOException closed) {
      return 0;
    }
  }

  @Override
  public long quietMs() {
    if (!channel.isOpen()) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      int socket =
          (Integer) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
      MemorySegment info = arena.allocate(LAST_DATA + Integer.BYTES, Integer.BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, (int) info.byteSize());
      int failed = (int) GETSOCKOPT.invokeExact(socket, IPPROTO_TCP, TCP_INFO, info, length);
      return failed == 0 ? Math.max(0, info.get(JAVA_INT, LAST_DATA) - STEPS_MS) : 0;
    } catch (Throwable notExported) {
      return 0;
    }
  }
}
