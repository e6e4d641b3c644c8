package harrow.cli.talk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import harrow.crypto.Downcall;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Standard output, and what can be known of the program that reads it. */
final class OutputPipe {
  private static final int S_IFMT = 0xF000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFSOCK = 0xC000;
  private static final int SIOCOUTQ = 0x5411;
  private static final int POLLERR = 0x8;
  private static final int REVENTS_OFFSET = 6;

  private final int type = type();
  private final FileInputStream descriptor = new FileInputStream(FileDescriptor.out);
  private final FileChannel out = new FileOutputStream(FileDescriptor.out).getChannel();
  private volatile boolean failed;

  private static int type() {
    try {
      return (int) Files.getAttribute(Path.of("/proc/self/fd/1"), "unix:mode") & S_IFMT;
    } catch (IOException _) {
      return 0;
    }
  }

  /** Whether what is written waits for a reader. Some parents, such as Node.js, give a socket. */
  boolean isPipe() {
    return type == S_IFIFO || type == S_IFSOCK;
  }

  /** Returns whether this and all before it was written. */
  boolean write(byte[] text) {
    ByteBuffer bytes = ByteBuffer.wrap(text);
    try {
      while (bytes.hasRemaining()) {
        out.write(bytes);
      }
    } catch (ClosedChannelException _) {
      failed = true;
    } catch (IOException _) {
      // System.out meets the same failure, and remembers it for the exit code.
      System.out.write(text, bytes.position(), bytes.remaining());
      failed |= System.out.checkError();
    }
    return !failed;
  }

  /** Fails a write that waits for its reader, lest it succeed when nobody is left to note that. */
  void abort() {
    try {
      out.close();
    } catch (IOException _) {
      // The process is ending.
    }
  }

  /** It is never too low, and it is 0 once all has been read. */
  long unreadBytes() {
    try {
      return type == S_IFSOCK ? unreadInSocket() : descriptor.available();
    } catch (IOException closed) {
      return Long.MAX_VALUE;
    }
  }

  private static long unreadInSocket() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocate(JAVA_INT);
      boolean isKnown = Downcall.invoke(Libc.IOCTL, 1, SIOCOUTQ, bytes.address(), 0, 0) == 0;
      // A reader that closes its socket discards what it had not read, and leaves an error.
      return isKnown && (poll() & POLLERR) == 0 ? bytes.get(JAVA_INT, 0) : Long.MAX_VALUE;
    }
  }

  boolean hasReader() {
    return poll() == 0;
  }

  /** Asked for no events, poll(2) reports only that the other end is closed. */
  private static int poll() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment request = arena.allocateFrom(JAVA_INT, 1, 0);
      var _ = Downcall.invoke(Libc.POLL, request.address(), 1, 0, 0, 0);
      return request.get(JAVA_SHORT, REVENTS_OFFSET);
    }
  }

  /** They are looked up at their first use, which most runs never make. */
  private static final class Libc {
    static final MemorySegment POLL = Linker.nativeLinker().defaultLookup().findOrThrow("poll");
    static final MemorySegment IOCTL = Linker.nativeLinker().defaultLookup().findOrThrow("ioctl");
  }
}
