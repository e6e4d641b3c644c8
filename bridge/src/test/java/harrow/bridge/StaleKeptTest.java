package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.KeptMessage;
import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.Value;
import io.netty.handler.codec.mqtt.MqttProperties.UserProperties;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A subscriber is told if nobody can show that a kept message or a value has time left. */
class StaleKeptTest {
  @Test
  void onlyOneThatMayHaveExpiredIsMarked() {
    assertThat(marksOf(Duration.ZERO)).containsExactly("harrow-may-have-expired");
    assertThat(marksOf(Duration.ofMinutes(1))).isEmpty();
  }

  @Test
  void soIsARetainedMessage() {
    assertThat(marksOfRetained(Duration.ZERO)).containsExactly("harrow-may-have-expired");
    assertThat(marksOfRetained(Duration.ofMinutes(1))).isEmpty();
  }

  @Test
  void soIsAWillThatMayHaveBeenDiscarded() {
    var will =
        new Value(
            "g",
            "g/truck",
            new Stamp("1"),
            "b",
            false,
            new Payload.Text("offline"),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            true,
            false);
    assertThat(marksOn(Envelope.unwrap(will).publication())).containsExactly("harrow-presumed");
  }

  private static List<String> marksOfRetained(Duration freshFor) {
    var mirror =
        new Mirror(() -> 0, _ -> 0, new StandingValues(), RetainedRoom.ofThisProcess(), () -> {});
    mirror.onStored(
        new Value(
            "g",
            "g/ford",
            new Stamp("1"),
            "b",
            false,
            new Payload.Text("low"),
            Optional.of(Duration.ofHours(1)),
            Optional.empty(),
            Optional.of(freshFor),
            false,
            false));
    mirror.catchUp(Set.of());
    return marksOn(mirror.matching("g/ford", 0).getFirst());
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
            false,
            freshFor);
    return marksOn(Envelope.unwrap(message).orElseThrow());
  }

  private static List<String> marksOn(Publication publication) {
    return publication.properties().listAll().stream()
        .filter(UserProperties.class::isInstance)
        .flatMap(pairs -> ((UserProperties) pairs).value().stream())
        .map(pair -> pair.key)
        .toList();
  }
}
