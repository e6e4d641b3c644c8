package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What waits behind the kept messages for which a session has had no room. */
class FullSessionTest extends Rig {
  @Test
  void itCountsOnceHoweverManySessionsHoldIt() {
    for (int i = 0; i < 30; i++) {
      connect(
          packet("10", "00044d515454 04 00 0000" + string("c" + i)) + "8206 0001 000167 01 e000");
    }
    fill();
    for (int i = 0; i < 100; i++) {
      deliver("x".repeat(60_000));
    }
    pass(2000);

    assertThat(broker.sessions().all()).hasSize(30);
    List<SavedSession> saved =
        broker.sessions().all().stream().map(broker.sessions()::copy).toList();
    SharedPayloads shared = new SharedPayloads(saved);
    assertThat(saved.getFirst().followers().values().stream().flatMap(List::stream))
        .hasSize(100)
        .noneMatch(each -> shared.placeOf(each.dated().publication()) == SharedPayloads.UNSHARED);
  }

  @Test
  void aNewSubscriptionsValueDoesNotOvertakeAnOlderOne() {
    say(STORED + "8206 0001 000167 01 e000");
    broker.on(new StoreEvent.CaughtUp("g"));
    fill();
    put("1", new Payload.Text("open"));
    put("2", new Payload.Text("{\"mqtt\":\"g\",\"text\":\"closed\",\"qos\":0}"));

    StringBuilder heard =
        new StringBuilder(connect(STORED + "8206 0001 000167 01").replace("2020", ""));
    for (int id = 1; id <= 350; id++) {
      pass(1);
      heard.append(say("4002%04x".formatted(id)).replace("2020", ""));
    }
    assertThat(heard).contains(hex("open")).endsWith(hex("closed"));
  }

  @Test
  void itKeepsItsPlaceThoughTheLogHasAnotherOrder() {
    say(STORED + "8206 0001 000167 01 e000");
    fill();
    int end = disk.size();
    for (int i = 0; i < 6; i += 2) {
      disk.add(
          end, kept("c" + i + ".1", new Payload.Text("<" + i + ">"), true, Duration.ofHours(1)));
      broker.on(new KeptEvent.Arrived(disk.get(end), ""));
      deliver("<" + (i + 1) + ">");
    }

    assertThat(readAll(400, _ -> {})).containsSubsequence(numbers(6));
  }

  @Test
  void aKeyedMessageDoesNotComeAfterItsReplacement() {
    say(STORED + "8206 0001 000167 01 e000");
    fill();
    diskAnswers = new CompletableFuture<>();
    readAll(340, _ -> {});
    keep("b.340", "open");
    disk.removeLast();
    keep("b.341", "closed");
    diskAnswers.complete(true);
    pass(1);
    assertThat(heard().replace("2020", "")).endsWith(hex("closed"));
  }

  private void keep(String id, String text) {
    disk.add(
        new KeptMessage(
            "g",
            id,
            "b",
            true,
            Instant.EPOCH,
            Instant.EPOCH,
            false,
            Duration.ofHours(1),
            Optional.of("ford"),
            Optional.empty(),
            new Payload.Text(text)));
    broker.on(new KeptEvent.Arrived(disk.getLast(), ""));
  }

  @Test
  void aLocalTopicDoesNotWait() {
    say(STORED + "8206 0001 000167 01 e000");
    fill();
    Session session = broker.sessions().all().getFirst();
    var alarm = new Publication("g", new byte[1], 1, false, MqttProperties.NO_PROPERTIES, "");

    session.offerLocal(alarm);

    assertThat(session.inbox.owed().getLast().dated().publication()).isEqualTo(alarm);
  }

  @Test
  void itDoesNotWaitForADiskThatHangs() {
    say(STORED + "8206 0001 000167 01 e000");
    fill();
    disk.add(kept("b.340", new Payload.Text("order"), true, Duration.ofHours(1)));
    broker.on(new KeptEvent.Arrived(disk.getLast(), ""));
    deliver("alarm");
    diskAnswers = new CompletableFuture<>();
    broker.onFollowed(new KeptEvent.Failed("g", "the disk is not answering"));
    readAll(340, _ -> {});
    pass(6000);
    assertThat(heard()).contains(hex("alarm")).doesNotContain(hex("order"));

    diskAnswers.complete(true);
    broker.onFollowed(new KeptEvent.UpToDate("g", "1"));
    pass(6000);
    assertThat(connect(STORED).replace("2020", "")).contains(hex("order"));
  }

  @Test
  void norForOneThatAFullDiskLacks() {
    logFailure = Optional.of("the disk is full");
    broker.onFollowed(new KeptEvent.Failed("g", "the disk is full"));
    drainWithoutOneThatWasHeard();
    deliver("alarm");
    pass(1);
    assertThat(heard()).contains(hex("alarm"));
  }

  @Test
  void oneThatTheDiskSkippedComesOnceTheNodeHasFetchedIt() {
    KeptMessage skipped = drainWithoutOneThatWasHeard();
    pass(900_000);
    disk.add(skipped);
    view("g", "healed");
    pass(5000);
    assertThat(heard()).containsOnlyOnce(hex("order"));
  }

  @Test
  void andIsALossOnlyOnceItHasExpired() {
    drainWithoutOneThatWasHeard();
    pass(3_000_000);
    assertThat(channel.isOpen()).isTrue();
    say("c000");
    pass(700_000);
    assertThat(connect(STORED)).startsWith(ACCEPTED);
  }

  private KeptMessage drainWithoutOneThatWasHeard() {
    say(STORED + "8206 0001 000167 01 e000");
    fill();
    KeptMessage skipped = kept("b.340", new Payload.Text("order"), true, Duration.ofHours(1));
    broker.on(new KeptEvent.Live(message(OTHER, skipped.payload()), skipped));
    assertThat(readAll(340, _ -> {})).doesNotContain(hex("order"));
    return skipped;
  }

  @Test
  void oneThatIsGoneAfterARestartMayHaveBeenReplacedAndIsNotCalledExpired() {
    say(FOR_A_MINUTE + "8207 0001 00 000167 01 e000");
    Session session = broker.sessions().all().getFirst();
    session.postponed.restore("g", "b.1");
    connect(FOR_A_MINUTE);
    pass(1);
    deliver("next");
    assertThat(heard()).endsWith(hex("next")).doesNotContain(hex("expired"));
  }

  private void put(String stamp, Payload payload) {
    var value = new Value("g", "g", new Stamp(stamp), "b", false, payload, Optional.empty());
    broker.on(new StoreEvent.Live(message(OTHER, payload), value));
  }

  private void fill() {
    for (int i = 0; i < 340; i++) {
      disk.add(kept("b." + i, new Payload.Text(" ".repeat(50_000)), true, Duration.ofHours(1)));
      broker.on(new KeptEvent.Arrived(disk.getLast(), ""));
    }
  }
}
