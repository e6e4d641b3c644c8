package harrow.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Digest;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.SignedLeave;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TallyTest {
  /** The parent is in neither view, so it can check none of these signatures. */
  @Test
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

  @Test
  void norDoFalseOnesOfTheSameView() {
    Tally tally = new Tally();
    List<SignedLeave> honest = holding(2, 3).leaves();

    tally.add(holding(1, SignedLeave.MOST), List.of());
    tally.add(new Holding(1, 0, 0, new BitSet(), Digest.NONE, honest), List.of());

    assertThat(tally.parties(List.of()).getFirst().holding().leaves())
        .hasSize(SignedLeave.MOST)
        .containsAll(honest);
  }

  @Test
  void norThoseOfInventedViews() {
    Tally tally = new Tally();
    Holding honest = holding(100, 3);
    List<Holding> invented =
        LongStream.range(0, SignedLeave.MOST).mapToObj(view -> holding(view, 1)).toList();

    tally.addBranch(invented, Collections.nCopies(invented.size(), List.of()));
    tally.add(honest, List.of());

    assertThat(tally.parties(List.of()).getLast().holding().leaves()).isEqualTo(honest.leaves());
  }

  private static Holding holding(long view, int leaves) {
    List<SignedLeave> signed =
        LongStream.range(0, leaves).mapToObj(i -> new SignedLeave(i, view, new byte[64])).toList();
    return new Holding(view, 0, 0, new BitSet(), Digest.NONE, signed);
  }
}
