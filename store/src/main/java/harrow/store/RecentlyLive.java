package harrow.store;

import harrow.protocol.api.Event;
import harrow.store.kept.Digest;
import harrow.store.kept.Spans;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The kept messages that this node has delivered in its present view. A neighbour that has yet to
 * deliver one must not take it early, or its clients would have it twice (H4). So it is not given
 * those that are remembered here, and is asked to wait if there may be others.
 */
public final class RecentlyLive {
  /** Overflow forgets the oldest, as {@link Caches} may sooner. */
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

  /** The latest earlier view in which a kept message was delivered. */
  private long endedView;

  /** How many deliveries this view has had, and the last place at which one was not noted. */
  private long noted;

  private long missedSeq;

  /** That of the last kept message in this view. */
  Place last() {
    return last;
  }

  void reach(Place place) {
    if (place.view != last.view) {
      deliveries.clear();
      noted = 0;
      missedSeq = 0;
      endedView = last.equals(Place.NONE) ? endedView : last.view;
      last = place;
    }
    last = place.seq > last.seq ? place : last;
  }

  void add(Place place, Digest feed, long seq) {
    reach(place);
    deliveries.add(new Delivery(place.seq, feed, seq));
    noted++;
    if (deliveries.size() > MAX_MESSAGES) {
      deliveries.remove();
    }
  }

  /** Messages up to that place have been delivered, and may come to the disk by the exchange. */
  void onMissed(Place place) {
    reach(place);
    missedSeq = Math.max(missedSeq, place.seq);
  }

  /** Whether nothing up to that place is still to be delivered here. */
  boolean hasReached(Place place) {
    return place.equals(Place.NONE)
        || place.view == endedView
        || (place.view == last.view && place.seq <= last.seq);
  }

  /** The place that a member must reach for {@link #after} to be whole, unless it has done so. */
  @Nullable Place awaitedBy(Place theirs) {
    long forgottenSeq =
        noted == deliveries.size()
            ? 0
            : deliveries.isEmpty() ? last.seq : deliveries.getFirst().place;
    long seq = Math.max(missedSeq, forgottenSeq);
    return seq > reachedBy(theirs) ? new Place(last.view, seq) : null;
  }

  private long reachedBy(Place theirs) {
    return theirs.view == last.view ? theirs.seq : 0;
  }

  /** By feed, the messages that are still to be delivered to a member that has come so far. */
  Map<Digest, Spans> after(Place theirs) {
    Map<Digest, Spans> ahead = new HashMap<>();
    long reached = reachedBy(theirs);
    deliveries.reversed().stream()
        .takeWhile(each -> each.place > reached)
        .forEach(each -> ahead.computeIfAbsent(each.feed, _ -> new Spans()).add(each.seq));
    return ahead;
  }
}
