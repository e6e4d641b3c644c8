package harrow.node.udp;

import harrow.crypto.Downcall;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Linux's socket options that Java has no name for. */
final class SocketOptions {
  /** A struct sock_filter of classic BPF: {@code ret #0}. */
  private static final long RETURN_ZERO = 0x06;

  // Behind the option's value: that program, a length, and an empty msghdr.
  private static final int PROGRAM = 64;
  private static final int LENGTH = 72;
  private static final int MESSAGE = 80;

  private final long setsockopt = Linux.function("setsockopt");
  private final long getsockopt = Linux.function("getsockopt");
  private final long recvmsg = Linux.function("recvmsg");
  private final ByteBuffer memory = ByteBuffer.allocateDirect(144).order(ByteOrder.LITTLE_ENDIAN);
  private final long base = Downcall.addressOf(memory);

  /** Returns whether the kernel took it. */
  boolean set(int socket, int level, int option, int value) {
    memory.putInt(0, value);
    return Downcall.invoke(setsockopt, socket, level, option, base, Integer.BYTES) == 0;
  }

  /** The same for an option that takes a program, which is given one that always answers 0. */
  boolean attachZero(int socket, int option) {
    memory.putLong(PROGRAM, RETURN_ZERO).putLong(0, 1).putLong(Long.BYTES, base + PROGRAM);
    return Downcall.invoke(setsockopt, socket, Linux.SOL_SOCKET, option, base, 2 * Long.BYTES) == 0;
  }

  /** One of the figures of SO_MEMINFO, or 0 if the kernel does not tell. */
  long memoryFigure(int socket, int index) {
    memory.putInt(LENGTH, (index + 1) * Integer.BYTES).putInt(index * Integer.BYTES, 0);
    Downcall.invoke(getsockopt, socket, Linux.SOL_SOCKET, Linux.SO_MEMINFO, base, base + LENGTH);
    return Integer.toUnsignedLong(memory.getInt(index * Integer.BYTES));
  }

  /** Empties the socket's queue of errors, and returns whether it had any. */
  boolean takeErrors(int socket) {
    boolean any = false;
    int flags = Linux.MSG_ERRQUEUE | Linux.MSG_DONTWAIT;
    while (Downcall.invoke(recvmsg, socket, base + MESSAGE, flags, 0, 0) >= 0) {
      any = true;
    }
    return any;
  }
}
