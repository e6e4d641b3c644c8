package harrow.protocol.roster;

import static harrow.protocol.wire.MalformedException.require;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the place of a name in a roster, by open addressing. Every view builds one, so it is made
 * from the names' hashes alone, and holds no object for a member.
 */
final class NameIndex {
  /** A liar can list names whose hashes collide. Those go to a map, which keeps them in a tree. */
  private static final int MAX_PROBES = 16;

  private final String[] names;
  private final int[] hashes;

  /** A place plus one, or 0 if the slot is empty. At most half are filled. */
  private final char[] slots;

  private final Map<String, Integer> crowdedOut = new HashMap<>();

  /** Keeps the arrays. Throws if a name comes twice. */
  NameIndex(String[] names, int[] hashes) {
    this.names = names;
    this.hashes = hashes;
    slots = new char[4 * Integer.highestOneBit(Math.max(1, names.length))];
    for (int place = 0; place < names.length; place++) {
      int slot = slotFor(names[place], hashes[place]);
      if (slot < 0) {
        require(crowdedOut.put(names[place], place) == null, "a name is listed twice");
      } else {
        require(slots[slot] == 0, "a name is listed twice");
        slots[slot] = (char) (place + 1);
      }
    }
  }

  /** Returns -1 if the name is not listed. */
  int placeOf(String name) {
    int slot = slotFor(name, name.hashCode());
    return slot < 0 ? crowdedOut.getOrDefault(name, -1) : slots[slot] - 1;
  }

  /** The slot that has the name, or else the empty one that would take it, or else -1. */
  private int slotFor(String name, int hash) {
    // Names that differ in their last digit have consecutive hashes, which the product spreads.
    int first = (hash * 0x9e3779b9) >>> Character.SIZE;
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      int slot = (first + probe) & (slots.length - 1);
      int place = slots[slot] - 1;
      if (place < 0 || (hashes[place] == hash && names[place].equals(name))) {
        return slot;
      }
    }
    return -1;
  }
}
