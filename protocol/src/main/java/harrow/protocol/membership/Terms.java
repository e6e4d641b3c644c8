package harrow.protocol.membership;

import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.frame.RollCallFrame;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.SignedLeave;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Writer;
import java.util.BitSet;
import java.util.List;

/**
 * All that a root decides about a view. The key is bound to it, so nobody can be told otherwise.
 *
 * @param marked the members with whose markers its order begins (A5)
 * @param closed whether the root numbered the view that it comes from, and nothing beyond the cut
 *     (V22)
 */
record Terms(Roster roster, int sequencer, List<Origin> origins, BitSet marked, boolean closed) {
  /** V15: throws unless an install of them fits a frame, whatever its receiver holds already. */
  Terms {
    BitSet movers = new BitSet();
    int departed = 0;
    int leaves = 0;
    for (Origin origin : origins) {
      // Each member checks only its own origin, which must therefore be the only one to name it.
      require(!movers.intersects(origin.movers()), "a member comes from two views");
      movers.or(origin.movers());
      departed += origin.holding().departed().cardinality();
      leaves += origin.holding().leaves().size();
    }
    require(movers.cardinality() <= roster.size(), "more movers than members");
    require(
        departed <= RollCallFrame.MAX_DEPARTED && leaves <= SignedLeave.MOST, "too many leavers");
    require(marked.length() <= roster.size(), "a marker of nobody");
  }

  byte[] encode() {
    Writer out =
        new Writer(128)
            .raw(roster.digest())
            .number(sequencer)
            .list(origins, Origin::write)
            .bits(marked);
    return (closed ? out.flag(true) : out).toBytes();
  }
}
