package harrow.security.fuzz;

import java.util.Arrays;
import java.util.List;

/** A fuzzer's input, read as a row of decisions. Past its end, every one is the first option. */
public final class Choices {
  private final byte[] input;
  private int position;

  public Choices(byte[] input) {
    this.input = input;
  }

  public boolean remain() {
    return position < input.length;
  }

  /** The bound is at most 256. */
  public int below(int bound) {
    return remain() ? (input[position++] & 0xff) % bound : 0;
  }

  public <T> T oneOf(List<T> options) {
    return options.get(below(Math.min(256, options.size())));
  }

  /** A length, and as many bytes. */
  public byte[] chunk() {
    int length = below(256);
    length = Math.min(length, input.length - position);
    position += length;
    return Arrays.copyOfRange(input, position - length, position);
  }
}
