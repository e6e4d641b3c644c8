package harrow.cli.front;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.KeptMessage;
import harrow.client.Send;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class KeptWordsTest {
  @Test
  void aBarePayloadOfARevokedDeviceComesWithAWarning() {
    assertThat(KeptWords.asides(order(true))).isEmpty();
    assertThat(KeptWords.asides(order(false)))
        .singleElement()
        .asString()
        .contains("Unproved", "cho");
  }

  @Test
  void soDoesOneWhosePlaceInItsAuthorsOrderIsInDoubt() {
    KeptMessage message =
        new KeptMessage(
            "ops",
            "cho.f.1",
            "cho",
            true,
            Instant.EPOCH,
            Instant.EPOCH,
            false,
            Duration.ofHours(1),
            Optional.empty(),
            Optional.empty(),
            Send.text("ops", "go").payload(),
            List.of(),
            List.of(),
            true,
            Duration.ofHours(1));
    assertThat(KeptWords.asides(message)).singleElement().asString().contains("may be older");
    assertThat(KeptWords.body(message)).contains("may be older");
  }

  private static KeptMessage order(boolean proved) {
    return new KeptMessage(
        "ops",
        "cho.f.1",
        "cho",
        proved,
        Instant.EPOCH,
        Instant.EPOCH,
        false,
        Duration.ofHours(1),
        Optional.empty(),
        Optional.empty(),
        Send.text("ops", "go").payload());
  }
}
