package harrow.protocol.link;

import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The control chunks that a view change waits for on a long path, each to be sent twice more unless
 * it is acknowledged first (L4). There a roll call has no time for a repair's round trip, and a
 * copy that follows at once is lost in the same burst.
 */
final class Repeats {
  /** On shorter paths the deadline of a split has room for a repair at each crossing. */
  static final long LONG_RTT_US = Promised.SPLIT_US / 14;

  /** A roll call's frames are short. More than this is a flush, which repeats would only slow. */
  static final int MAX_BYTES = 2 << 10;

  private static final long FIRST_US = Promised.FADE_US / 6;
  private static final long SECOND_US = Promised.FADE_US / 2;

  private record Repeat(Outbound.Sent sent, long dueUs) {}

  private final PriorityQueue<Repeat> queue =
      new PriorityQueue<>(1, Comparator.comparingLong(Repeat::dueUs));

  void add(Outbound.Sent sent, long nowUs) {
    if (!sent.repeated) {
      sent.repeated = true;
      queue.add(new Repeat(sent, nowUs + FIRST_US));
      queue.add(new Repeat(sent, nowUs + SECOND_US));
    }
  }

  /** For a path whose spaced receipts would put a repair off by a second or more (L5). */
  void addOnce(Outbound.Sent sent, long dueUs) {
    if (!sent.repeated) {
      sent.repeated = true;
      queue.add(new Repeat(sent, dueUs));
    }
  }

  /** The one to send now, if any. One that has just gone need not go again in the same packet. */
  Outbound.@Nullable Sent due(Agenda agenda) {
    while (queue.peek() instanceof Repeat next) {
      if (next.sent.isOpen() && next.sent.sentUs < next.dueUs) {
        return agenda.due(next.dueUs) ? next.sent : null;
      }
      queue.remove();
    }
    return null;
  }
}
