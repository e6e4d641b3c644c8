package harrow.protocol.register;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Hash;
import harrow.protocol.roster.Member;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A summary of who belongs, in half a byte for each device, by which another node can tell whether
 * it has heard of them all, although it may know others besides (G13).
 *
 * <p>Names are hashed into cells, each of which is the XOR of its names. A node that knows them all
 * can make every cell from its own names, which Gaussian elimination decides.
 *
 * @param serials the sum of their serial numbers
 * @param cells empty if only the count is known
 */
record Census(int count, long serials, List<Long> cells) {
  /** A cell has 64 bits, so even among three times as many a chance match is one in 65,000. */
  private static final int NAMES_IN_CELL = 16;

  private static final int MAX_CELLS = 1024;

  private record Name(long hash, int serial) {}

  /** Takes the serial number of each device, which is even if that has left. */
  static Census of(Map<String, Integer> devices) {
    List<Name> names = namesOf(devices).filter(each -> Registration.isJoin(each.serial)).toList();
    long[] cells = new long[Math.min(MAX_CELLS, Math.ceilDiv(names.size(), NAMES_IN_CELL))];
    names.forEach(each -> cells[cellOf(each.hash, cells.length)] ^= each.hash);
    long serials = names.stream().mapToLong(Name::serial).sum();
    return new Census(names.size(), serials, Arrays.stream(cells).boxed().toList());
  }

  private static Stream<Name> namesOf(Map<String, Integer> devices) {
    return devices.entrySet().stream()
        .map(each -> new Name(hashOf(each.getKey()), each.getValue()));
  }

  private static long hashOf(String device) {
    return new Reader(Hash.of("harrow census", device.getBytes(UTF_8))).id();
  }

  /** The product makes the choice depend on every bit, so that it fixes none of them. */
  private static int cellOf(long hash, int cells) {
    return (int) Math.unsignedMultiplyHigh(hash * 0x9e3779b97f4a7c15L, cells);
  }

  /** Whether each device that it counts is among those, has left since, or has been revoked. */
  boolean isCoveredBy(Map<String, Integer> devices, Collection<String> revoked) {
    if (cells.isEmpty()) {
      return devices.size() >= count;
    }
    List<List<Name>> known =
        Stream.<List<Name>>generate(ArrayList::new).limit(cells.size()).toList();
    Stream.concat(
            namesOf(devices),
            revoked.stream()
                .filter(name -> !devices.containsKey(name))
                .map(name -> new Name(hashOf(name), Member.MAX_SERIAL)))
        .forEach(each -> known.get(cellOf(each.hash, cells.size())).add(each));
    List<Name> counted = new ArrayList<>();
    // A leave that is older than the join that was counted is no word of that join.
    return IntStream.range(0, cells.size())
            .allMatch(i -> solve(cells.get(i), known.get(i), counted))
        && (counted.stream().allMatch(each -> Registration.isJoin(each.serial))
            || counted.stream().mapToLong(Name::serial).sum() > serials);
  }

  /** Finds the names whose XOR is the cell, and returns whether there are any such. */
  private static boolean solve(long cell, List<Name> names, List<Name> found) {
    // By its lowest bit, each vector of a basis, and the names that it is made of.
    long[] vectors = new long[Long.SIZE];
    long[] parts = new long[Long.SIZE];
    List<Name> independent = new ArrayList<>();
    for (Name name : names) {
      long[] rest = reduce(name.hash, vectors, parts);
      if (rest[0] != 0) {
        int bit = Long.numberOfTrailingZeros(rest[0]);
        vectors[bit] = rest[0];
        parts[bit] = rest[1] | (1L << independent.size());
        independent.add(name);
      }
    }
    long[] rest = reduce(cell, vectors, parts);
    IntStream.range(0, independent.size())
        .filter(i -> ((rest[1] >>> i) & 1) != 0)
        .forEach(i -> found.add(independent.get(i)));
    return rest[0] == 0;
  }

  /** Returns what the basis leaves of the vector, and the names that were taken out of it. */
  private static long[] reduce(long vector, long[] vectors, long[] parts) {
    long[] rest = {vector, 0};
    for (int bit = 0; bit < Long.SIZE; bit++) {
      if (((rest[0] >>> bit) & 1) != 0) {
        rest[0] ^= vectors[bit];
        rest[1] ^= parts[bit];
      }
    }
    return rest;
  }

  byte[] encode() {
    return new Writer(32)
        .number(count)
        .number(serials)
        .list(cells, (cell, to) -> to.id(cell))
        .toBytes();
  }

  static Census read(Reader in) {
    return new Census(in.upTo(Integer.MAX_VALUE), in.number(), in.list(MAX_CELLS, Reader::id));
  }
}
