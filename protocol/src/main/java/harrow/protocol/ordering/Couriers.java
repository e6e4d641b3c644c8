package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.link.Link;
import harrow.protocol.link.Urgency;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Deals an order out among far children, a few entries to each in turn, for each to pass on to the
 * rest. Every uplink then carries about one copy, however many sites there are (O10).
 */
final class Couriers {
  /** A courier sends all its copies at once, and they should fit its uplink's queue. */
  private static final int HAND_WEIGHT = 600;

  /** How much faster than the group's present pace they may be dealt to, to work off a backlog. */
  private static final double HEADROOM = 1.25;

  /** What an echo may take beyond the round trip, if it meets no queue. */
  private static final long ECHO_SLACK_US = 60 * MS;

  /** How much of the order may wait for a courier, as time at the group's pace and at the least. */
  private static final long STOCK_US = 150 * MS;

  private static final int MIN_STOCK_WEIGHT = Log.BATCH_WEIGHT;

  private final long view;
  private long turns;

  Couriers(long view) {
    this.view = view;
  }

  /** Deals what there is room for, and returns whether there was anything. */
  boolean deal(List<Follower> far, Log log, long stable, double weightPerSecond, long nowUs) {
    for (Follower follower : far) {
      follower.hands = handsFor(follower, weightPerSecond / far.size(), nowUs);
    }
    long before = turns;
    while (dealOne(far, log, stable, nowUs)) {
      turns++;
    }
    return turns > before;
  }

  /** Its echo waits behind its copies, so waiting for that keeps its uplink's queue short. */
  private static int handsFor(Follower courier, double sharePerSecond, long nowUs) {
    while (!courier.handsUs.isEmpty() && courier.link.hasEchoed(courier.handsUs.element())) {
      courier.handsUs.remove();
    }
    long roundTripUs = courier.link.floorUs();
    double onTheWay = HEADROOM * sharePerSecond * roundTripUs / SECOND;
    int hands = 1 + (int) (onTheWay / HAND_WEIGHT) - courier.handsUs.size();
    // One more as its copies go out, or its uplink would stand idle for the echo's round trip.
    boolean idling =
        hands == 0
            && roundTripUs < Link.VERY_FAR_US
            && nowUs - courier.handsUs.getLast() > roundTripUs + ECHO_SLACK_US;
    return idling ? 1 : hands;
  }

  /**
   * How much more should be numbered, when the order has been dealt so far. If the view ends first,
   * each child must be sent its own copy of what is left.
   */
  static int appetite(Log log, long dealt, double weightPerSecond) {
    int left = (int) Math.max(MIN_STOCK_WEIGHT, weightPerSecond * STOCK_US / SECOND);
    for (long position = dealt + 1; position <= log.end() && left > 0; position++) {
      left -= log.get(position).weight();
    }
    return left;
  }

  /** One hand, for those furthest behind. It stops where others are, so that they join up. */
  private boolean dealOne(List<Follower> far, Log log, long stable, long nowUs) {
    long after = log.end();
    for (Follower follower : far) {
      after = Math.min(after, follower.sent);
    }
    List<Follower> level = new ArrayList<>(far.size());
    long upTo = log.end();
    for (Follower follower : far) {
      if (follower.sent > after) {
        upTo = Math.min(upTo, follower.sent);
      } else if (level.size() < Shared.MAX_ONWARD) {
        level.add(follower);
      }
    }
    Follower courier = after == upTo ? null : next(far);
    if (courier == null) {
      return false;
    }
    List<Entry> hand = log.batch(after, upTo, HAND_WEIGHT);
    BitSet onward = new BitSet();
    for (Follower follower : level) {
      follower.advance(hand);
      onward.set(follower.place, follower != courier);
    }
    byte[] frame = Codec.encode(new Shared(new Ordered(view, after + 1, stable, hand), onward));
    courier.link.send(frame, Urgency.MESSAGES);
    courier.room -= frame.length;
    courier.told = Math.max(courier.told, after + hand.size());
    courier.toldStable = stable;
    courier.turn = turns + 1;
    courier.hands--;
    courier.handsUs.add(nowUs);
    return true;
  }

  private static @Nullable Follower next(List<Follower> far) {
    Follower next = null;
    for (Follower follower : far) {
      if (isFit(follower) && (next == null || follower.turn < next.turn)) {
        next = follower;
      }
    }
    return next;
  }

  private static boolean isFit(Follower follower) {
    return follower.hands > 0 && follower.room > 0 && !follower.link.isDoubted();
  }
}
