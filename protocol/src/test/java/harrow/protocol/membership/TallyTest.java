package harrow.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Digest;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.SignedLeave;
import harrow.testing.OpenBug;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TallyTest {
  /** The parent is in neither view, so it can check none of these signatures. */
  @Test
  @OpenBug(id = "B814", failsWith = "the leaves that go up")
  void oneBranchsLeavesDoNotCrowdOutAnothers() {
    Tally tally = new Tally();
    Holding honest = holding(2, 1);

    tally.add(holding(1, SignedLeave.MOST), List.of());
    tally.add(honest, List.of());

    assertThat(tally.parties(List.of()))
        .flatMap(party -> party.holding().leaves())
        .as("the leaves that go up")
        .containsAll(honest.leaves());
  }

  private static Holding holding(long view, int leaves) {
    List<SignedLeave> signed =
        LongStream.range(0, leaves).mapToObj(i -> new SignedLeave(i, view, new byte[64])).toList();
    return new Holding(view, 0, 0, new BitSet(), Digest.NONE, signed);
  }
}
