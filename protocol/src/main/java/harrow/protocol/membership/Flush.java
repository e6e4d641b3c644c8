package harrow.protocol.membership;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.link.Channel;
import harrow.protocol.ordering.Log;
import harrow.protocol.ordering.Tails;
import harrow.protocol.ordering.View;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private static final long ROOTS_PATIENCE_US = Promised.SPLIT_US - 2 * Promised.FADE_US;

  /** One old view's messages. */
  private static final class Source {
    final Holding holding;

    /** Null if this member was not in that view, and only passes on what others have tagged. */
    final @Nullable View view;

    final Log log;

    /** The neighbours that are sent tails, and how far each has been served. */
    final Map<Channel, Long> served = new LinkedHashMap<>();

    @Nullable Channel asked;
    boolean fetching;

    Source(Holding holding, @Nullable View view) {
      this.holding = holding;
      this.view = view;
      log = view == null ? new Log(holding.floor()) : view.log();
    }

    long end() {
      return Math.min(holding.cut(), log.end());
    }
  }

  private final Agenda agenda;
  private final String group;
  private final long attempt;
  private final @Nullable Channel caller;
  private final List<RollCall.Branch> branches;
  private final Map<Long, Source> byView = new HashMap<>();

  /** O16: whatever was fed to this member may have been lost. */
  private final boolean afterStall;

  /** Those that are gone, or have said that they cannot get what they were asked for. */
  private final Set<Channel> declined = new HashSet<>();

  private int fetchedWeight;
  private long progress;
  private long progressUs;
  private long tailUs;

  /** The view is the one that this member comes from. */
  Flush(Agenda agenda, String group, RollCall rollCall, List<Origin> origins, @Nullable View mine) {
    this.agenda = agenda;
    this.group = group;

    attempt = rollCall.attempt();
    caller = rollCall.caller();
    afterStall = rollCall.cause() == Cause.STALL;
    branches = rollCall.branches();
    progressUs = tailUs = agenda.nowUs();
    for (Origin origin : origins) {
      Holding holding = origin.holding();
      byView.put(
          holding.view(),
          new Source(holding, mine != null && mine.id() == holding.view() ? mine : null));
    }
    if (mine != null) {
      fetchedWeight = mine.fetchedWeight();
      mine.followers().retain(link -> rollCall.sizeBelow(link) > 0);
    }
    branches.forEach(this::anticipate);
    serve();
  }

  /** Serves a branch that is bound to ask, which saves it a round trip. */
  private void anticipate(RollCall.Branch branch) {
    for (Holding held : branch.holdings()) {
      Source source = byView.get(held.view());
      if (source != null
          && held.cut() < source.holding.cut()
          && (source.view == null || !source.view.followers().includes(branch.link()))) {
        source.served.put(branch.link(), source.holding.floor());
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
    }
    // The caller has seen from our answer what we lack, and sends it unasked. But it does not send
    // again what it has fed us and we have dropped.
    boolean mustAsk =
        source.asked != caller || afterStall || (source.view != null && source.view.hasDropped());
    if (mustAsk && !source.fetching && source.asked != null) {
      source.fetching = true;
      new Fetch(group, attempt, view, source.log.end()).sendTo(source.asked);
    }
    return false;
  }

  /**
   * Whether nothing more of that view has come for too long. A thin uplink may be slow, but keeps
   * going. Once the next call has come the whole group waits for us, so it is given less time.
   */
  boolean hasStalled(long view, long roundTripUs, boolean called) {
    Source source = byView.get(view);
    long got = source == null ? 0 : source.log.carried() + fetchedWeight;
    if (got > progress) {
      progress = got;
      progressUs = agenda.nowUs();
    }
    // Nobody can call while the root waits. Others may be behind many siblings on a thin uplink.
    long uncalledUs = caller == null ? ROOTS_PATIENCE_US : Promised.HEAL_US;
    long patienceUs = called ? 2 * Promised.FADE_US : uncalledUs;
    return agenda.due(progressUs + patienceUs + 2 * roundTripUs);
  }

  /** Whether the one that was asked for that view's messages cannot bring them. */
  boolean isCutOff(long view, List<? extends Channel> neighbours) {
    Source source = byView.get(view);
    // A branch that has moved still serves its tail. A caller that we have left feeds us no more.
    return source == null
        || declined.contains(source.asked)
        || (source.asked == caller && source.view != null && !neighbours.contains(caller));
  }

  /** V20: if nothing has come for long, the branches that have no excuse for that. */
  List<RollCall.Branch> idleBranches() {
    long idleUs = agenda.nowUs() - Math.max(tailUs, progressUs);
    return branches.stream()
        .filter(_ -> idleUs >= ROOTS_PATIENCE_US - Promised.FADE_US)
        .filter(
            each -> !each.link().isSuspect() && !each.link().isDown() && !each.link().isBehind())
        .toList();
  }

  /** Whether that child was asked for a tail, and has neither sent it nor said that it cannot. */
  boolean isOwedBy(Channel child) {
    return !declined.contains(child)
        && byView.values().stream()
            .anyMatch(source -> source.asked == child && source.end() < source.holding.cut());
  }

  void onDecline(Channel from) {
    if (byView.values().stream().anyMatch(source -> source.asked == from)) {
      declined.add(from);
    }
  }

  /** Nothing more will come from there, whether or not it has been asked yet. */
  void giveUpOn(Channel link) {
    if (link == caller || branches.stream().anyMatch(branch -> branch.link() == link)) {
      declined.add(link);
    }
  }

  /** Watches those that are waited for, and tells whoever waits in turn if one is gone. */
  void review(List<? extends Channel> neighbours, long spanUs) {
    for (Source source : byView.values()) {
      if (source.asked == null || source.end() == source.holding.cut()) {
        continue;
      }
      if (isCutOff(source.holding.view(), neighbours)) {
        source.served.keySet().forEach(new Decline(group, attempt)::sendTo);
        source.served.clear();
      } else if (!neighbours.contains(source.asked)) {
        source.asked.watch(spanUs);
        source.asked.expect();
      }
    }
  }

  void onFetch(Channel from, Fetch fetch) {
    Source source = byView.get(fetch.view());
    if (source != null
        && (from == caller || branches.stream().anyMatch(each -> each.link() == from))) {
      source.served.putIfAbsent(from, fetch.after());
    }
  }

  void onTail(Channel from, Tail tail) {
    Source source = byView.get(tail.view());
    if (source != null && source.asked == from && fetchedWeight < MAX_FETCHED_WEIGHT) {
      fetchedWeight += Entry.weightOf(tail.entries());
      tailUs = tail.entries().isEmpty() ? tailUs : agenda.nowUs();
      if (source.view == null) {
        source.log.extend(tail.first(), tail.entries());
      } else {
        source.view.takeTail(tail.first(), tail.entries());
      }
    }
  }

  /** Passes on what has come so far, so that the hops of a long tail overlap. */
  void serve() {
    for (Source source : byView.values()) {
      if (!source.served.isEmpty()) {
        reach(source.holding.view());
        source.served.replaceAll((link, sent) -> serve(source, link, sent));
      }
    }
  }

  private long serve(Source source, Channel link, long after) {
    long sent = Math.max(after, source.log.start());
    while (sent < source.end() && !link.isFlooded()) {
      List<Entry> batch = source.log.batch(sent, source.end());
      List<Entry> tagged =
          source.view == null ? batch : Tails.tag(source.view.witness(), sent + 1, batch);
      new Tail(group, attempt, source.holding.view(), sent + 1, tagged).sendTo(link);
      sent += batch.size();
    }
    return sent;
  }

  private @Nullable Channel holderOf(Holding wanted) {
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
