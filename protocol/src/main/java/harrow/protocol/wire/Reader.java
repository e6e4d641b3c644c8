package harrow.protocol.wire;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.api.Address;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Takes hostile bytes apart. Every method throws {@link MalformedException} and nothing else. */
public final class Reader {
  /** Leaves room to add a few numbers without overflow. */
  private static final int MAX_NUMBER_BITS = 56;

  private static final int MAX_TEXT_BYTES = 64;

  private final byte[] bytes;
  private final int end;
  private int position;

  public Reader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    position = offset;
    end = offset + length;
  }

  public Reader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public int u8() {
    require(position < end, "cut short");
    return bytes[position++] & 0xff;
  }

  /** The next byte, which stays unread. */
  public int peek() {
    require(position < end, "cut short");
    return bytes[position] & 0xff;
  }

  public boolean flag() {
    return u8() != 0;
  }

  /** Takes the next byte only if it is that one. */
  public boolean skips(int value) {
    boolean found = position < end && (bytes[position] & 0xff) == value;
    position += found ? 1 : 0;
    return found;
  }

  public long fixed(int width) {
    require(width <= remaining(), "cut short");
    long value = 0;
    for (int at = position; at < position + width; at++) {
      value = value << 8 | (bytes[at] & 0xff);
    }
    position += width;
    return value;
  }

  public long id() {
    return fixed(Long.BYTES);
  }

  public long number() {
    long value = 0;
    for (int shift = 0; shift < MAX_NUMBER_BITS; shift += 7) {
      int next = u8();
      value |= (next & 0x7fL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("number too long");
  }

  public long roughly() {
    int code = u8();
    int shift = Math.max(0, (code >> 3) - 1);
    return (long) (code - (shift << 3)) << shift;
  }

  public int upTo(int max) {
    long value = number();
    require(value <= max, "number too large");
    return (int) value;
  }

  public byte[] raw(int length) {
    require(length <= remaining(), "cut short");
    byte[] copy = new byte[length];
    System.arraycopy(bytes, position, copy, 0, length);
    position += length;
    return copy;
  }

  /** A copy of all that is left, which stays unread. */
  public byte[] peekRest() {
    return Arrays.copyOfRange(bytes, position, end);
  }

  public byte[] blob() {
    return raw(upTo(remaining()));
  }

  /** Printable ASCII alone, since names and labels end up on terminals and in logs. */
  public String text() {
    return text(MAX_TEXT_BYTES);
  }

  public String text(int maxBytes) {
    int length = upTo(maxBytes);
    require(length <= remaining(), "cut short");
    position += length;
    String text = new String(bytes, position - length, length, StandardCharsets.ISO_8859_1);
    for (int i = 0; i < length; i++) {
      require(text.charAt(i) >= ' ' && text.charAt(i) <= '~', "not printable");
    }
    return text;
  }

  public Address address() {
    byte[] ip = blob();
    require(ip.length == 4 || ip.length == 16, "not an address");
    Address address = Address.of(ip, (int) fixed(2));
    require(!address.isRelayed(), "not a machine's address");
    return address;
  }

  public BitSet bits(int maxBits) {
    BitSet set = new BitSet();
    int runEnd = 0;
    for (int run = upTo(maxBits); run > 0; run = upTo(maxBits)) {
      runEnd += upTo(maxBits) + run;
      require(runEnd <= maxBits, "set too large");
      set.set(runEnd - run, runEnd);
    }
    return set;
  }

  public <T> List<T> list(int max, Function<Reader, T> read) {
    int count = upTo(Math.min(max, remaining()));
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(read.apply(this));
    }
    return items;
  }

  public <T> T oneOf(T[] values) {
    return values[upTo(values.length - 1)];
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }
}
