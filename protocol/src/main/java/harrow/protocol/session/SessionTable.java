package harrow.protocol.session;

import harrow.protocol.api.Invariant;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds a session by the index in a transport packet. An index is only a hint, and is soon used
 * again: a late packet for its last owner fails authentication.
 */
final class SessionTable {
  /** While this many are taken, no handshake is begun or answered. */
  private static final int MAX_INDEXES = 1 << 16;

  private final BitSet taken = new BitSet();
  private @Nullable Session[] sessions = new Session[64];

  /** An index is its slot under this mask, so what was sent to an earlier run finds no session. */
  private final int mask;

  SessionTable(long run) {
    mask = Math.floorMod(run, MAX_INDEXES);
  }

  boolean full() {
    return taken.nextClearBit(0) >= MAX_INDEXES;
  }

  int reserve() {
    int slot = taken.nextClearBit(0);
    taken.set(slot);
    if (slot >= sessions.length) {
      sessions = Arrays.copyOf(sessions, 2 * sessions.length);
    }
    return slot ^ mask;
  }

  void put(int index, Session session) {
    Invariant.check(
        taken.get(index ^ mask) && get(index) == null,
        "a session has an index that was reserved for it");
    sessions[index ^ mask] = session;
  }

  @Nullable Session get(int index) {
    int slot = index ^ mask;
    return slot < sessions.length ? sessions[slot] : null;
  }

  void age(long nowUs) {
    for (Session session : sessions) {
      if (session != null) {
        session.age(nowUs);
      }
    }
  }

  void release(int index) {
    Invariant.check(taken.get(index ^ mask), "an index is released once");
    sessions[index ^ mask] = null;
    taken.clear(index ^ mask);
  }
}
