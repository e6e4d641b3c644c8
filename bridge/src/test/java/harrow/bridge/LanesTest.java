package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.StoreEvent;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Publications keep their order and arrive once, though many are in flight when a view ends. */
class LanesTest extends Rig {
  @Test
  void oneTopicHasManyInFlightAtQos1() {
    say(CONNECT_3 + "3206 000167 0001 31".repeat(100));
    assertThat(sent).hasSize(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"30", "31"})
  void clientsOfOneBridgeLoseNothingOfEachOthersInASplit(String plainOrRetained) {
    say(CONNECT_3 + subscribe("g/x"));
    EmbeddedChannel dashboard = channel;
    broker.on(new StoreEvent.CaughtUp("g"));
    connect(ANONYMOUS);
    for (int i = 1; i <= 3; i++) {
      say(packet(plainOrRetained, string("g/x") + "3" + i));
    }
    echo(sent.get(0));
    view("g", "alone");
    say(packet(plainOrRetained, string("g/x") + "34"));
    sent.get(1).outcome().complete(new Outcome.Unknown());
    sent.get(2).outcome().complete(new Outcome.Refused("it was only for view v"));
    pass(1000);
    assertThat(requests).containsExactly("1", "2", "3", "2", "3", "4");
    assertThat(sent).map(Sent::view).containsExactly("v", "v", "v", "alone", "alone", "alone");
    sent.subList(3, 6).forEach(this::echo);
    assertThat(heard(dashboard))
        .isEqualTo(
            publish("g/x", "1") + publish("g/x", "2") + publish("g/x", "3") + publish("g/x", "4"));
    assertThat(log).isEmpty();
  }

  @Test
  void aBarePayloadAtQos0DoesNotGoAgainToMembersThatMayHaveHadIt() {
    say(CONNECT_3 + publish("g", "left") + publish("g", "held"));
    view("g", "healed at once");
    say(publish("g", "later"));
    sent.get(0).outcome().complete(new Outcome.Unknown());
    sent.get(1).outcome().complete(new Outcome.Refused("it was only for view v"));
    pass(1000);
    assertThat(requests).containsExactly("left", "held", "held", "later");
    assertThat(log).singleElement().asString().contains("may have had it");
  }

  @Test
  void butGoesAgainWhileTheyAreApart() {
    say(CONNECT_3 + publish("g", "left"));
    broker.on(new Event.View("g", "alone", ME, List.of(ME), List.of(ME), "key", 1));
    assertThat(requests).containsExactly("left", "left");
  }

  @Test
  void aRefusalThatComesBeforeItsViewLosesNothing() {
    say(CONNECT_3 + "3206 000167 0001 31");
    sent.get(0).outcome().complete(new Outcome.Refused("it was only for view v, and so on"));
    say("3206 000167 0002 32");
    view("g", "next");
    confirmAll();
    assertThat(requests).containsExactly("1", "1", "2");
    assertThat(heard()).isEqualTo("40020001" + "40020002");
  }

  @Test
  void aSideThatHadTheFirstCopyDropsTheSecond() {
    say(CONNECT_3 + publish("g/x", "1") + publish("g/x", "1"));
    view("g", "next");
    Rig far = new Rig();
    far.say(CONNECT_3 + subscribe("g/x"));
    Stream.of(0, 2, 3).forEach(i -> far.broker.on(message(OTHER, sent.get(i).payload())));
    assertThat(far.heard()).isEqualTo(publish("g/x", "1").repeat(2));
  }

  @Test
  void oneThatABusyNodeTurnedAwayIsNotTakenForASecondCopy() {
    say(CONNECT_3 + subscribe("g/#") + "3106 0003672f78 31" + publish("g/y", "2"));
    sent.get(0).outcome().complete(new Outcome.Unknown());
    echo(sent.get(1));
    pass(Broker.TICK_MS);
    echo(sent.get(2));
    assertThat(heard()).isEqualTo(publish("g/y", "2") + publish("g/x", "1"));
  }

  @Test
  void aMemberCannotSilenceAnotherByCopyingItsIds() {
    say(CONNECT_3 + subscribe("g/x"));
    broker.on(message(Member.parse("c/1"), new Payload.Text("{\"mqtt\":\"g/y\",\"id\":\"r:99\"}")));
    deliver("{\"mqtt\":\"g/x\",\"text\":\"1\",\"id\":\"r:1\"}");
    assertThat(heard()).isEqualTo(publish("g/x", "1"));
  }

  @Test
  void aQuietClientDoesNotWaitForAnothersBacklog() {
    say(CONNECT_3 + publish("g", "flood").repeat(1000));
    int inFlight = sent.size();
    connect(ANONYMOUS + publish("g", "alarm"));
    confirmAll();
    assertThat(requests.indexOf("alarm")).isBetween(inFlight, inFlight + 1);
  }

  @Test
  void aRetainedValueWaitsForThoseThatCameBeforeItOnItsTopic() {
    say(ANONYMOUS + publish("g", "0").repeat(1000) + "3104 000167 31" + "e000");
    connect(ANONYMOUS + "3104 000167 32");
    confirmAll();
    assertThat(requests).hasSize(1002).endsWith("1", "2");
  }

  /** A node refuses beyond 7/8 MiB that are held for a group. */
  @Test
  void aGroupThatIsBehindIsGivenNoMoreThanItsNodeHoldsAndLosesNothing() {
    flood("g");
    assertThat(sentBytes()).isLessThan(7 << 17);
    confirmAll();
    assertThat(sent.size()).isEqualTo(200);
  }

  /** It also refuses beyond 7 MiB that are open for a client. */
  @Test
  void largeMessagesInSomeGroupsLeaveRoomAtTheNodeForAnother() {
    for (int group = 0; group < 9; group++) {
      flood("g" + group);
    }
    say(CONNECT_3 + publish("g", "4.2"));
    assertThat(sent.getLast().body()).isEqualTo("4.2");
    assertThat(sentBytes()).isLessThan(7 << 20);
  }

  private void flood(String group) {
    byte[] large = "x".repeat(60_000).getBytes(UTF_8);
    for (int i = 0; i < 200; i++) {
      broker.publish(
          group,
          new Publication(group, large, 0, false, MqttProperties.NO_PROPERTIES, ""),
          _ -> {});
    }
  }

  private long sentBytes() {
    return sent.stream().mapToLong(each -> each.payload().bytes().length).sum();
  }
}
