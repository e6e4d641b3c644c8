package harrow.protocol.membership;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Bottleneck;
import harrow.protocol.api.Bottleneck.Cause;
import harrow.protocol.frame.LoadFrame.Behind;
import harrow.protocol.frame.LoadFrame.HeldBack;
import harrow.protocol.link.Channel;
import harrow.protocol.ordering.Lag;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import org.jspecify.annotations.Nullable;

/**
 * Names what holds a group back (O18). When messages are late, the sequencer follows the child that
 * is furthest behind down the tree, until it comes to the member or the link where the lag arises.
 * That member tells all the others. Nothing but what the operator is shown rests on it.
 */
final class BottleneckFinder {
  /** Beyond this a queue forms at every burst, and little is left to drain it. */
  private static final int OVERLOADED_PERCENT = 75;

  /** Longer than a verdict takes, so that a lost member is not taken for a slow one. */
  private static final long LATE_US = 4 * Promised.FADE_US;

  private static final long SEARCH_GAP_US = 10 * SECOND;

  /** A finding stands until the next is overdue. */
  private static final long MEMORY_US = SEARCH_GAP_US * 3 / 2;

  /** V15: whatever its neighbours send, a member passes on one frame of each kind in this time. */
  private static final long RELAY_GAP_US = SEARCH_GAP_US / 2;

  /** A finding that stays the same is logged again after this long. */
  private static final long LOG_GAP_US = 60 * SECOND;

  private final Station station;
  private final String group;
  private final Tree tree;

  /** The sequencer times one entry at a time, until all have acknowledged it. */
  private long timedEntry;

  private long timedUs = NEVER;
  private long queueingUs = NEVER;
  private long searchedUs = LONG_AGO;

  /**
   * The search has gone to that child, which had acknowledged so much, and has brought no finding.
   */
  private record Question(long view, Channel child, long acknowledged, long untilUs) {}

  private @Nullable Question question;

  private @Nullable Bottleneck found;
  private long foundUs = LONG_AGO;
  private long loggedUs = LONG_AGO;

  BottleneckFinder(Station station, String group, Tree tree) {
    this.station = station;
    this.group = group;
    this.tree = tree;
  }

  /** What has waited for a view, or for a member that is gone, is not late. */
  void restartClocks() {
    timedEntry = 0;
    timedUs = queueingUs = NEVER;
  }

  void poll(View view) {
    if (question instanceof Question asked && station.nowUs() >= asked.untilUs) {
      question = null;
      nameIfSilent(view, asked);
    }
    if (!view.isSequencer() || view.followers().covered().cardinality() < view.roster().size()) {
      restartClocks();
      return;
    }
    long nowUs = station.nowUs();
    Lag lag = view.lag();
    if (view.log().end() - lag.entries() >= timedEntry) {
      timedEntry = view.log().end();
      timedUs = nowUs;
    }
    queueingUs = lag.unnumbered() ? Math.min(queueingUs, nowUs) : NEVER;
    if (nowUs - Math.min(timedUs, queueingUs) > LATE_US + 2 * tree.spanUs()
        && nowUs - searchedUs > SEARCH_GAP_US) {
      search(view, lag);
    }
  }

  void onBehind(Channel from, View view, Behind behind) {
    if (!tree.isParent(from) || station.nowUs() - searchedUs < RELAY_GAP_US) {
      return;
    }
    Lag lag = view.lag();
    if (2 * lag.entries() >= behind.entries() || isOverloaded()) {
      search(view, lag);
    } else {
      // Most of what the parent waits for is on its way here, or acknowledged and on its way back.
      announce(
          view, new HeldBack(group, view.id(), Cause.LINK, view.placeOf(from), view.me()), null);
    }
  }

  /** A starved node may look less busy, because its peers hold its messages back (L20). */
  private boolean isOverloaded() {
    return station.load.busyPercent() >= OVERLOADED_PERCENT || station.agenda.level().isStarved();
  }

  private void search(View view, Lag lag) {
    searchedUs = station.nowUs();
    Channel slowest = lag.slowest();
    if (isOverloaded()) {
      blameSelf(view, Cause.PROCESSOR);
    } else if (lag.undelivered() > lag.below()) {
      blameSelf(view, Cause.CLIENT);
    } else if (lag.uplinkFull()) {
      blameSelf(view, Cause.UPLINK);
    } else if (slowest != null && lag.below() > 0 && !slowest.isSuspect()) {
      new Behind(group, view.id(), lag.below()).sendTo(slowest);
      // Those further down give up sooner, so that the silent member's own parent speaks first.
      long patienceUs = Math.max(LATE_US, SEARCH_GAP_US - tree.place().path().size() * SECOND);
      question =
          new Question(
              view.id(), slowest, view.log().end() - lag.below(), station.nowUs() + patienceUs);
    }
  }

  /** A member that stalls the group on purpose will not name itself. */
  private void nameIfSilent(View view, Question asked) {
    Lag lag = view.lag();
    if (view.id() == asked.view
        && lag.slowest() == asked.child
        && view.log().end() - lag.below() == asked.acknowledged) {
      announce(
          view,
          new HeldBack(group, view.id(), Cause.LINK, view.me(), view.placeOf(asked.child)),
          null);
    }
  }

  private void blameSelf(View view, Cause cause) {
    announce(view, new HeldBack(group, view.id(), cause, view.me(), view.me()), null);
  }

  void onHeldBack(Channel from, View view, HeldBack news) {
    if ((tree.isParent(from) || tree.child(from) != null)
        && Math.max(news.place(), news.peer()) < view.roster().size()) {
      announce(view, news, from);
    }
  }

  private void announce(View view, HeldBack news, @Nullable Channel from) {
    long nowUs = station.nowUs();
    question = null;
    if (nowUs - foundUs < RELAY_GAP_US) {
      return;
    }
    String peer = news.cause() == Cause.LINK ? view.roster().get(news.peer()).name() : "";
    Bottleneck latest = new Bottleneck(news.cause(), view.roster().get(news.place()).name(), peer);
    if (!latest.equals(found) || nowUs - loggedUs > LOG_GAP_US) {
      loggedUs = nowUs;
      station.effects.heldBack(group, latest);
    }
    found = latest;
    foundUs = nowUs;
    for (Channel link : tree.neighbours()) {
      if (link != from) {
        news.sendTo(link);
      }
    }
  }

  /** Null unless the group is held back now, or was a moment ago. */
  @Nullable Bottleneck bottleneck() {
    return station.nowUs() - foundUs < MEMORY_US ? found : null;
  }
}
