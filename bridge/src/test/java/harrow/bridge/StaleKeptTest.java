package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.KeptMessage;
import harrow.client.Payload;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperties;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A subscriber is told if nobody can show that a kept message has time left. */
class StaleKeptTest {
  @Test
  void onlyOneThatMayHaveExpiredIsMarked() {
    assertThat(marksOf(Duration.ZERO)).containsExactly("harrow-may-have-expired");
    assertThat(marksOf(Duration.ofMinutes(1))).isEmpty();
  }

  private static List<String> marksOf(Duration freshFor) {
    var message =
        new KeptMessage(
            "g",
            "b.f.1",
            "b",
            true,
            Instant.EPOCH,
            Instant.EPOCH,
            true,
            Duration.ofHours(1),
            Optional.empty(),
            Optional.empty(),
            new Payload.Text("go"),
            List.of(),
            List.of(),
            freshFor);
    return Envelope.unwrap(message).orElseThrow().properties().listAll().stream()
        .filter(UserProperties.class::isInstance)
        .flatMap(pairs -> ((UserProperties) pairs).value().stream())
        .map(pair -> pair.key)
        .toList();
  }
}
