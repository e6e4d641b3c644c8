package harrow.cli.talk;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import harrow.crypto.Downcall;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;

/** What can be known of the program that reads standard output. */
final class OutputPipe {
  private static final int S_IFMT = 0xF000;
  private static final int S_IFIFO = 0x1000;

  private final boolean isPipe = isPipe();
  private final FileInputStream descriptor = new FileInputStream(FileDescriptor.out);

  private static boolean isPipe() {
    try {
      return ((int) Files.getAttribute(Path.of("/proc/self/fd/1"), "unix:mode") & S_IFMT)
          == S_IFIFO;
    } catch (IOException _) {
      return false;
    }
  }

  /** It is 0 for a file or a terminal. */
  long unreadBytes() {
    try {
      return isPipe ? descriptor.available() : 0;
    } catch (IOException closed) {
      return Long.MAX_VALUE;
    }
  }

  /** Asked for no events, poll(2) reports only that the other end is closed. */
  boolean hasReader() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment poll = Linker.nativeLinker().defaultLookup().findOrThrow("poll");
      return Downcall.invoke(poll, arena.allocateFrom(JAVA_INT, 1, 0).address(), 1, 0, 0, 0) == 0;
    }
  }
}
