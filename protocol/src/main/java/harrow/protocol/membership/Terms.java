package harrow.protocol.membership;

import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Writer;
import java.util.List;

/**
 * All that a root decides about a view. The key is bound to it, so nobody can be told otherwise.
 */
record Terms(Roster roster, int sequencer, List<Origin> origins) {
  byte[] encode() {
    return new Writer(128)
        .raw(roster.digest())
        .number(sequencer)
        .list(origins, Origin::write)
        .toBytes();
  }
}
