package harrow.bridge;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import java.util.OptionalLong;

/** Asks Linux about a client's socket. Java alone cannot tell when its last bytes came. */
record TcpSocket(SocketChannel channel) implements Arrivals.Kernel {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  // The offsets of tcpi_state, tcpi_last_data_recv and tcpi_last_ack_recv in struct tcp_info.
  private static final int STATE = 0;
  private static final int LAST_DATA = 52;
  private static final int LAST_ACK = 56;

  private static final int ESTABLISHED = 1;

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
    return info().map(info -> Math.max(0, info.get(JAVA_INT, LAST_DATA) - STEPS_MS)).orElse(0L);
  }

  /** Every segment but a reset bears an acknowledgement, the one that closes too. */
  @Override
  public OptionalLong brokenMs() {
    return info().stream()
        .mapToLong(info ->
            info.get(JAVA_BYTE, STATE) == ESTABLISHED
                ? 0
                : Integer.toUnsignedLong(info.get(JAVA_INT, LAST_ACK)) + STEPS_MS)
        .findAny();
  }

  private Optional<MemorySegment> info() {
    if (!channel.isOpen()) {
      return Optional.empty();
    }
    try (Arena arena = Arena.ofConfined()) {
      int socket =
          (Integer) Class.forName("sun.nio.ch.SelChImpl").getMethod("getFDVal").invoke(channel);
      MemorySegment info = arena.allocate(LAST_ACK + Integer.BYTES, Integer.BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, (int) info.byteSize());
      int failed = (int) GETSOCKOPT.invokeExact(socket, IPPROTO_TCP, TCP_INFO, info, length);
      return failed == 0
          ? Optional.of(MemorySegment.ofArray(info.toArray(JAVA_INT)))
          : Optional.empty();
    } catch (Throwable notExported) {
      return Optional.empty();
    }
  }
}
