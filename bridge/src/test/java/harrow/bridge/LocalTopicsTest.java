package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttProperties;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalTopicsTest {
  private final LocalTopics local = new LocalTopics(List.of("l/#"));

  @Test
  void whatHasExpiredTakesNoRoom() {
    int held = 0;
    while (local.keep(forAMinute("l/" + held), 0).succeeded()) {
      held++;
    }

    assertThat(local.keep(forAMinute("l/next"), 59_000).succeeded()).isFalse();
    assertThat(local.keep(forAMinute("l/next"), 61_000).succeeded()).isTrue();
    assertThat(local.retained("l/#", 61_000)).hasSize(1);
  }

  private static Publication forAMinute(String topic) {
    return new Publication(topic, new byte[60_000], 1, true, MqttProperties.NO_PROPERTIES, "")
        .expiringIn(60);
  }
}
