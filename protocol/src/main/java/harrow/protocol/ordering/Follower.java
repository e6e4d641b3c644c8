package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.protocol.frame.Entry;
import harrow.protocol.link.Link;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** One child that is in this member's view. */
final class Follower {
  /** The entries after one position and up to another, which it was to pass on to those others. */
  record Errand(long after, long upTo, List<Follower> onward) {}

  final Link link;
  final int place;

  /** Its latest report, for whom that speaks, and how many messages they have all delivered. */
  long report;

  BitSet covered = new BitSet();
  long acknowledged;
  long acknowledgedUs = LONG_AGO;

  /** How far the order has been sent to it, by whatever way, and how far by a courier. */
  long sent;

  long entrusted;

  /** The log's end when it was first fed, or -1. A new parent must catch it up so far (L12). */
  long adoptedAt = -1;

  /** Whether the sequencer has got far ahead of its link, which has not caught up since. */
  boolean outrun;

  /** The last message that someone in its subtree sent, and so waits to hear is stable. */
  long awaited;

  /** What it was last told is stable, and the weight that had left our own log by then. */
  long toldStable = -1;

  long toldFreed;

  /** The same weight when it was last told that all was stable. */
  long emptiedFreed;

  /** As a courier: its errands that are not yet stable, and when it should be done with them. */
  final ArrayDeque<Errand> errands = new ArrayDeque<>(0);

  long busyUntilUs = LONG_AGO;
  BitSet unreachable = new BitSet();

  Follower(Link link, int place, long sent) {
    this.link = link;
    this.place = place;
    this.sent = sent;
  }

  /** It has had these by another way, and any of them may be its subtree's own. */
  void skipTo(long position) {
    if (sent < position) {
      sent = position;
      awaited = Math.max(awaited, position);
    }
  }

  void advance(List<Entry> batch) {
    for (int i = 0; i < batch.size(); i++) {
      sent++;
      if (covered.get(batch.get(i).sender())) {
        awaited = Math.max(awaited, sent);
      }
    }
  }

  /** What it was to pass on to these is taken as not sent, unless they have acknowledged it. */
  void recallErrands(Predicate<Follower> failed) {
    for (Errand errand : errands) {
      for (Follower other : errand.onward) {
        if (failed.test(other) && other.acknowledged < errand.upTo) {
          other.sent = Math.min(other.sent, Math.max(errand.after, other.acknowledged));
        }
      }
      errand.onward.removeIf(failed);
    }
  }
}
