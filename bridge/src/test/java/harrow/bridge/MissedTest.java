package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Payload;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubscriptionOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a stored session is told of what it has missed, and what its second copies say. */
class MissedTest extends Rig {
  @Test
  void aSecondCopyKeepsItsGapMark() {
    say(FOR_A_MINUTE + "8207 0001 00 000167 01");
    broker.on(new Event.Gap("g", "v", "split", List.of("b")));
    deliver("1");
    channel.close();
    assertThat(connect(FOR_A_MINUTE)).contains(hex("harrow-gap"));

    say("40020001");
    deliver("2");
    assertThat(connect(FOR_A_MINUTE)).doesNotContain(hex("harrow-gap"));
  }

  @Test
  void aMarkThatWentAtQos0IsGivenAgainOnTheNextConnection() {
    say(FOR_A_MINUTE + "8207 0001 00 000167 01");
    broker.on(new Event.Gap("g", "v", "split", List.of("b")));
    deliver("{\"mqtt\":\"g\",\"text\":\"1\",\"qos\":0}");
    channel.close();
    deliver("2");
    assertThat(connect(FOR_A_MINUTE)).contains(hex("harrow-gap"));
  }

  @Test
  void aSecondCopySaysHowLongItHasLeft() {
    say(FOR_A_MINUTE + "8207 0001 00 000167 01");
    deliver("{\"mqtt\":\"g\",\"text\":\"1\",\"expiry_s\":9}");
    pass(6000);
    assertThat(connect(FOR_A_MINUTE)).endsWith("020000000331");
    pass(6000);
    assertThat(connect(FOR_A_MINUTE)).endsWith("020000000031");
  }

  @Test
  void aQos2MessageGetsItsPubrelThoughTheSessionIsCalledNew() {
    say(STORED + "8206 0001 000167 02");
    deliver("{\"mqtt\":\"g\",\"text\":\"1\",\"qos\":2}");
    deliver("{\"mqtt\":\"g\",\"text\":\"2\",\"qos\":2}");
    say("50020001");
    loseTheNode();
    regainTheNode();
    assertThat(connect(STORED)).isEqualTo(ACCEPTED + "62020001" + "3c06000167000232");
  }

  @Test
  void aClientThatLooksInWhileTheNodeIsAwayIsToldAgainLater() {
    say(STORED + "8206 0001 000167 01" + "e000");
    loseTheNode();
    connect(STORED + "e000");
    regainTheNode();
    assertThat(connect(STORED + "e000")).isEqualTo(ACCEPTED);
    assertThat(connect(STORED)).isEqualTo(RESUMED);
  }

  @Test
  void aSessionThatNeverGotItsSubscriptionIsNotPresent() {
    loseTheNode();
    say(STORED + "8206 0001 000167 01");
    regainTheNode();
    assertThat(connect(STORED)).isEqualTo(ACCEPTED);
  }

  @Test
  void aFullSessionDrainsBeforeItIsToldThatItOverflowedAgain() {
    say(STORED + "8206 0001 000167 01" + "e000");
    for (int i = 0; i < 300; i++) {
      deliver("x".repeat(60_000));
    }
    connect(STORED);
    deliver("x".repeat(60_000));
    int acknowledged = 0;
    while (channel.isOpen() && acknowledged < 300) {
      say("4002%04x".formatted(++acknowledged));
    }
    assertThat(acknowledged).isBetween(100, 200);

    assertThat(connect(STORED)).startsWith(ACCEPTED);
    deliver("new");
    assertThat(heard()).endsWith(hex("new"));
  }

  @Test
  void aClearingThatCameWhileTheNodeWasAwayReachesThoseWhoHadTheValue() {
    say(STORED + packet("82", "0001" + string("g/#") + "01"));
    broker.on(value("g/alarm", "1", "on"));
    broker.on(new StoreEvent.CaughtUp("g"));
    say("40020001");
    loseTheNode();
    regainTheNode();
    broker.on(value("g/alarm", "2", ""));
    broker.on(value("g/other", "3", ""));
    broker.on(new StoreEvent.CaughtUp("g"));
    assertThat(connect(STORED)).isEqualTo(ACCEPTED + packet("32", string("g/alarm") + "0002"));
  }

  @Test
  void andDoesSoEvenIfItWasPublishedAtQos0() {
    say(STORED + "8206 0001 000167 01");
    broker.on(value("g", "1", "on"));
    broker.on(new StoreEvent.CaughtUp("g"));
    say("40020001");
    loseTheNode();
    regainTheNode();
    broker.on(value("g", "2", "{\"mqtt\":\"g\",\"text\":\"\",\"qos\":0}"));
    broker.on(new StoreEvent.CaughtUp("g"));
    assertThat(connect(STORED)).isEqualTo(ACCEPTED + "32050001670002");
  }

  @Test
  void valuesThatSessionsHaveReadTakeNoneOfTheirRoom() {
    for (int i = 0; i < 10_000; i++) {
      broker.on(value("g/" + i, "1", "on"));
    }
    for (int i = 0; i < 300; i++) {
      Session session = broker.sessions().open("c" + i, false);
      session.subscriptions.add("g/#", MqttSubscriptionOption.onlyFromQos(MqttQoS.AT_MOST_ONCE));
      broker.sessions().close(session, 60);
    }
    broker.on(new StoreEvent.CaughtUp("g"));
    pass(1000);
    assertThat(broker.sessions().all()).hasSize(300);
  }

  @Test
  void aLocalTopicHasNoValueFromTheGroup() {
    say(CONNECT_3 + subscribe("g/#"));
    broker.on(value("g/l", "1", "stale"));
    broker.on(new StoreEvent.CaughtUp("g"));
    assertThat(heard() + connect(CONNECT_3 + subscribe("g/#"))).doesNotContain(hex("stale"));
  }

  @Test
  void aMessageThatManySessionsHoldCountsOnce() {
    for (int i = 0; i < 200; i++) {
      connect(packet("10", "00044d515454 04 00 0000" + string("c" + i)) + "8206000100016701 e000");
    }
    for (int i = 0; i < 100; i++) {
      deliver("x".repeat(10_000));
    }
    pass(1000);
    assertThat(broker.sessions().all()).hasSize(200);
  }

  @Test
  void nothingOvertakesAPublicationWhoseRefusalTheClientHasYetToLearnOf() {
    say(STORED + "3408 0003672f78 0001 31");
    loseTheNode();
    say("3408 0003672f78 0002 32");
    regainTheNode();
    say("3408 0003672f78 0003 33");
    confirmAll();
    connect(STORED + "3c08 0003672f78 0002 32" + "3c08 0003672f78 0003 33");
    assertThat(requests).containsExactly("1", "1", "2", "3");
  }

  @Test
  void aFrozenNodeHasNoView() {
    say(CONNECT_3 + subscribe("g") + subscribe("$harrow/#"));
    pong = new CompletableFuture<>();
    for (int i = 0; i < 40; i++) {
      pass(Broker.TICK_MS);
    }
    assertThat(heard()).contains(publish("$harrow/views/g", ""), hex("$harrow/gaps/g"));

    pong.complete(true);
    pass(Broker.TICK_MS);
    assertThat(heard()).contains(hex("members"));
  }

  static StoreEvent value(String topic, String stamp, String text) {
    return new StoreEvent.Changed(
        new Value(
            "g",
            topic,
            new Stamp(stamp),
            "b",
            text.isEmpty(),
            new Payload.Text(text),
            Optional.empty()));
  }
}
