package harrow.protocol.membership;

import harrow.protocol.ordering.Pending;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.BitSet;
import java.util.List;

/**
 * The outcomes of this member's sends in a view that has ended (O6). Up to the floor, the answers
 * to the roll call were acknowledgements. Beyond it a member's acknowledgement is that it has
 * installed the next view, which is learned a little later.
 */
final class Aftermath {
  private final Roster roster;
  private final Pending pending;
  private final int me;

  Aftermath(View ended) {
    roster = ended.roster();
    pending = ended.pending();
    me = ended.me();
    pending.abandonUnordered();
  }

  boolean hasOpenSends() {
    return !pending.isEmpty();
  }

  /** These members, and we ourselves, have delivered up to that position. */
  void settle(long position, List<Member> witnesses) {
    if (hasOpenSends()) {
      BitSet missing = roster.everyone();
      missing.andNot(roster.placesOf(witnesses));
      missing.clear(me);
      pending.settleUpTo(position, Roster.labels(roster.select(missing)));
    }
  }
}
