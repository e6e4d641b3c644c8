package harrow.protocol.revocation;

import static harrow.protocol.wire.MalformedException.require;

import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/**
 * An invertible Bloom lookup table (Eppstein et al., "What's the Difference?", 2011). Each number
 * is XORed, with a checksum, into three cells. If two sets are put into one table, what they share
 * cancels, and the rest can be read back as long as it is well below the number of cells.
 */
public final class Sketch {
  private static final int CELLS_A_NUMBER = 3;
  private static final int CELL_BYTES = Long.BYTES + Integer.BYTES;

  /** An honest table drains in a few. A forged one could be made to take one for each cell. */
  private static final int MAX_PASSES = 32;

  private final long salt;
  private final ByteBuffer table;

  /** A fresh salt keeps numbers that once fell into the same cells from doing so again. */
  public Sketch(long salt, byte[] table) {
    require(table.length > 0 && table.length % (CELLS_A_NUMBER * CELL_BYTES) == 0, "not a sketch");
    this.salt = salt;
    this.table = ByteBuffer.wrap(table);
  }

  public static Sketch empty(long salt, int cells) {
    return new Sketch(salt, new byte[cells * CELL_BYTES]);
  }

  public int cells() {
    return table.capacity() / CELL_BYTES;
  }

  public byte[] bytes() {
    return table.array();
  }

  /** Puts a number in, or takes it out if it is in. */
  public void toggle(long number) {
    int third = cells() / CELLS_A_NUMBER;
    for (int i = 0; i < CELLS_A_NUMBER; i++) {
      int cell = i * third + Math.floorMod(hash(number, i), third);
      table.putLong(cell * CELL_BYTES, numberIn(cell) ^ number);
      table.putInt(cell * CELL_BYTES + Long.BYTES, checksumIn(cell) ^ checksumOf(number));
    }
  }

  /** Takes out and returns all the numbers, or nothing if there are too many to tell apart. */
  public Optional<Set<Long>> drain() {
    Set<Long> found = new LinkedHashSet<>();
    int before = -1;
    for (int pass = 0; pass < MAX_PASSES && found.size() > before; pass++) {
      before = found.size();
      for (int cell = 0; cell < cells(); cell++) {
        long number = numberIn(cell);
        if (checksumIn(cell) == checksumOf(number)) {
          found.add(number);
          toggle(number);
        }
      }
    }
    boolean drained = table.equals(ByteBuffer.allocate(table.capacity()));
    return drained ? Optional.of(found) : Optional.empty();
  }

  private long numberIn(int cell) {
    return table.getLong(cell * CELL_BYTES);
  }

  private int checksumIn(int cell) {
    return table.getInt(cell * CELL_BYTES + Long.BYTES);
  }

  private int checksumOf(long number) {
    return (int) hash(number, CELLS_A_NUMBER);
  }

  /** The mixing step of SplitMix64. The numbers are hashes already, so it need only spread them. */
  private long hash(long number, int purpose) {
    long mixed = (number ^ salt) + purpose * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
