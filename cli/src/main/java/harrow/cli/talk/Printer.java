package harrow.cli.talk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.front.Json;
import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicLong;

/** Gathers what a burst of events prints, so that it takes one write to standard output. */
final class Printer {
  /** What a pipe holds. More than this is written at once. */
  private static final int FULL_BYTES = 64 << 10;

  private final ByteArrayOutputStream held = new ByteArrayOutputStream();
  private final FileChannel out = new FileOutputStream(FileDescriptor.out).getChannel();
  private final AtomicLong writtenBytes = new AtomicLong();
  private boolean failed;

  void line(String text) {
    line(text.getBytes(System.out.charset()));
  }

  void line(ObjectNode json) {
    line(Json.line(json).getBytes(UTF_8));
  }

  synchronized void line(byte[] bytes) {
    held.writeBytes(bytes);
    held.write('\n');
    flushIfFull();
  }

  synchronized void raw(byte[] bytes) {
    held.writeBytes(bytes);
    flushIfFull();
  }

  synchronized void flush() {
    if (held.size() > 0) {
      write(ByteBuffer.wrap(held.toByteArray()));
      held.reset();
    }
  }

  long writtenBytes() {
    return writtenBytes.get();
  }

  /** Whether all that was flushed has been written. */
  synchronized boolean isSound() {
    return !failed && !System.out.checkError();
  }

  /** Fails a write that waits for its reader, lest it succeed when nobody is left to note that. */
  void abort() {
    try {
      out.close();
    } catch (IOException _) {
      // The process is ending.
    }
  }

  private void write(ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        writtenBytes.addAndGet(out.write(bytes));
      }
    } catch (ClosedChannelException _) {
      failed = true;
    } catch (IOException _) {
      // System.out meets the same failure, and remembers it for the exit code.
      System.out.write(bytes.array(), bytes.position(), bytes.remaining());
    }
  }

  private void flushIfFull() {
    if (held.size() >= FULL_BYTES) {
      flush();
    }
  }
}
