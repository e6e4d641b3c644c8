package harrow.store;

import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import harrow.store.kept.Lineage;
import harrow.store.kept.Spans;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What {@link KeptGaps} has found of one feed. It is saved with that feed. */
final class FeedGaps {
  /** For each reason. Overflow forgets the second oldest, and the next stands for it. */
  private static final int MAX_RAISED = 32;

  /**
   * The gaps' arrivals. Expiries are in {@link Feed#lostArrival}, since a message that is held
   * expires too.
   */
  final Map<GapReason, NavigableSet<Long>> raised = new EnumMap<>(GapReason.class);

  /** The arrivals at which runs of expired messages begin. */
  final NavigableSet<Long> expiries = new TreeSet<>();

  /** The messages that expired before they came here. */
  Spans expired = new Spans();

  /** Later messages have been told without those that are lacking up to this number. */
  long passedSeq;

  /** Up to this number, what is lacking has had its gap. */
  long judgedSeq;

  /** The last predecessor of one of its messages that was given up while its feed was unknown. */
  Lineage.@Nullable Ref unknown;

  /** The feed's {@linkplain Feeds#lastGone last loss}, and a time by which that had happened. */
  long goneSeq;

  long goneUs;

  void raise(GapReason reason, long arrival) {
    addTo(raised.computeIfAbsent(reason, _ -> new TreeSet<>()), arrival);
  }

  static void addTo(NavigableSet<Long> all, long arrival) {
    if (all.add(arrival) && all.size() > MAX_RAISED) {
      all.remove(all.higher(all.first()));
    }
  }

  /**
   * Where a page has the gap for the feed's expiries, or 0 if nowhere.
   *
   * @param lastArrival that of the last which counts for its reader
   */
  long firstExpiry(long lastArrival, LongPredicate isInPage) {
    for (long arrival : expiries.headSet(lastArrival)) {
      if (isInPage.test(arrival)) {
        return arrival;
      }
    }
    return isInPage.test(lastArrival) ? lastArrival : 0;
  }

  @SuppressWarnings("EnumOrdinal")
  void write(Writer out, long epochUs) {
    // An entry has room for two arrivals.
    out.number(raised.values().stream().mapToInt(NavigableSet::size).sum());
    raised.forEach(
        (reason, all) -> all.forEach(at -> out.number(reason.ordinal()).number(at).number(at)));
    expired.write(out);
    out.number(passedSeq).number(judgedSeq).number(goneSeq).id(goneUs + epochUs);
    out.flag(unknown != null);
    if (unknown != null) {
      unknown.write(out);
    }
  }

  void read(Reader in, long epochUs) {
    for (long left = in.number(); left > 0; left--) {
      GapReason reason = in.oneOf(GapReason.values());
      raise(reason, in.number());
      raise(reason, in.number());
    }
    expired = Spans.readAll(in);
    passedSeq = in.number();
    judgedSeq = in.number();
    goneSeq = in.number();
    goneUs = in.id() - epochUs;
    unknown = in.flag() ? Lineage.Ref.read(in) : null;
  }

  /** The store's format 3 had one kind of gap, so the reasons are found again as far as can be. */
  void readFormat3(Feed feed) {
    if (feed.lostUnreadArrival == 0) {
      return;
    }
    if (feed.extent.ownFromSeq == 0) {
      raise(GapReason.MAY_HAVE_BELONGED, feed.lostUnreadArrival);
      feed.extent.ownFromSeq = feed.had.isEmpty() ? 1 : feed.had.nextPresent(0);
      if (feed.expiredSeq == 0) {
        feed.lostArrival = 0;
        feed.lostUnreadArrival = 0;
      }
    }
    expired.add(feed.extent.ownFromSeq, feed.mournedSeq);
    expired.removeAll(feed.had);
    judgedSeq = feed.mournedSeq;
  }
}
