package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.api.Priority;
import harrow.protocol.api.Send;
import harrow.protocol.station.Promised;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Watches one line of held sends go out in one view, and foretells which patient ones would wait in
 * vain (O8).
 *
 * <p>A client that waits for outcomes before it sends more must not be judged, since a prompt
 * refusal would only make it offer all the rest for refusal too. Its queue stands but does not
 * grow. So a client is refused only at about the rate at which its queue was growing.
 */
final class Drain {
  /** A period outlasts any stall that leaves the view in place. */
  private static final long PERIOD_US = Promised.SPLIT_US;

  /** So many are half of the default hold, and growth for less long may be a burst. */
  private static final int PERIODS = 3;

  /** Rates vary, so a send is taken only if it needs no more than this much of its hold. */
  private static final double MARGIN = 7 / 8.0;

  /** One client's queue. */
  private static final class Queue {
    long mostWeight;

    /** For how many periods in a row it has offered too much, and by how much in one. */
    int periods;

    long excess;
    long refused;

    boolean mayBeRefused() {
      return periods >= PERIODS && refused < 2 * excess;
    }

    /** A window's worth of sends varies a little with their sizes, which is not growth. */
    void endPeriod(long weight, long noise) {
      boolean grew = weight - mostWeight > noise;
      periods = grew || (refused > 0 && mayBeRefused()) ? periods + 1 : 0;
      excess = refused > 0 ? Math.max(excess, weight - mostWeight) : weight - mostWeight;
      mostWeight = Math.max(mostWeight, weight);
      refused = 0;
    }
  }

  private final Pending pending;
  private final Priority priority;
  private final Map<Long, Queue> queues = new HashMap<>();

  /** What the latest periods have numbered. One stall or burst leaves their median alone. */
  private final long[] served = new long[PERIODS];

  private int period;
  private long beganUs;
  private long numberedBefore;

  Drain(long nowUs, Pending pending, Priority priority) {
    this.pending = pending;
    this.priority = priority;
    beganUs = nowUs;
    numberedBefore = pending.numbered(priority);
  }

  /**
   * Whether to refuse that new send, since it would not go out in time.
   *
   * @param held the weight of all the sends in the line
   * @param byClient the same for each client
   */
  boolean refuses(long nowUs, Outbox.Held fresh, int held, Map<Long, Integer> byClient) {
    if (nowUs - beganUs >= PERIOD_US) {
      endPeriod(nowUs, byClient);
    }
    Send send = fresh.send();
    if (!(queues.get(send.client()) instanceof Queue queue) || !queue.mayBeRefused()) {
      return false;
    }
    long usual = Arrays.stream(served).sorted().toArray()[PERIODS / 2];
    // Where nothing has gone out there is no rate, and the stall may end at any moment.
    boolean late = usual > 0 && (double) held / usual * PERIOD_US / MS > MARGIN * send.holdMs();
    queue.refused += late ? fresh.weight() : 0;
    return late;
  }

  /** Sends are sealed in bursts, so they count as waiting until they are numbered. */
  private void endPeriod(long nowUs, Map<Long, Integer> byClient) {
    long numbered = pending.numbered(priority) - numberedBefore;
    period = (period + 1) % PERIODS;
    served[period] = numbered * PERIOD_US / (nowUs - beganUs);
    queues.keySet().retainAll(byClient.keySet());
    byClient.forEach((client, weight) ->
        queues
            .computeIfAbsent(client, _ -> new Queue())
            .endPeriod(weight + pending.unnumbered(priority), numbered / 16));
    numberedBefore += numbered;
    beganUs = nowUs;
  }
}
