package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Shared;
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

  private final long view;
  private long turns;

  Couriers(long view) {
    this.view = view;
  }

  /** Deals what there is room for, and returns whether there was anything. */
  boolean deal(List<Follower> far, Log log, long stable, double weightPerSecond, long nowUs) {
    for (Follower follower : far) {
      while (!follower.handsUs.isEmpty() && follower.link.hasEchoed(follower.handsUs.element())) {
        follower.handsUs.remove();
      }
      // Its echo waits behind its copies, so this keeps its uplink's queue short.
      double onTheWay = HEADROOM * weightPerSecond * follower.link.floorUs() / SECOND / far.size();
      follower.hands = 1 + (int) (onTheWay / HAND_WEIGHT) - follower.handsUs.size();
    }
    long before = turns;
    while (dealOne(far, log, stable, nowUs)) {
      turns++;
    }
    return turns > before;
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
