package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StayTest {
  @Test
  void aFirstJoinThatTheLibraryWillMakeAgainEndsNothing() {
    assertThatNoException().isThrownBy(() -> Stay.begin(failed("shutdown")));
    assertThatNoException().isThrownBy(() -> Stay.begin(failed("disconnected")));
    assertThatThrownBy(() -> Stay.begin(failed("not granted"))).hasMessage("not granted");
  }

  private static CompletableFuture<?> failed(String reason) {
    return CompletableFuture.failedFuture(new IllegalStateException(reason));
  }
}
