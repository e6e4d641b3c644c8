package harrow.protocol.membership;

import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.link.Channel;
import harrow.protocol.overlay.Tree;
import harrow.protocol.station.Station;
import org.jspecify.annotations.Nullable;

/**
 * The flush into the view that was decided last. It outlasts the install, to serve those who are
 * still fetching (V7).
 */
final class LatestFlush {
  private final Station station;
  private final Tree tree;
  private final Views views;
  private final Spoilers spoilers;

  private @Nullable Flush flush;
  private boolean reviewed;
  private boolean sated;

  LatestFlush(Station station, Tree tree, Views views, Spoilers spoilers) {
    this.station = station;
    this.tree = tree;
    this.views = views;
    this.spoilers = spoilers;
  }

  void begin(Flush next) {
    flush = next;
    reviewed = false;
  }

  void end() {
    flush = null;
  }

  @Nullable Flush get() {
    return flush;
  }

  void receive(Channel from, RollCallFrame frame) {
    if (flush != null && flush.attempt() == frame.attempt()) {
      switch (frame) {
        case Decline _ -> flush.onDecline(from);
        case Fetch fetch -> flush.onFetch(from, fetch);
        case Tail tail when !sated -> flush.onTail(from, tail);
        default -> {}
      }
    }
  }

  void giveUpOn(Channel peer) {
    if (flush != null) {
      flush.giveUpOn(peer);
    }
  }

  void poll() {
    if (flush != null) {
      flush.serve();
      flush.review(tree.neighbours(), tree.spanUs());
    }
  }

  /** V20: once for each flush, when it is given up or the next call comes. */
  void lookForSpoilers() {
    if (!reviewed) {
      reviewed = true;
      spoilers.review(flush, tree.place().path().size() - 1, views.current());
    }
  }

  void ration() {
    sated = station.tails.isOverdrawnBy(flush == null ? 0 : flush.fetchedWeight());
  }
}
