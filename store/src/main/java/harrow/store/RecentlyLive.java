package harrow.store;

import harrow.protocol.api.Event;
import harrow.store.kept.Digest;
import harrow.store.kept.Spans;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.Map;

/**
 * The kept messages that this node has delivered in its present view. A neighbour that has yet to
 * deliver one must not be given it early, or its clients would have it twice (H4).
 */
public final class RecentlyLive {
  /** More than a view lets any member fall behind. Overflow forgets the oldest. */
  private static final int MAX_MESSAGES = 16 << 10;

  /** A place in a view's order. The view is any number that all its members derive from its id. */
  public record Place(long view, long seq) {
    static final Place NONE = new Place(0, 0);

    public static Place of(Event.Message message) {
      return new Place(Integer.toUnsignedLong(message.view().hashCode()), message.seq());
    }
  }

  record Delivery(long place, Digest feed, long seq) {}

  @SuppressWarnings("JdkObsolete") // An ArrayDeque never gives its room back.
  final LinkedList<Delivery> deliveries = new LinkedList<>();

  private Place last = Place.NONE;

  /** That of the last kept message in this view. */
  Place last() {
    return last;
  }

  void reach(Place place) {
    if (place.view != last.view) {
      deliveries.clear();
      last = place;
    }
    last = place.seq > last.seq ? place : last;
  }

  void add(Place place, Digest feed, long seq) {
    reach(place);
    deliveries.add(new Delivery(place.seq, feed, seq));
    if (deliveries.size() > MAX_MESSAGES) {
      deliveries.remove();
    }
  }

  /** By feed, the messages that are still to be delivered to a member that has come so far. */
  Map<Digest, Spans> after(Place theirs) {
    Map<Digest, Spans> ahead = new HashMap<>();
    long reached = theirs.view == last.view ? theirs.seq : 0;
    deliveries.reversed().stream()
        .takeWhile(each -> each.place > reached)
        .forEach(each -> ahead.computeIfAbsent(each.feed, _ -> new Spans()).add(each.seq));
    return ahead;
  }
}
