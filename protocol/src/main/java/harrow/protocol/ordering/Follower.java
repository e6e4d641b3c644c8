package harrow.protocol.ordering;

import harrow.protocol.frame.Entry;
import harrow.protocol.frame.StreamFrame.Want;
import harrow.protocol.link.Link;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;

/** One child that is in this member's view. */
final class Follower {
  final Link link;
  final int place;
  final ArrayDeque<Want> wants = new ArrayDeque<>(0);
  BitSet covered = new BitSet();
  long acknowledged;

  /** How far the order has been sent to it, by whatever way. */
  long sent;

  /** How far it has been told, over its own link, that the order goes. */
  long told;

  long toldStable = -1;

  /** The last message that someone in its subtree sent, and so waits to hear is stable. */
  long awaited;

  /** How many more bytes its link takes in the feed under way. */
  int room;

  /** When it was dealt the hands that it may still be passing on, and how many more it may have. */
  final ArrayDeque<Long> handsUs = new ArrayDeque<>(0);

  int hands;

  /** When its last turn as a courier was, counted in turns. */
  long turn;

  Follower(Link link, int place, long sent) {
    this.link = link;
    this.place = place;
    this.sent = sent;
    told = sent;
  }

  void advance(List<Entry> batch) {
    for (int i = 0; i < batch.size(); i++) {
      sent++;
      if (covered.get(batch.get(i).sender())) {
        awaited = sent;
      }
    }
  }
}
