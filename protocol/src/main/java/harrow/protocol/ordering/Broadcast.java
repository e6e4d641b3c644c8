package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Agenda.TICK_US;

import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Plans how one batch reaches a parent's far children (O10), by earliest-finish-time scheduling in
 * two levels. Each copy is sent by the parent, or by a child that already gets one (a courier),
 * whichever would be done sooner at the rates that their uplinks are known to carry.
 *
 * <p>With room to spare that is a star. As the parent's uplink fills it sends fewer copies, down to
 * one, and then every uplink carries about one copy however many sites there are.
 */
final class Broadcast {
  /** A parent that is this far behind sends no copy that anyone else could. */
  private static final long HORIZON_US = Promised.FADE_US;

  /**
   * One child, as the plan sees it.
   *
   * @param hasRoom whether the parent's link to it takes any more
   * @param readyUs how soon it could begin to pass the batch on
   * @param rate the bytes a second of its uplink
   * @param unreachable the places that it cannot pass anything on to
   * @param hidden whether no courier could dial it, since it is behind a NAT and there is no relay
   */
  record Child(
      int place, boolean hasRoom, long readyUs, double rate, BitSet unreachable, boolean hidden) {}

  /** A child that the parent sends to, and those that it passes the batch on to. */
  static final class Share {
    final Child courier;
    final List<Child> onward = new ArrayList<>();
    long doneUs;

    private Share(Child courier) {
      this.courier = courier;
      doneUs = courier.readyUs;
    }
  }

  private Broadcast() {}

  /** What a courier adds to a batch's way, beyond half its round trip and its own uplink. */
  static final long HANDLING_US = 2 * TICK_US;

  /**
   * The parent's uplink is busy for that long, and then carries that many bytes a second. A child
   * that nobody can send to now is left out.
   */
  static List<Share> plan(List<Child> children, int bytes, long backlogUs, double rate) {
    List<Child> byMerit = new ArrayList<>(children);
    byMerit.removeIf(child -> child.hidden && !child.hasRoom);
    byMerit.sort(
        Comparator.comparing((Child child) -> !child.hasRoom)
            .thenComparing(child -> !child.hidden)
            .thenComparingLong(
                child -> child.readyUs + (children.size() - 1) * timeUs(bytes, child.rate)));
    List<Share> shares = new ArrayList<>();
    long parentDoneUs = backlogUs;
    while (!byMerit.isEmpty()) {
      Child worst = byMerit.getLast();
      Share quickest = null;
      long quickestUs = Long.MAX_VALUE;
      for (Share share : shares) {
        long doneUs = share.doneUs + timeUs(bytes, share.courier.rate);
        if (doneUs < quickestUs && !worst.hidden && !share.courier.unreachable.get(worst.place)) {
          quickest = share;
          quickestUs = doneUs;
        }
      }
      long directUs = parentDoneUs + timeUs(bytes, rate);
      if (byMerit.getFirst().hasRoom
          && (quickest == null || directUs < Math.min(quickestUs, HORIZON_US))) {
        shares.add(new Share(byMerit.removeFirst()));
        parentDoneUs = directUs;
      } else if (quickest == null) {
        byMerit.removeLast();
      } else {
        quickest.onward.add(byMerit.removeLast());
        quickest.doneUs = quickestUs;
      }
    }
    return shares;
  }

  static long timeUs(long bytes, double rate) {
    return (long) (bytes * SECOND / rate);
  }
}
