package harrow.testing;

import static harrow.testing.ExpectedFailure.expect;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
  @Test
  @OpenBug(id = "an example", failsWith = "late")
  void theStatedFailureIsGreen() {
    fail("the view was late");
  }

  @Test
  void anotherFailureIsRed() {
    assertThatThrownBy(() -> expect("an example", "late", () -> fail("two keys")))
        .hasMessage("two keys");
  }

  @Test
  void anExceptionIsRedWhateverItSays() {
    assertThatThrownBy(() -> expect("an example", "late", () -> Integer.valueOf("late").toString()))
        .isInstanceOf(NumberFormatException.class);
  }

  @Test
  void aPassIsRed() {
    assertThatThrownBy(() -> expect("an example", "late", () -> {}))
        .hasMessageContaining("no longer shows");
  }
}
