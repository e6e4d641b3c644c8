package harrow.protocol.membership;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.link.Link;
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
  private static final class Source {
    final Holding holding;
    final Log log;
    final List<Link> waiting = new ArrayList<>();
    @Nullable Link asked;

    Source(Holding holding, Log log) {
      this.holding = holding;
      this.log = log;
    }
  }

  private final String group;
  private final long attempt;
  private final @Nullable Link caller;
  private final List<RollCall.Branch> branches;
  private final Map<Long, Source> byView = new HashMap<>();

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

  long attempt() {
    return attempt;
  }

  /** Whether that view's cut is held here. If not, it is asked for. */
  boolean reach(long view) {
    Source source = byView.get(view);
    if (source == null || source.log.end() >= source.holding.cut()) {
      return source != null;
    }
    if (source.asked == null) {
      source.asked = holderOf(source.holding);
      if (source.asked != null) {
        new Fetch(group, attempt, view).sendTo(source.asked);
      }
    }
    return false;
  }

  void onFetch(Link from, Fetch fetch) {
    Source source = byView.get(fetch.view());
    boolean neighbour =
        from == caller || branches.stream().anyMatch(branch -> branch.link() == from);
    if (source != null && neighbour && !source.waiting.contains(from)) {
      source.waiting.add(from);
      serve(source);
    }
  }

  void onTail(Link from, Tail tail) {
    Source source = byView.get(tail.view());
    if (source != null && source.asked == from) {
      source.log.extend(tail.first(), tail.entries());
      serve(source);
    }
  }

  private void serve(Source source) {
    Holding holding = source.holding;
    if (!reach(holding.view())) {
      return;
    }
    for (long after = Math.max(holding.floor(), source.log.start()); after < holding.cut(); ) {
      List<Entry> batch = source.log.batch(after, holding.cut());
      for (Link link : source.waiting) {
        new Tail(group, attempt, holding.view(), after + 1, batch).sendTo(link);
      }
      after += batch.size();
    }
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
