package harrow.protocol.membership;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.keytree.Witness;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.Log;
import harrow.protocol.ordering.Tails;
import harrow.protocol.ordering.View;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings members up to the cuts of their old views (V7). A child that was following this member in
 * the old view simply goes on being fed. Whoever else lacks messages asks along the attempt's tree,
 * where each member knows which branch has them. Members of other views pass them on without being
 * able to read them.
 */
final class Flush {
  /** The most that is fetched for all old views together. Overflow fails the attempt here. */
  private static final int MAX_FETCHED_WEIGHT = 8 << 20;

  /** One old view's messages. */
  private static final class Source {
    final Holding holding;

    /** What has come as the view's own traffic, and what the attempt has fetched to follow that. */
    final Log held;

    @Nullable Log fetched;
    final Map<Link, Feed> feeds = new LinkedHashMap<>();
    @Nullable Link asked;

    /** Null if this member was not in that view, and only passes on what others have tagged. */
    final @Nullable Witness witness;

    Source(Holding holding, Log held, @Nullable Witness witness) {
      this.witness = witness;
      this.holding = holding;
      this.held = held;
    }

    long end() {
      boolean joined = fetched != null && fetched.start() <= held.end();
      return Math.min(holding.cut(), Math.max(held.end(), joined ? fetchedEnd() : 0));
    }

    long fetchedEnd() {
      return fetched == null ? 0 : Math.min(holding.cut(), fetched.end());
    }

    /** Empty if the message after that position is not here yet. */
    List<Entry> batchAfter(long position) {
      if (fetched != null && position >= fetched.start() && position < fetchedEnd()) {
        return fetched.batch(position, fetchedEnd());
      }
      long heldEnd = Math.min(holding.cut(), held.end());
      return position < heldEnd ? held.batch(position, heldEnd) : List.of();
    }
  }

  /** What one neighbour is sent of an old view. A follower needs only what we have fetched. */
  private static final class Feed {
    final boolean follows;
    long sent;

    Feed(long after, boolean follows) {
      this.follows = follows;
      sent = after;
    }
  }

  private final Agenda agenda;
  private final String group;
  private final long attempt;
  private final @Nullable Link caller;
  private final List<RollCall.Branch> branches;
  private final Map<Long, Source> byView = new HashMap<>();
  private final @Nullable View mine;
  private int fetchedWeight;
  private long progress;
  private long progressUs;

  /** The view is the one that this member comes from. */
  Flush(Agenda agenda, String group, RollCall rollCall, List<Origin> origins, @Nullable View mine) {
    this.agenda = agenda;
    this.group = group;
    this.mine = mine;
    attempt = rollCall.attempt();
    caller = rollCall.caller();
    branches = rollCall.branches();
    progressUs = agenda.nowUs();
    for (Origin origin : origins) {
      Holding holding = origin.holding();
      byView.put(
          holding.view(),
          mine != null && mine.id() == holding.view()
              ? new Source(holding, mine.log(), mine.witness())
              : new Source(holding, new Log(holding.floor()), null));
    }
    if (mine != null) {
      mine.followers().retain(link -> rollCall.sizeBelow(link) > 0);
    }
    branches.forEach(this::anticipate);
    serve();
  }

  /** Serves a branch that is bound to ask, which saves it a round trip. */
  private void anticipate(RollCall.Branch branch) {
    for (Holding held : branch.holdings()) {
      Source source = byView.get(held.view());
      if (source != null && held.cut() < source.holding.cut()) {
        boolean follows =
            mine != null && mine.id() == held.view() && mine.followers().includes(branch.link());
        source.feeds.put(branch.link(), new Feed(source.holding.floor(), follows));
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
    if (source == null || source.end() == source.holding.cut()) {
      return source != null;
    }
    if (source.asked == null) {
      source.asked = holderOf(source.holding);
      // The caller has seen from our answer what we lack, and sends it unasked.
      if (source.asked != null && source.asked != caller) {
        new Fetch(group, attempt, view, source.held.end()).sendTo(source.asked);
      }
    }
    return false;
  }

  /**
   * Whether nothing more of that view has come for too long. A thin uplink may be slow, but keeps
   * going. Once the next call has come the whole group waits for us, so it is given less time.
   */
  boolean hasStalled(long view, long roundTripUs, boolean called) {
    Source source = byView.get(view);
    long got = source == null ? 0 : source.held.carried() + fetchedWeight;
    if (got > progress) {
      progress = got;
      progressUs = agenda.nowUs();
    }
    long patienceUs = called ? 2 * Promised.FADE_US : Promised.SPLIT_US - 2 * Promised.FADE_US;
    return agenda.due(progressUs + patienceUs + 2 * roundTripUs);
  }

  /** Whether the neighbour that was asked for that view's messages is one no more. */
  boolean isCutOff(long view, List<Link> neighbours) {
    Source source = byView.get(view);
    return source == null || !neighbours.contains(source.asked);
  }

  void onFetch(Link from, Fetch fetch) {
    Source source = byView.get(fetch.view());
    if (source != null && from == caller) {
      source.feeds.putIfAbsent(from, new Feed(fetch.after(), false));
    }
  }

  void onTail(Link from, Tail tail) {
    Source source = byView.get(tail.view());
    if (source != null && source.asked == from && fetchedWeight < MAX_FETCHED_WEIGHT) {
      fetchedWeight += Entry.weightOf(tail.entries());
      source.fetched = source.fetched != null ? source.fetched : new Log(tail.first() - 1);
      source.fetched.extend(
          tail.first(),
          source.witness == null
              ? tail.entries()
              : Tails.check(source.witness, tail.first(), tail.entries()));
    }
  }

  /**
   * Adds what was fetched to the view's own log. Not before the install is certain: it came from
   * members of the new view, who need not have been members of the old. For the same reason it is
   * never fed to followers as the view's own traffic.
   */
  void handOver(long view) {
    Source source = byView.get(view);
    if (source == null || mine == null) {
      return;
    }
    mine.spreadNoFurtherThan(Math.min(source.holding.cut(), source.held.end()));
    while (source.held.end() < source.holding.cut()) {
      source.held.force(source.batchAfter(source.held.end()));
    }
  }

  /** Passes on what has come so far, so that the hops of a long tail overlap. */
  void serve() {
    for (Source source : byView.values()) {
      if (!source.feeds.isEmpty()) {
        reach(source.holding.view());
        source.feeds.forEach((link, feed) -> serve(source, link, feed));
      }
    }
  }

  private void serve(Source source, Link link, Feed feed) {
    if (feed.follows && source.fetched == null) {
      return;
    }
    long start = feed.follows && source.fetched != null ? source.fetched.start() : 0;
    feed.sent = Math.max(feed.sent, Math.max(start, source.held.start()));
    for (List<Entry> batch = source.batchAfter(feed.sent);
        !batch.isEmpty() && !link.isFlooded();
        batch = source.batchAfter(feed.sent)) {
      long first = feed.sent + 1;
      List<Entry> tagged = source.witness == null ? batch : Tails.tag(source.witness, first, batch);
      new Tail(group, attempt, source.holding.view(), first, tagged).sendTo(link);
      feed.sent += batch.size();
    }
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
