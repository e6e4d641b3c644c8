package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static java.util.Objects.requireNonNullElseGet;

import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.StreamFrame.Resubmit;
import harrow.protocol.link.Link;
import harrow.protocol.stability.Branch;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One child that is in this member's view. */
final class Follower {
  /** The entries after one position and up to another, which it was to pass on to those others. */
  record Errand(long after, long upTo, List<Follower> onward) {}

  final Link link;
  final int place;

  final Branch branch;

  /** The furthest that it has acknowledged. */
  long claimed;

  /** When it last reported, or acknowledged more. */
  long acknowledgedUs = LONG_AGO;

  /** How far the order has been sent to it, by whatever way, and how far by a courier. */
  long sent;

  long entrusted;

  /** The log's end when it was first fed, or -1. A new parent must catch it up so far (L12). */
  long adoptedAt = -1;

  /** Whether the sequencer has got far ahead of its link, which has not caught up since. */
  boolean outrun;

  /** Whether its link has slowed under a fast stream, of which it still lacks much (O8). */
  boolean overrun;

  /** When the link itself last said so. */
  long overrunUs = LONG_AGO;

  /** What it was last told is stable, and the weight that had left our own log by then. */
  long toldStable = -1;

  long toldFreed;

  /** The same weight when it was last told that all was stable. */
  long emptiedFreed;

  /** As a courier: its errands that are not yet stable, and when it should be done with them. */
  private @Nullable ArrayDeque<Errand> errands;

  long busyUntilUs = LONG_AGO;
  BitSet unreachable = new BitSet();

  /** The senders below it who are to repeat their entries, until the request leaves (O9). */
  private @Nullable BitSet toAsk;

  Follower(Link link, int place, Branch branch, long sent) {
    this.branch = branch;
    this.link = link;
    this.place = place;
    this.sent = sent;
  }

  /** How many entries its subtree has delivered, whether or not all their sums have come. */
  long acknowledged() {
    return Math.max(claimed, branch.acknowledged());
  }

  /** Requests gather in one frame, so none is lost and none piles up on a link that is full. */
  void askAgain(long view, BitSet senders) {
    toAsk = toAsk == null ? new BitSet() : toAsk;
    toAsk.or(senders);
    StreamFrame.post(
        link,
        view,
        Resubmit.class,
        () -> {
          BitSet places = requireNonNullElseGet(toAsk, BitSet::new);
          toAsk = null;
          return new Resubmit(view, places);
        });
  }

  void addErrand(Errand errand) {
    errands = errands == null ? new ArrayDeque<>() : errands;
    errands.add(errand);
  }

  boolean hasErrands() {
    return errands != null;
  }

  void forgetErrandsUpTo(long position) {
    while (errands != null && errands.element().upTo <= position) {
      errands.remove();
      errands = errands.isEmpty() ? null : errands;
    }
  }

  /** What it was to pass on to these is taken as not sent, unless they have acknowledged it. */
  void recallErrands(Predicate<Follower> failed) {
    if (errands == null) {
      return;
    }
    for (Errand errand : errands) {
      for (Follower other : errand.onward) {
        if (failed.test(other) && other.acknowledged() < errand.upTo) {
          other.sent = Math.min(other.sent, Math.max(errand.after, other.acknowledged()));
        }
      }
      errand.onward.removeIf(failed);
    }
  }
}
