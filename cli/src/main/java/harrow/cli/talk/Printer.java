package harrow.cli.talk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.cli.front.Json;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;

/** Gathers what a burst of events prints, so that it takes one write to standard output. */
final class Printer {
  /** What a pipe holds. More than this is written before the next line. */
  static final int FULL_BYTES = 64 << 10;

  private final ByteArrayOutputStream held = new ByteArrayOutputStream();
  private final Consumer<byte[]> out;

  Printer() {
    this(new OutputPipe()::write);
  }

  Printer(Consumer<byte[]> out) {
    this.out = out;
  }

  void line(String text) {
    line(text.getBytes(System.out.charset()));
  }

  void line(ObjectNode json) {
    line(Json.line(json).getBytes(UTF_8));
  }

  synchronized void line(byte[] bytes) {
    raw(bytes);
    held.write('\n');
  }

  synchronized void raw(byte[] bytes) {
    if (held.size() >= FULL_BYTES) {
      flush();
    }
    held.writeBytes(bytes);
  }

  synchronized void flush() {
    if (held.size() > 0) {
      out.accept(take());
    }
  }

  /** Returns what it has gathered, for the caller to write. */
  synchronized byte[] take() {
    byte[] bytes = held.toByteArray();
    held.reset();
    return bytes;
  }
}
