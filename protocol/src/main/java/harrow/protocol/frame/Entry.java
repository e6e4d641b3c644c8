package harrow.protocol.frame;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.keytree.Witness;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/**
 * One sealed message. Each sender has a lane for each priority, and counts that lane's entries from
 * 1. The lane and the counter are also its nonce.
 */
public record Entry(int sender, Priority priority, long counter, byte[] sealed) {
  private static final Priority[] PRIORITIES = Priority.values();
  public static final int LANES_EACH = PRIORITIES.length;

  /** Room for a tag, a signature and a credential. */
  private static final int MAX_SEALED_BYTES = Payload.MAX_BYTES + 2048;

  /** Roughly what an entry costs in memory beyond its bytes. */
  private static final int OVERHEAD_BYTES = 48;

  public static final int MAX_WEIGHT = MAX_SEALED_BYTES + OVERHEAD_BYTES;

  private static final int MAX_IN_FRAME = 4096;

  public Entry(int sender, long counter, byte[] sealed) {
    this(sender, Priority.NORMAL, counter, sealed);
  }

  public static int lane(int sender, Priority priority) {
    return sender * LANES_EACH + priority.ordinal();
  }

  public int lane() {
    return lane(sender, priority);
  }

  public Entry with(byte[] bytes) {
    return new Entry(sender, priority, counter, bytes);
  }

  /** Says nothing, and is there only to be acknowledged (O13). */
  public static Entry marker(int sender, long counter) {
    return new Entry(sender, Priority.URGENT, counter, new byte[0]);
  }

  /**
   * This marker with bytes that nobody could foresee, so that no root can have it acknowledged
   * ahead of time (O13).
   */
  public Entry challenging(long random) {
    return with(new Writer(Long.BYTES).id(random).toBytes());
  }

  /** No sealed message is as short. An earlier build skips a challenge, and acknowledges it. */
  public boolean isMarker() {
    return sealed.length == 0 || (sealed.length == Long.BYTES && priority == Priority.URGENT);
  }

  /** One of the markers that a view's terms put at its beginning (A5). No frame carries those. */
  public boolean isImplied() {
    return counter == 0 && sealed.length == 0;
  }

  /** What it counts for against windows and bounds. */
  public int weight() {
    return isImplied() ? 0 : sealed.length + OVERHEAD_BYTES;
  }

  public static int weightOf(List<Entry> entries) {
    int sum = 0;
    for (int i = entries.size() - 1; i >= 0; i--) {
      sum += entries.get(i).weight();
    }
    return sum;
  }

  void write(Writer out) {
    out.number(lane()).number(counter).blob(sealed);
  }

  static List<Entry> readAll(Reader in) {
    return in.list(MAX_IN_FRAME, each -> read(each, MAX_SEALED_BYTES));
  }

  /** Those of a tail, which have a tag more (V16). */
  static List<Entry> readTagged(Reader in) {
    return in.list(MAX_IN_FRAME, each -> read(each, MAX_SEALED_BYTES + Witness.TAG_BYTES));
  }

  private static Entry read(Reader in, int maxBytes) {
    int lane = in.upTo(Roster.MAX_MEMBERS * LANES_EACH);
    Entry entry =
        new Entry(lane / LANES_EACH, PRIORITIES[lane % LANES_EACH], in.number(), in.blob());
    MalformedException.require(entry.sealed.length <= maxBytes, "message too long");
    MalformedException.require(!entry.isImplied(), "a marker without a counter");
    return entry;
  }
}
