package harrow.protocol.bulk;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.frame.StoreFrame;
import harrow.protocol.link.Link;
import harrow.protocol.membership.Group;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Compares wall clocks along the tree of a group whose store is unused (X2). Only if they differ
 * does that group need an exchange, to agree on the time before a split.
 */
final class ClockChecks {
  private static final long SAME_US = SECOND;
  private static final int QUESTION = 0;
  private static final int ANSWER = 1;

  /** By group, the parent that was asked last. */
  private final Map<String, Link> asked = new HashMap<>();

  /** Returns false if the member has yet to find its parent. */
  boolean ask(Group group, long wallUs) {
    if (group.isRoot() || group.neighbours().isEmpty()) {
      return group.isRoot();
    }
    Link parent = group.neighbours().getFirst();
    if (!parent.equals(asked.put(group.name(), parent))) {
      send(group.name(), parent, QUESTION, wallUs);
    }
    return true;
  }

  /** Returns whether the other clock is ahead. One that seems behind may only have been delayed. */
  boolean onPiece(String group, Link from, Piece piece, long wallUs) {
    long theirsUs = new Reader(piece.bytes()).id();
    if (theirsUs < wallUs - SAME_US && piece.serial() == QUESTION) {
      send(group, from, ANSWER, wallUs);
    }
    return theirsUs > wallUs + SAME_US;
  }

  void onReset(Link link) {
    asked.values().removeIf(link::equals);
  }

  void forgetIf(Predicate<String> isLeft) {
    asked.keySet().removeIf(isLeft);
  }

  private static void send(String group, Link to, int serial, long wallUs) {
    if (!to.isFlooded()) {
      byte[] reading = new Writer(8).id(wallUs).toBytes();
      new StoreFrame(group, Piece.cut(Piece.Topic.CLOCK, serial, reading).getFirst()).sendTo(to);
    }
  }
}
