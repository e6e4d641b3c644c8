package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.KeptEvent;
import harrow.client.Payload;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What has expired takes no room from what has not, wherever it waits for a client. */
class ExpiredTest extends Rig {
  private static final String ORDER = "order" + " ".repeat(60_000);

  @BeforeEach
  void subscribeAndGo() {
    say(STORED + "8206 0001 000167 01 e000");
  }

  @Test
  void inItsQueue() {
    for (int i = 0; i < 1000; i++) {
      deliver(position(50_000));
      nowMs += 20;
    }
    nowMs += 3000;
    deliver(ORDER);

    assertThat(connect(STORED)).startsWith(RESUMED).contains(hex("order")).doesNotContain("7878");
  }

  @Test
  void behindKeptMessagesThatHadNoRoom() {
    fill();
    for (int i = 0; i < 1000; i++) {
      deliver(position(50_000));
      pass(i % 10 == 0 ? Broker.TICK_MS : 0);
    }
    deliver(ORDER);

    assertThat(readAll(500, _ -> {})).startsWith(RESUMED).endsWith(hex("order"));
  }

  @Test
  void amongKeptMessagesThatHadNoRoom() {
    fill();
    for (int i = 0; i < 110_000; i++) {
      var kept = kept("c." + i, new Payload.Text(position(2)), true, Duration.ofSeconds(3));
      broker.on(new KeptEvent.Arrived(kept, ""));
      if (i % 5000 == 0) {
        pass(Broker.TICK_MS);
      }
    }
    pass(3000);
    keep("b.order", ORDER);

    assertThat(readAll(500, _ -> {})).startsWith(RESUMED).endsWith(hex("order"));
  }

  @Test
  void inTheRoomThatAllAbsentClientsShare() {
    for (int i = 0; i < 20; i++) {
      String session = packet("10", "00044d515454 04 00 0000" + string("c" + i));
      connect(session + packet("82", "0001" + string("g/" + i) + "01") + "e000");
      for (int j = 0; j < 200; j++) {
        deliver(position(50_000).replace("\"g\"", "\"g/" + i + "\""));
      }
      pass(3000);
    }
    assertThat(broker.sessions().all()).hasSize(21);
  }

  private static String position(int bytes) {
    return "{\"mqtt\":\"g\",\"expiry_s\":3,\"text\":\"" + "x".repeat(bytes) + "\"}";
  }

  private void fill() {
    for (int i = 0; i < 340; i++) {
      keep("b." + i, " ".repeat(50_000));
    }
  }

  private void keep(String id, String text) {
    disk.add(kept(id, new Payload.Text(text), true, Duration.ofHours(1)));
    broker.on(new KeptEvent.Arrived(disk.getLast(), ""));
  }
}
