package harrow.protocol.membership;

import harrow.crypto.Hash;
import harrow.crypto.PairKey;
import harrow.protocol.frame.StopSums;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes and checks the tags that say "I will never send in this view again" (V17). They are
 * aggregate MACs under the pair keys, as receipts are (A2).
 */
record StopTags(Station station, long view, Roster roster, int me) {
  /**
   * For the block of that place. Whoever this member has no key with gets a false tag, and so does
   * whoever is still listed in that later view.
   */
  StopSums own(int place, Roster later) {
    byte[] statement = statement();
    List<Integer> tags = new ArrayList<>();
    blockOf(place).stream()
        .forEach(each ->
            tags.add(
                later.indexOf(roster.get(each)) < 0 && keyWith(each) instanceof PairKey key
                    ? (int) key.tag(statement)
                    : 0));
    BitSet signer = new BitSet();
    signer.set(me);
    return new StopSums(signer, tags);
  }

  BitSet blockOf(int place) {
    BitSet block = new BitSet();
    int first = StopSums.blockOf(place);
    block.set(first, Math.min(first + StopSums.BLOCK, roster.size()));
    return block;
  }

  /** Those of these members with whom there is no key, after making as many as the quota allows. */
  BitSet keyless(BitSet places) {
    BitSet lacking = new BitSet();
    places.stream().filter(place -> place != me && keyWith(place) == null).forEach(lacking::set);
    return lacking;
  }

  /** Whether the sum for this member is that of all the signers' tags. */
  boolean isTrue(StopSums total) {
    byte[] statement = statement();
    int expected = 0;
    for (int place : total.signers().stream().filter(signer -> signer != me).toArray()) {
      if (!(keyWith(place) instanceof PairKey key)) {
        return false;
      }
      expected += (int) key.expectedTag(statement);
    }
    return expected == total.sumFor(me);
  }

  private @Nullable PairKey keyWith(int place) {
    Member other = roster.get(place);
    return place == me
        ? null
        : station.pairKeys.find(other.name(), other.generation(), other.credentialId());
  }

  private byte[] statement() {
    return Hash.of("harrow stopped", new Writer(Long.BYTES).id(view).toBytes());
  }
}
