package harrow.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class TrialTest {
  private static final KnownFailure MARKED = new KnownFailure("an example", "late", null);
  private static final KnownFailure ONE_IN_TEN =
      new KnownFailure("an example", "late", new Rate(10, 100));

  @Test
  void aTestThatPassesGetsTheLeastDraws() {
    assertThat(drawsOf(null, _ -> false)).isEqualTo(4);
  }

  @Test
  void oneFailedDrawIsRed() {
    assertThatThrownBy(() -> drawsOf(null, draw -> draw == 3)).hasMessageContaining("in draw 3");
  }

  @Test
  void aMarkOutlastsDrawsThatPass() {
    assertThat(drawsOf(MARKED, draw -> draw == 20)).isEqualTo(21);
  }

  @Test
  void butNotIfAllPass() {
    assertThatThrownBy(() -> drawsOf(MARKED, _ -> false)).hasMessageContaining("no longer shows");
  }

  @Test
  void aRareBugNeedNotShow() {
    assertThat(drawsOf(ONE_IN_TEN, _ -> false)).isEqualTo(4);
  }

  @Test
  void aCommonOneMust() {
    KnownFailure common = new KnownFailure("an example", "late", new Rate(70, 100));
    assertThatThrownBy(() -> drawsOf(common, _ -> false)).hasMessageContaining("no longer shows");
  }

  @Test
  void theSameRateIsGreen() {
    Random random = new Random(1);
    for (int run = 0; run < 100; run++) {
      assertThat(drawsOf(ONE_IN_TEN, _ -> random.nextInt(10) == 0)).isBetween(4, 32);
    }
  }

  @Test
  void aHigherRateIsRed() {
    assertThatThrownBy(() -> drawsOf(ONE_IN_TEN, draw -> draw % 2 == 1))
        .hasMessageContaining("was held to 10/100");
  }

  @Test
  void aBugExcusesNoOtherFailure() {
    for (Throwable other : new Throwable[] {new AssertionError("two keys"), new Error("late")}) {
      Trial trial = new Trial(ONE_IN_TEN, 4, 32);
      trial.add(0, other);
      assertThatThrownBy(trial::judge).cause().isSameAs(other);
    }
  }

  /** Fisher's chances for these are 1/12,870 and 1/3,432. */
  @Test
  void significanceIsOneInTenThousand() {
    assertThat(new Rate(8, 8).isSignificantlyAbove(new Rate(0, 8))).isTrue();
    assertThat(new Rate(7, 7).isSignificantlyAbove(new Rate(0, 7))).isFalse();
  }

  private static int drawsOf(KnownFailure known, IntPredicate fails) {
    Trial trial = new Trial(known, 4, 32);
    for (int draw = 0; trial.needsMore(); draw++) {
      trial.add(draw, fails.test(draw) ? new AssertionError("the view was late") : null);
    }
    trial.judge();
    return trial.seen().draws();
  }
}
