package harrow.lab.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The few system calls that Java lacks. Each returns a negative number on failure, as in C. */
final class Libc {
  // A downcall costs tens of milliseconds to link, so each kind is linked on first use.
  private static final class Processes {
    static final MethodHandle SETPRIORITY =
        link("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    static final MethodHandle KILL =
        link("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
  }

  private static final class Files {
    static final FunctionDescriptor TRANSFER =
        FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG);
    static final MethodHandle READ = link("read", TRANSFER);
    static final MethodHandle WRITE = link("write", TRANSFER);
    static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    static final MethodHandle OPEN =
        link(
            "open",
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    static final MethodHandle IOCTL =
        link(
            "ioctl",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
            Linker.Option.firstVariadicArg(2));
    static final MethodHandle PPOLL =
        link("ppoll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS));
  }

  private static final class Sockets {
    static final MethodHandle SOCKET =
        link("socket", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
    static final MethodHandle SETSOCKOPT =
        link(
            "setsockopt",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
    static final MethodHandle SENDTO =
        link(
            "sendto",
            FunctionDescriptor.of(
                JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));
  }

  private Libc() {}

  static int kill(int pid, int signal) {
    try {
      return (int) Processes.KILL.invokeExact(pid, signal);
    } catch (Throwable e) {
      throw new LinkageError("kill", e);
    }
  }

  /** Of one thread, or of the caller if its id is 0. */
  static int setpriority(int thread, int niceness) {
    try {
      return (int) Processes.SETPRIORITY.invokeExact(0, thread, niceness);
    } catch (Throwable e) {
      throw new LinkageError("setpriority", e);
    }
  }

  static int open(MemorySegment path, int flags) {
    try {
      return (int) Files.OPEN.invokeExact(path, flags);
    } catch (Throwable e) {
      throw new LinkageError("open", e);
    }
  }

  static int ioctl(int fd, long request, MemorySegment argument) {
    try {
      return (int) Files.IOCTL.invokeExact(fd, request, argument);
    } catch (Throwable e) {
      throw new LinkageError("ioctl", e);
    }
  }

  static long read(int fd, PacketBuffer into, long length) {
    try {
      return (long) Files.READ.invokeExact(fd, into.address(), length);
    } catch (Throwable e) {
      throw new LinkageError("read", e);
    }
  }

  static long write(int fd, PacketBuffer from, long length) {
    try {
      return (long) Files.WRITE.invokeExact(fd, from.address(), length);
    } catch (Throwable e) {
      throw new LinkageError("write", e);
    }
  }

  static int ppoll(MemorySegment oneDescriptor, MemorySegment timeout) {
    try {
      return (int) Files.PPOLL.invokeExact(oneDescriptor, 1L, timeout, MemorySegment.NULL);
    } catch (Throwable e) {
      throw new LinkageError("ppoll", e);
    }
  }

  static int close(int fd) {
    try {
      return (int) Files.CLOSE.invokeExact(fd);
    } catch (Throwable e) {
      throw new LinkageError("close", e);
    }
  }

  static int socket(int family, int type, int protocol) {
    try {
      return (int) Sockets.SOCKET.invokeExact(family, type, protocol);
    } catch (Throwable e) {
      throw new LinkageError("socket", e);
    }
  }

  static int setsockopt(int fd, int level, int option, MemorySegment value) {
    try {
      return (int) Sockets.SETSOCKOPT.invokeExact(fd, level, option, value, (int) value.byteSize());
    } catch (Throwable e) {
      throw new LinkageError("setsockopt", e);
    }
  }

  static long sendto(int fd, PacketBuffer from, long length, PacketBuffer to, int toLength) {
    try {
      return (long)
          Sockets.SENDTO.invokeExact(fd, from.address(), length, 0, to.address(), toLength);
    } catch (Throwable e) {
      throw new LinkageError("sendto", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle link(String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }
}
