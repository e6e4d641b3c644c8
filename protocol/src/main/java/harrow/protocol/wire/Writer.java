package harrow.protocol.wire;

import harrow.protocol.api.Address;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Builds bytes that a {@link Reader} takes apart. */
public final class Writer {
  private byte[] bytes;
  private int size;

  public Writer(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  public Writer u8(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public Writer flag(boolean value) {
    return u8(value ? 1 : 0);
  }

  /** The low {@code width} bytes, most significant first. */
  public Writer fixed(long value, int width) {
    reserve(width);
    for (int shift = 8 * (width - 1); shift >= 0; shift -= 8) {
      bytes[size++] = (byte) (value >>> shift);
    }
    return this;
  }

  public Writer id(long value) {
    return fixed(value, Long.BYTES);
  }

  /** A number that is not negative, seven bits to a byte. */
  public Writer number(long value) {
    reserve((value & ~0x7fL) == 0 ? 1 : 10);
    long rest = value;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  /** A number that is not negative, in one byte: five bits of exponent and three of mantissa. */
  public Writer roughly(long value) {
    long bounded = Math.min(value, 0xffff_ffffL);
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(bounded) - 4);
    return u8((shift << 3) + (int) (bounded >> shift));
  }

  public Writer raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  public Writer raw(byte[] source) {
    return raw(source, 0, source.length);
  }

  public Writer blob(byte[] source) {
    return number(source.length).raw(source);
  }

  public Writer text(String value) {
    return blob(value.getBytes(StandardCharsets.UTF_8));
  }

  public Writer address(Address address) {
    return blob(address.ip()).fixed(address.port(), 2);
  }

  /** As runs, because rosters are sorted by site and subtrees follow sites. */
  public Writer bits(BitSet set) {
    int end = 0;
    for (int start = set.nextSetBit(0); start >= 0; start = set.nextSetBit(end)) {
      int gap = start - end;
      end = set.nextClearBit(start);
      number(end - start).number(gap);
    }
    return number(0);
  }

  public <T> Writer list(Collection<T> items, BiConsumer<T, Writer> write) {
    number(items.size());
    for (T item : items) {
      write.accept(item, this);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /** The bytes so far, up to {@link #size}, without a copy. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  /** The same from a writer that is done with, which needs no copy if it is just full. */
  public byte[] finish() {
    return size == bytes.length ? bytes : toBytes();
  }

  public Writer clear() {
    size = 0;
    return this;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      grow(more);
    }
  }

  private void grow(int more) {
    bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
  }
}
