package harrow.store;

import harrow.store.kept.Cursor;
import harrow.store.kept.Spans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * The gaps that one consumer is owed (H12). Acknowledging a gap settles just what it stood for when
 * it was told, so it skips no other gap, and no message that expires later.
 */
final class OwedGaps {
  private final String consumer;
  private final Cursor toldOf;
  private final Function<Feed, Spans> had;

  /** The arrivals of the losses without numbers that it has acknowledged. */
  private final NavigableSet<Long> passed = new TreeSet<>();

  /** See {@link ConsumerNotes#mourned}. */
  private final Map<Had.FeedName, Spans> mourned = new HashMap<>();

  private final Set<Had.FeedName> changed = new HashSet<>();
  private boolean hasLoadedAll;

  /**
   * Reads the consumer's word as it stands.
   *
   * @param had the messages that it has had
   */
  OwedGaps(Posts posts, String consumer, ConsumerNotes.Place place, Function<Feed, Spans> had) {
    this.consumer = consumer;
    this.had = had;
    toldOf = place.gap();
    place.passed().stream()
        .filter(cursor -> posts.arrivals.resolve(cursor) == cursor.arrival())
        .forEach(cursor -> passed.add(cursor.arrival()));
  }

  /** From now on, what other clients acknowledge under that name does not count here. */
  void loadAll(Posts posts) {
    posts.feeds.ofMessages().stream()
        .filter(feed -> feed.lostUnreadArrival > 0)
        .forEach(feed -> mournedOf(posts, Had.FeedName.of(feed)));
    mourned.values().removeIf(Spans::isEmpty);
    hasLoadedAll = true;
  }

  private Spans mournedOf(Posts posts, Had.FeedName feed) {
    return mourned.computeIfAbsent(
        feed,
        _ ->
            hasLoadedAll
                ? new Spans()
                : new ConsumerNotes(posts).mourned().numbers(consumer, feed));
  }

  private Spans settled(Posts posts, Feed feed) {
    Spans numbers = had.apply(feed).copy();
    numbers.addAll(mournedOf(posts, Had.FeedName.of(feed)));
    return numbers;
  }

  /** Its losses of that feed, among those arrivals. */
  List<Loss> of(Posts posts, Feed feed, LongPredicate isWanted) {
    long afterArrival = posts.arrivals.resolve(toldOf);
    LongPredicate isOpen = arrival -> arrival > afterArrival && isWanted.test(arrival);
    List<Loss> losses = new ArrayList<>();
    long expired = feed.gaps.firstExpiry(feed.lostUnreadArrival, isOpen);
    if (expired > 0 && new Expiries(posts, feed).anyBesides(settled(posts, feed))) {
      losses.add(new Loss(feed, GapReason.EXPIRED, expired, true));
    }
    if (isOpen.test(feed.lostFileArrival) && !passed.contains(feed.lostFileArrival)) {
      losses.add(new Loss(feed, GapReason.EXPIRED, feed.lostFileArrival, false));
    }
    feed.gaps.raised.forEach((reason, arrivals) ->
        arrivals.stream()
            .filter(arrival -> isOpen.test(arrival) && !passed.contains(arrival))
            .filter(_ -> posts.gaps.stillHolds(feed, reason, had.apply(feed)))
            .forEach(arrival -> losses.add(new Loss(feed, reason, arrival, false))));
    return losses;
  }

  /** Returns the name of the gap for those losses, which is about to be told. */
  long nameOf(Posts posts, List<Loss> losses) {
    return posts.toldGaps.add(losses.stream().map(loss -> partOf(posts, loss)).toList());
  }

  private ToldGaps.Part partOf(Posts posts, Loss loss) {
    Feed feed = loss.feed();
    return loss.isOfNumbers()
        ? new ToldGaps.Part(
            Had.FeedName.of(feed), 0, new Expiries(posts, feed).besides(settled(posts, feed)))
        : new ToldGaps.Part(Had.FeedName.of(feed), loss.arrival(), new Spans());
  }

  /** Takes the consumer's word that it has had that gap. One that cannot be found comes again. */
  void acknowledge(Posts posts, Cursor gap) {
    List<ToldGaps.Part> parts = posts.toldGaps.find(gap.gap());
    for (ToldGaps.Part part : parts == null ? findAgain(posts, gap) : parts) {
      if (part.arrival() > 0) {
        passed.add(part.arrival());
      } else {
        mournedOf(posts, part.feed()).addAll(part.numbers());
        changed.add(part.feed());
      }
    }
  }

  /** A gap has the losses of one reason, from its own arrival to the end of its page. */
  private List<ToldGaps.Part> findAgain(Posts posts, Cursor gap) {
    List<Loss> losses =
        posts.feeds.ofMessages().stream()
            .flatMap(feed -> of(posts, feed, arrival -> arrival >= gap.arrival()).stream())
            .sorted(Comparator.comparingLong(Loss::arrival))
            .toList();
    List<ToldGaps.Part> parts = new ArrayList<>();
    long name = 0;
    for (Loss loss : losses) {
      if (loss.reason() == losses.getFirst().reason()) {
        parts.add(partOf(posts, loss));
        name = parts.getLast().after(name);
        if (name == gap.gap()) {
          return parts;
        }
      }
    }
    return List.of();
  }

  /** Saves the numbers that it has acknowledged, and returns the other losses beyond that floor. */
  List<Cursor> save(Posts posts, Cursor floor) {
    ConsumerNotes notes = new ConsumerNotes(posts).mourned();
    for (Had.FeedName name : changed) {
      if (posts.feeds.find(name.idOf(0)) instanceof Feed feed) {
        // With the others between them, they take few ranges.
        notes.add(consumer, name, new Expiries(posts, feed).settledWith(settled(posts, feed)));
      }
    }
    return passed.tailSet(posts.arrivals.resolve(floor), false).stream()
        .limit(Had.MAX_GAPS)
        .map(arrival -> posts.arrivals.cursorAt(arrival, Cursor.Skipped.NONE))
        .toList();
  }

  int size() {
    return mourned.size();
  }
}
