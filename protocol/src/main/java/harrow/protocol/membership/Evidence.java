package harrow.protocol.membership;

import harrow.protocol.frame.Proof;
import harrow.protocol.frame.Receipts;
import java.util.List;

/**
 * What a roll call carries about the views that it ends.
 *
 * @param proofs of who has stopped sending in them (V17)
 * @param receipts of who has delivered what in them (A4)
 */
record Evidence(List<Proof> proofs, List<Receipts> receipts) {}
