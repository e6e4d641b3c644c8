package harrow.protocol.ordering;

import harrow.protocol.station.Promised;
import java.util.ArrayDeque;

/**
 * Tells lasting overload by a queue of held sends that keeps growing while it is being served (O8).
 * A burst grows once. So does the queue of a client that keeps a fixed number of sends open,
 * however long that stands.
 */
final class Growth {
  private static final long PERIOD_US = Promised.SPLIT_US;

  /** Together they outlast a heal, and leave half of the default hold. */
  private static final int PERIODS = 3;

  /** A queue has grown if it has gained one send for this many that went out. */
  private static final int SENT_PER_GAIN = 8;

  /** The rate varies, so this much of a hold is counted on. */
  private static final double USABLE_HOLD = 0.9;

  private record Period(long sentWeight, int excess) {}

  /** The latest periods in a row in which it grew. */
  private final ArrayDeque<Period> grown = new ArrayDeque<>(0);

  // The period under way.
  private long beganUs;
  private int heldThen;
  private int sent;
  private long sentWeight;
  private int shed;

  /** What has happened so far says nothing of overload. So many sends are held. */
  void restart(long nowUs, int held) {
    grown.clear();
    begin(nowUs, held);
  }

  void poll(long nowUs, int held) {
    long tookUs = nowUs - beganUs;
    if (tookUs < PERIOD_US) {
      return;
    }
    int excess = held - heldThen + shed;
    if (sent == 0 || excess <= sent / SENT_PER_GAIN) {
      grown.clear();
    } else {
      grown.add(new Period(sentWeight * PERIOD_US / tookUs, excess));
    }
    if (grown.size() > PERIODS) {
      grown.remove();
    }
    begin(nowUs, held);
  }

  private void begin(long nowUs, int held) {
    beganUs = nowUs;
    heldThen = held;
    sentWeight = sent = shed = 0;
  }

  void onSent(int weight) {
    sent++;
    sentWeight += weight;
  }

  /**
   * Whether to refuse a send, since one with that hold would expire behind so much even at the best
   * recent rate. No more are refused than the queue has been gaining: a client with a window sends
   * its next at each refusal, and would lose all that it has to send. {@link Admission} foretells
   * the shorter waits.
   */
  boolean sheds(int heldWeight, long holdUs) {
    long bestWeight = sentWeight;
    int mostExcess = 0;
    for (Period period : grown) {
      bestWeight = Math.max(bestWeight, period.sentWeight);
      mostExcess = Math.max(mostExcess, period.excess);
    }
    boolean sheds =
        holdUs >= Promised.HEAL_US
            && grown.size() == PERIODS
            && shed < mostExcess
            && heldWeight > USABLE_HOLD * bestWeight * holdUs / PERIOD_US;
    shed += sheds ? 1 : 0;
    return sheds;
  }
}
