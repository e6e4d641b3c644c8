package harrow.lab.hunt;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.check.Blemishes;
import org.junit.jupiter.api.Test;

/** Both the exit code and the hunt fail a run that broke no promise, for either of two reasons. */
class FailureTest {
  private final Draft draft = new Inventor(1).invent();

  @Test
  void aMissedMessage() {
    assertThat(Blemishes.missedMessage().passed()).isFalse();
    assertThat(Failure.in(draft, Blemishes.missedMessage()).map(Failure::kind)).hasValue("missed");
  }

  @Test
  void aNeedlessView() {
    assertThat(Blemishes.needlessView().passed()).isFalse();
    assertThat(Failure.in(draft, Blemishes.needlessView()).map(Failure::kind)).hasValue("needless");
  }
}
