package harrow.protocol.keytree;

import static harrow.protocol.keytree.Agreement.TERMS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import harrow.crypto.Entropy;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Counters;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FoldTest {
  /** Members 1 to 3 hang from the root, 4 to 6 from member 1, and so on. */
  private final Agreement tree = new Agreement(13, 3);

  @ParameterizedTest(name = "{0} members, {1} to a parent")
  @CsvSource({"1, 1", "2, 1", "6, 1", "4, 3", "6, 5", "8, 7", "32, 31", "100, 6"})
  void everyMemberComesToOneKeyFromItsOwnLeaf(int size, int fan) {
    Agreement agreement = new Agreement(size, fan);
    byte[] commitment = agreement.keyAt(0).commitment();
    for (int member = 1; member < size; member++) {
      assertThat(agreement.keyAt(member).commitment()).isEqualTo(commitment);
    }
  }

  @Test
  void everyMembersSecretChangesTheKey() {
    Set<String> keys = new HashSet<>(Set.of(tree.keyAt(0).keyId()));
    for (int member = 0; member < 13; member++) {
      int changed = member;
      keys.add(new Agreement("attempt", 13, 3, m -> m == changed ? -1 : m).keyAt(0).keyId());
    }
    assertThat(keys).hasSize(14);
  }

  @Test
  void theKeyIsBoundToTheTerms() {
    ViewKey misled = tree.folds.get(4).key(tree.steps(4), new byte[] {1}).orElseThrow();
    assertThat(misled.commitment()).isNotEqualTo(tree.keyAt(0).commitment());
  }

  @Test
  void stepsFromAnotherAttemptLeadNowhereEvenWithTheSameLeaves() {
    Agreement other = new Agreement("another", 13, 3, member -> member);
    assertThat(tree.folds.get(4).key(other.steps(4), TERMS)).isEmpty();
  }

  @Test
  void stepsAreOfUseOnlyToTheirOwner() {
    assertThat(tree.folds.get(5).key(tree.steps(4), TERMS)).isEmpty();
    assertThat(new Agreement("attempt", 1, 1, _ -> 99).folds.getFirst().key(tree.steps(4), TERMS))
        .isEmpty();
  }

  /** X25519 ignores the top bit, so either copy would seal a second copath under the same key. */
  @Test
  void aCopyOfASiblingsKeyIsRefusedOrGetsAnotherExchange() {
    byte[] context = {};
    Fold parent = new Fold(context, Entropy.seeded(1), new Counters());
    Fold child = new Fold(context, Entropy.seeded(2), new Counters());
    byte[] alias = child.blinded().clone();
    alias[Step.KEY_BYTES - 1] ^= (byte) 0x80;
    int slot = parent.add(child.blinded()).orElseThrow();

    assertThat(parent.add(child.blinded().clone())).isEmpty();
    int other = parent.add(alias).orElseThrow();
    assertThat(child.key(List.of(parent.stepFor(slot)), TERMS)).isPresent();
    assertThat(child.key(List.of(parent.stepFor(other)), TERMS)).isEmpty();
  }

  @Test
  void aSwappedCopathIsNoticed() {
    List<Step> steps = tree.steps(4);
    steps.set(1, tree.steps(7).get(1));
    assertThat(tree.folds.get(4).key(steps, TERMS)).isEmpty();
  }

  @Test
  void anyChangedByteOfACopathIsNoticed() {
    int length = tree.steps(4).getFirst().sealedCopath().length;
    for (int at = 0; at < length; at++) {
      List<Step> steps = tree.steps(4);
      steps.getFirst().sealedCopath()[at] ^= 1;
      assertThat(tree.folds.get(4).key(steps, TERMS)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"
      })
  void aKeyOfLowOrderIsRefusedFromChildAndParent(String hex) {
    byte[] point = HexFormat.of().parseHex(hex);
    assertThat(new Fold(new byte[1], Entropy.seeded(1), new Counters()).add(point)).isEmpty();
    Step step = new Step(point, tree.steps(1).getFirst().sealedCopath());
    assertThat(tree.folds.get(1).key(List.of(step), TERMS)).isEmpty();
  }

  @Test
  void nobodyIsFoldedInAfterTheAnswer() {
    assertThatIllegalStateException()
        .isThrownBy(() -> tree.folds.get(1).add(tree.folds.get(2).blinded()));
  }

  @Test
  void anErasedAttemptYieldsNoKey() {
    List<Step> steps = tree.steps(4);
    tree.folds.get(4).erase();
    assertThatIllegalStateException().isThrownBy(() -> tree.folds.get(4).key(steps, TERMS));
  }

  @Test
  void aMembersWorkGrowsWithItsChildrenAndItsDepthAlone() {
    Agreement large = new Agreement(300, 7);
    for (int member = 0; member < 300; member++) {
      large.keyAt(member);
      assertThat(large.counters.get(member).get(Counter.REKEY_DH))
          .isBetween(2L, 2 + 7 + 2L * large.steps(member).size());
    }
  }
}
