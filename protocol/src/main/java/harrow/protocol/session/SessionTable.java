package harrow.protocol.session;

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

  boolean full() {
    return taken.nextClearBit(0) >= MAX_INDEXES;
  }

  int reserve() {
    int index = taken.nextClearBit(0);
    taken.set(index);
    if (index >= sessions.length) {
      sessions = Arrays.copyOf(sessions, 2 * sessions.length);
    }
    return index;
  }

  void put(int index, Session session) {
    sessions[index] = session;
  }

  @Nullable Session get(int index) {
    return index < sessions.length ? sessions[index] : null;
  }

  void age(long nowUs) {
    for (Session session : sessions) {
      if (session != null) {
        session.age(nowUs);
      }
    }
  }

  void release(int index) {
    sessions[index] = null;
    taken.clear(index);
  }
}
