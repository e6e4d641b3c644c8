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
import java.util.ArrayList;
import java.util.HashMap;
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
    final List<Link> waiting = new ArrayList<>();
    final List<Link> served = new ArrayList<>();
    @Nullable Link asked;
    long wantedAfter;

    Source(Holding holding, Log held) {
      this.holding = holding;
      this.held = held;
      fetched = new Log(held.end());
    }

    boolean isComplete() {
      return Math.max(held.end(), fetched.end()) >= holding.cut();
    }
  }

  private final String group;
  private final long attempt;
  private final @Nullable Link caller;
  private final List<RollCall.Branch> branches;
  private final Map<Long, Source> byView = new HashMap<>();
  private int fetchedWeight;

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
   * our own view are not: they have been sent its messages all along.
   */
  void anticipate(long myView) {
    for (RollCall.Branch branch : branches) {
      for (Holding held : branch.holdings()) {
        Source source = byView.get(held.view());
        if (held.view() != myView && source != null && held.cut() < source.holding.cut()) {
          onFetch(branch.link(), new Fetch(group, attempt, held.view(), source.holding.floor()));
        }
      }
    }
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
    if (source != null
        && neighbour
        && !source.waiting.contains(from)
        && !source.served.contains(from)) {
      source.wantedAfter =
          source.waiting.isEmpty() ? fetch.after() : Math.min(source.wantedAfter, fetch.after());
      source.waiting.add(from);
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

  private void serve(Source source) {
    Holding holding = source.holding;
    if (source.waiting.isEmpty() || !reach(holding.view())) {
      return;
    }
    long start = Math.max(source.wantedAfter, source.held.start());
    for (long after = start; after < holding.cut(); ) {
      Log log = after < source.held.end() ? source.held : source.fetched;
      List<Entry> batch = log.batch(after, Math.min(log.end(), holding.cut()));
      byte[] frame = Codec.encode(new Tail(group, attempt, holding.view(), after + 1, batch));
      for (Link link : source.waiting) {
        link.send(frame, Urgency.URGENT);
      }
      after += batch.size();
    }
    source.served.addAll(source.waiting);
    source.waiting.clear();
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
