package harrow.cli.talk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.front.Json;
import java.io.ByteArrayOutputStream;

/** Gathers what a burst of events prints, so that it takes one write to standard output. */
final class Printer {
  /** What a pipe holds. More than this is written at once. */
  private static final int FULL_BYTES = 64 << 10;

  private final ByteArrayOutputStream held = new ByteArrayOutputStream();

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
      System.out.writeBytes(held.toByteArray());
      held.reset();
    }
  }

  private void flushIfFull() {
    if (held.size() >= FULL_BYTES) {
      flush();
    }
  }
}
