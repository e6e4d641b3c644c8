package harrow.protocol.register;

import harrow.protocol.frame.RegisterFrame.Sightings;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The doubts of one group: members that went before they had named all who belong (G13). Each lasts
 * until the register has all of them, or that member is back or revoked.
 */
final class Unfinished {
  /** A member, and whom it had said to belong. */
  record Doubt(String teller, Census census) {
    byte[] encode() {
      return new Writer(64).text(teller).raw(census.encode()).toBytes();
    }

    static Doubt read(Reader in) {
      return new Doubt(in.text(), Census.read(in));
    }
  }

  private final Register register;

  /** Whether each is this node's own, and not hearsay. Any one keeps the list incomplete. */
  private final Map<Doubt, Boolean> doubts = new LinkedHashMap<>();

  private List<byte[]> records = List.of();
  private long versionChecked = -1;

  Unfinished(Register register) {
    this.register = register;
  }

  /** An earlier build saved only counts, in a table of their own. */
  void restoreCounts(byte[] record) {
    doubts.clear();
    for (Reader in = new Reader(record); in.remaining() > 0; ) {
      add(new Doubt(in.text(), new Census(in.upTo(Integer.MAX_VALUE), 0, List.of())), true);
    }
    onChanged();
  }

  void restore(byte[] record) {
    doubts.clear();
    for (Reader in = new Reader(record); in.remaining() > 0; ) {
      doubts.put(Doubt.read(in), in.flag());
    }
    records = List.of(record);
  }

  /** Beyond a frame's worth of either kind it is dropped. */
  void add(Doubt doubt, boolean isOwn) {
    if (doubts.values().stream().filter(each -> each == isOwn).count() < Sightings.MOST
        && !register.covers(doubt.census)) {
      doubts.merge(doubt, isOwn, Boolean::logicalOr);
      onChanged();
    }
  }

  /** One that is back in the view tells the rest by way of its new neighbours. */
  void onView(Roster view) {
    if (doubts.keySet().removeIf(each -> view.indexOf(each.teller) >= 0)) {
      onChanged();
    }
  }

  /** A device of the group has been revoked, which may have invented any hearsay. */
  void onRevocation() {
    doubts.entrySet().removeIf(each -> !each.getValue() || !register.knows(each.getKey().teller));
    onChanged();
  }

  /** Those that stand in that view. */
  List<Doubt> in(Roster view) {
    if (doubts.isEmpty()) {
      return List.of();
    }
    if (versionChecked != register.version()
        && doubts.keySet().removeIf(each -> register.covers(each.census))) {
      onChanged();
    }
    versionChecked = register.version();
    return doubts.keySet().stream().filter(each -> view.indexOf(each.teller) < 0).toList();
  }

  /** The revoked device may be one that was never named. */
  void checkAgain() {
    versionChecked = -1;
  }

  /** What the disk should keep. It is the same list until something has changed. */
  List<byte[]> records() {
    return records;
  }

  private void onChanged() {
    Writer out = new Writer(32);
    doubts.forEach((doubt, isOwn) -> out.raw(doubt.encode()).flag(isOwn));
    byte[] record = out.toBytes();
    if (records.isEmpty() ? record.length > 0 : !Arrays.equals(record, records.getFirst())) {
      records = List.of(record);
    }
  }
}
