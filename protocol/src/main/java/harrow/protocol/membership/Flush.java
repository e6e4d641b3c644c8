package harrow.protocol.membership;

import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.link.Link;
import harrow.protocol.link.Urgency;
import harrow.protocol.ordering.Log;
import harrow.protocol.ordering.View;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings members up to the cuts of their old views (V7). Whoever lacks messages asks along the
 * attempt's tree, where each member knows which branch has them. Members of other views pass them
 * on without being able to read them.
 */
final class Flush {
  /** The most that is fetched for all old views together. Overflow fails the attempt here. */
  private static final int MAX_FETCHED_WEIGHT = 8 << 20;

  private static final class Source {
    final Holding holding;

    /** What was held before the attempt, and what it has fetched to follow that. */
    final Log held;

    final Log fetched;
    final Map<Link, Feed> feeds = new LinkedHashMap<>();
    @Nullable Link asked;

    Source(Holding holding, Log held) {
      this.holding = holding;
      this.held = held;
      fetched = new Log(held.end());
    }

    long end() {
      return Math.min(holding.cut(), Math.max(held.end(), fetched.end()));
    }

    boolean isComplete() {
      return end() == holding.cut();
    }

    List<Entry> batchAfter(long position) {
      Log log = position < held.end() ? held : fetched;
      return log.batch(position, Math.min(log.end(), holding.cut()));
    }
  }

  /** What one neighbour is sent of an old view. */
  private static final class Feed {
    final long after;
    final boolean requested;
    long sent;

    Feed(long after, boolean requested) {
      this.after = after;
      this.requested = requested;
      sent = after;
    }
  }

  private final String group;
  private final long attempt;
  private final @Nullable Link caller;
  private final List<RollCall.Branch> branches;
  private final Map<Long, Source> byView = new HashMap<>();
  private int fetchedWeight;
  private boolean heldBack;

  /** The log is that of the view which this member comes from. */
  Flush(String group, RollCall rollCall, List<Origin> origins, long myView, Log myLog) {
    this.group = group;
    attempt = rollCall.attempt();
    caller = rollCall.caller();
    branches = rollCall.branches();
    for (Origin origin : origins) {
      Holding holding = origin.holding();
      byView.put(
          holding.view(),
          new Source(holding, holding.view() == myView ? myLog : new Log(holding.floor())));
    }
  }

  /**
   * Serves the branches that are bound to ask, since on a long way asking costs a second. Those of
   * our own view need only what it has not sent them.
   */
  void anticipate(@Nullable View mine) {
    for (RollCall.Branch branch : branches) {
      for (Holding held : branch.holdings()) {
        Source source = byView.get(held.view());
        if (source != null && held.cut() < source.holding.cut()) {
          long sent =
              mine != null && mine.id() == held.view()
                  ? mine.followers().release(branch.link())
                  : 0;
          source.feeds.put(branch.link(), new Feed(Math.max(sent, source.holding.floor()), false));
        }
      }
    }
    byView.values().forEach(this::serve);
  }

  long attempt() {
    return attempt;
  }

  int fetchedWeight() {
    return fetchedWeight;
  }

  /** Whether that view's cut is held here. If not, it is asked for. */
  boolean reach(long view) {
    Source source = byView.get(view);
    if (source == null || source.isComplete()) {
      return source != null;
    }
    if (source.asked == null) {
      source.asked = holderOf(source.holding);
      if (source.asked != null) {
        new Fetch(group, attempt, view, source.fetched.end()).sendTo(source.asked);
      }
    }
    return false;
  }

  /** Whether the neighbour that was asked for that view's messages is one no more. */
  boolean isCutOff(long view, List<Link> neighbours) {
    Source source = byView.get(view);
    return source == null || !neighbours.contains(source.asked);
  }

  void onFetch(Link from, Fetch fetch) {
    Source source = byView.get(fetch.view());
    boolean neighbour =
        from == caller || branches.stream().anyMatch(branch -> branch.link() == from);
    if (source == null || !neighbour) {
      return;
    }
    // What was taken as sent may have been with a courier.
    Feed feed = source.feeds.get(from);
    if (feed == null || (!feed.requested && fetch.after() < feed.after)) {
      source.feeds.put(from, new Feed(fetch.after(), true));
      serve(source);
    }
  }

  void onTail(Link from, Tail tail) {
    Source source = byView.get(tail.view());
    if (source != null && source.asked == from && fetchedWeight < MAX_FETCHED_WEIGHT) {
      for (Entry entry : tail.entries()) {
        fetchedWeight += entry.weight();
      }
      source.fetched.extend(tail.first(), tail.entries());
      serve(source);
    }
  }

  /**
   * Adds what was fetched to the view's own log. Not before the install is certain: it came from
   * members of the new view, who need not have been members of the old.
   */
  void handOver(long view) {
    Source source = byView.get(view);
    while (source != null && source.held.end() < source.holding.cut()) {
      long after = source.held.end();
      source.held.force(source.fetched.batch(after, source.holding.cut()));
    }
  }

  /** V15: goes on with what a flooded link had no room for. */
  void resume() {
    if (heldBack) {
      heldBack = false;
      byView.values().forEach(this::serve);
    }
  }

  /** Passes on what has come so far, so that the hops of a long tail overlap. */
  private void serve(Source source) {
    if (source.feeds.isEmpty()) {
      return;
    }
    long view = source.holding.view();
    reach(view);
    Map<Long, byte[]> frames = new HashMap<>();
    source.feeds.forEach((link, feed) -> {
      feed.sent = Math.max(feed.sent, source.held.start());
      while (feed.sent < source.end() && !link.isFlooded()) {
        List<Entry> batch = source.batchAfter(feed.sent);
        link.send(
            frames.computeIfAbsent(
                feed.sent, after -> Codec.encode(new Tail(group, attempt, view, after + 1, batch))),
            Urgency.URGENT);
        feed.sent += batch.size();
      }
      heldBack |= feed.sent < source.end();
    });
  }

  private @Nullable Link holderOf(Holding wanted) {
    for (RollCall.Branch branch : branches) {
      for (Holding holding : branch.holdings()) {
        if (holding.view() == wanted.view() && holding.cut() >= wanted.cut()) {
          return branch.link();
        }
      }
    }
    return caller;
  }
}
