package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Put;
import harrow.client.Stamp;
import harrow.client.StoreEvent;
import harrow.client.Value;
import harrow.client.Will;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttProperties;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the bridge asks of its node for a will. The node's own part is tested on real ones. */
class WillsTest extends Rig {
  /** A session that lasts 60 s, with a will that is delayed by 5. */
  private static final String DELAYED =
      packet("10", "00044d515454 05 04 0000 05 110000003c 000161 05 1800000005 000167 000177");

  @Test
  void aClientIsAcceptedOnlyOnceItsNodeHasItsWill() {
    claimed = new CompletableFuture<>();
    assertThat(say(WITH_WILL + publish("g", "1"))).isEmpty();
    assertThat(requests).isEmpty();
    claimed.complete(Optional.empty());
    assertThat(heard()).isEqualTo(ACCEPTED);
    assertThat(wills.values()).containsExactly(Will.of(new Payload.Text("w")));
    assertThat(requests).containsExactly("1");
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void aDisconnectDiscardsIt() {
    say(WITH_WILL + "e000");
    assertThat(requests).containsExactly("discard");
  }

  @ParameterizedTest
  @CsvSource({"e000, discard", "'', fire"})
  void aReleaseThatFindsNoRoomIsMadeAgain(String farewell, String release) {
    isCrowded = true;
    say(WITH_WILL + farewell);
    channel.close();
    pass(1000);
    assertThat(broker.wills().stop()).isFalse();

    isCrowded = false;
    pass(1000);
    pass(1000);
    assertThat(requests).containsExactly(release);
  }

  @Test
  void butItSparesTheWillOfALaterConnection() {
    isCrowded = true;
    say(WITH_WILL);
    channel.close();
    connect(WITH_WILL + publish("g", "back"));
    isCrowded = false;
    pass(1000);

    assertThat(requests).containsExactly("w", "back");
    assertThat(wills).hasSize(1);
  }

  @Test
  void itIsFiredAfterAllThatItsClientPublishedThoughThatGoesAgain() {
    say(WITH_WILL + publish("g/x", "1"));
    channel.close();
    view("g", "next");
    confirmAll();
    assertThat(requests).containsExactly("1", "1", "fire");
  }

  /** MQTT allows a Will Delay Interval in a CONNECT alone. */
  @Test
  void aRetainedOneIsAValueWithItsWholeExpiryAndOnlyWhatAPublicationMayBear() {
    say(
        packet(
            "10",
            "00044d515454 05 26 0000 00 000161 0e 1800000005 0200000014 03000174 000167 000177"));
    Will will = wills.values().iterator().next();
    assertThat(will.key()).contains("g");
    assertThat(will.expiry()).contains(Duration.ofSeconds(20));
    assertThat(Envelope.unwrap("g", will.payload()).publication().properties().listAll())
        .map(property -> property.propertyId())
        .containsExactlyInAnyOrder(
            MqttProperties.CONTENT_TYPE, MqttProperties.PUBLICATION_EXPIRY_INTERVAL);
  }

  @Test
  void aClaimIsTheSameAtEveryBridgeButOnlyForTheSameIdAndTopic() {
    say(WITH_WILL);
    Rig roamedTo = new Rig();
    roamedTo.say(WITH_WILL);
    assertThat(roamedTo.wills.keySet()).isEqualTo(wills.keySet());
    Rig others = new Rig();
    others.say(packet("10", "00044d515454 04 0e 0000 000161" + string("g/2") + "000177"));
    others.connect(WITH_WILL.replace("000161", "000162"));
    assertThat(others.wills.keySet()).hasSize(2).doesNotContainAnyElementsOf(wills.keySet());
  }

  @ParameterizedTest
  @CsvSource({"h, 1, 87, not granted", "$x, 1, 87, under $", "g/x, 65000, 97, the limit is"})
  void oneThatCanNeverGoOutIsRefusedAtConnect(String topic, int bytes, String code, String why) {
    say(CONNECT_3);
    EmbeddedChannel old = channel;
    String will = string(topic) + string("w".repeat(bytes));
    assertThat(connect(packet("10", "00044d515454 04 06 0000 000161" + will)))
        .isEqualTo("20020005");
    assertThat(connect(packet("10", "00044d515454 05 06 0000 00 000161 00" + will)))
        .isEqualTo("200300" + code + "00");
    assertThat(channel.isOpen()).isFalse();
    assertThat(old.isOpen()).isTrue();
    assertThat(wills).isEmpty();
    assertThat(log.getFirst()).startsWith("a cannot leave a will for " + topic).contains(why);
  }

  @Test
  void whenTheNodeGoesItFiresTheWillSoTheClientIsDroppedUntilItIsBack() {
    say(WITH_WILL);
    loseTheNode();
    assertThat(channel.isOpen()).isFalse();
    assertThat(connect(WITH_WILL)).as("no CONNACK, which would be final").isEmpty();
    assertThat(channel.isOpen()).isFalse();
    regainTheNode();
    assertThat(connect(WITH_WILL)).isEqualTo(ACCEPTED);
    assertThat(requests).isEmpty();
  }

  @Test
  void ifTheNodeCannotStoreItTheBridgePublishesIt() {
    claimed = CompletableFuture.completedFuture(Optional.of("the disk is full"));
    assertThat(say(WITH_WILL)).isEqualTo(ACCEPTED);
    channel.close();
    assertThat(requests).containsExactly("w");
    assertThat(log.getFirst()).contains("a's will", "the disk is full");
  }

  @Test
  void andTriesAgainIfThatIsRefusedToo() {
    claimed = CompletableFuture.completedFuture(Optional.of("the disk is read-only"));
    say(WITH_WILL);
    channel.close();
    sent.getLast().outcome().complete(new Outcome.Refused("the disk is read-only"));
    pass(5000);
    confirmAll();
    pass(5000);
    assertThat(requests).containsExactly("w", "w");
  }

  /** B2770. */
  @Test
  void suchAWillReplacesItsClientsValueButNotOneThatWasPutElsewhereSince() {
    claimed = CompletableFuture.completedFuture(Optional.of("the disk is not answering"));
    say(WITH_WILL.replace(" 0e ", " 2e "));
    pass(7000);
    say(packet("31", string("g") + hex("on")));
    Sent own = sent.getLast();
    echo(own);
    confirmAll();
    pass(9000);
    channel.close();
    assertThat(sent.getLast().put().date()).hasValue(new Put.Date(7000, Optional.of(own.stamp())));

    sent.getLast().outcome().complete(new Outcome.Refused("the disk is not answering"));
    Payload online = new Payload.Text("online");
    Value later = new Value("g", "g", new Stamp("9"), "b", false, online, Optional.empty());
    broker.on(new StoreEvent.Live(message(OTHER, online), later));
    pass(5000);
    assertThat(requests).containsExactly("on", "w", "w");
    assertThat(sent.getLast().put().date()).hasValue(new Put.Date(7000, Optional.empty()));
  }

  /** B2777. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void andOneOfItsClientsThatTheNodeHasLeftInDoubt(boolean diesFirst) {
    claimed = CompletableFuture.completedFuture(Optional.of("the disk is not answering"));
    say(WITH_WILL.replace(" 0e ", " 2e ") + packet("31", string("g") + hex("on")));
    if (diesFirst) {
      channel.close();
    }
    pass(9000);
    sent.getFirst().outcome().complete(new Outcome.Refused("the request may yet take effect"));
    channel.close();

    assertThat(sent.getLast().put().date()).hasValue(new Put.Date(9000, Optional.empty()));
  }

  @Test
  void aDelayedOneWaitsForItsDelay() {
    say(DELAYED);
    channel.close();
    pass(4999);
    assertThat(requests).isEmpty();
    pass(1);
    assertThat(requests).containsExactly("fire");
  }

  @Test
  void aDelayedOneIsVoidIfItsSessionIsResumed() {
    say(DELAYED);
    channel.close();
    pass(4000);
    connect(DELAYED);
    pass(60_000);
    assertThat(requests).containsExactly("discard");
  }

  @Test
  void aDelayedOneGoesAtOnceIfItsSessionEnds() {
    say(DELAYED);
    channel.close();
    connect(CONNECT_5);
    assertThat(requests).containsExactly("fire");
  }

  @Test
  void aStopEndsTheDelay() {
    say(DELAYED);
    assertThat(broker.stop()).isTrue();
    assertThat(requests).containsExactly("fire");
  }
}
