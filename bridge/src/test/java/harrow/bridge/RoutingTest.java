package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import harrow.client.Event;
import harrow.client.Payload;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which client hears what: filters, local topics, other brokers, and the bridge's notices. */
class RoutingTest extends Rig {
  @ParameterizedTest
  @CsvSource({
    "g/#, g, true",
    "g/+, g, false",
    "g/+, g/, true",
    "g, g/, false",
    "g/+/x, g//x, true",
    "g/x, g/xy, false",
    "+/+, g/x/y, false",
    "'#', $harrow/views/g, false",
    "g/#, g/+/x, true",
    "g/+, g/#, false"
  })
  void filtersMatchAsMqttSays(String filter, String topic, boolean matches) {
    assertThat(Topics.matches(filter, topic)).isEqualTo(matches);
  }

  @ParameterizedTest
  @ValueSource(strings = {"#", "+/x"})
  void aWildcardAsTheFirstLevelCoversTheGroupsThatTheBridgeIsIn(String filter) {
    assertThat(say(CONNECT_3 + subscribe(filter))).endsWith("9003000100");
    assertThat(joined).isEmpty();
    say(publish("g/x", "1"));
    echo(sent.getFirst());
    assertThat(heard()).isEqualTo(publish("g/x", "1"));
    loseTheNode();
    assertThat(channel.isOpen()).isFalse();
    assertThat(connect(CONNECT_3 + subscribe(filter))).isEqualTo(ACCEPTED);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aClientMayHold100000FiltersAndTheNextIsRefusedAndLogged() {
    say(CONNECT_5);
    for (int from = 0; from < 100_000; from += 20_000) {
      String filters =
          IntStream.range(from, from + 20_000)
              .mapToObj(i -> string("g/" + i) + "00")
              .collect(Collectors.joining());
      assertThat(say(packet("82", "0001 00" + filters)))
          .isEqualTo(packet("90", "0001 00" + "00".repeat(20_000)));
    }
    assertThat(say("8207 0001 00 000167 00")).isEqualTo("900400010097");
    assertThat(log).singleElement().asString().contains("a cannot subscribe to g", "100,000");
    deliver("{\"mqtt\":\"g/99999\",\"text\":\"1\"}");
    assertThat(heard()).endsWith(hex("g/99999") + "0031");
  }

  @ParameterizedTest
  @ValueSource(strings = {"l/x", "g/l"})
  void aLocalTopicStaysAtTheBridge(String topic) {
    String will = packet("10", "00044d515454 04 06 0000 000161" + string(topic) + "000177");
    assertThat(say(will + packet("33", string(topic) + "0001 31")))
        .isEqualTo(ACCEPTED + "40020001");
    EmbeddedChannel sensor = channel;
    assertThat(connect(ANONYMOUS + subscribe(topic))).endsWith(packet("31", string(topic) + "31"));
    sensor.close();
    assertThat(heard()).isEqualTo(publish(topic, "w"));
    assertThat(joined).isEmpty();
    assertThat(requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"$harrow/#", "a/#/b", ""})
  void notEverythingCanBeLocal(String filter) {
    assertThatIllegalArgumentException().isThrownBy(() -> new LocalTopics(List.of(filter)));
  }

  @Test
  void aMosquittoThatBridgesInKeepsItsLinkAndDoesNotHearItself() {
    String state = string("$SYS/broker/connection/camp/state");
    String connect = packet("10", "00044d515454 84 2c 0000" + string("camp") + state + "000130");
    StringBuilder answer = new StringBuilder();
    for (int at = 0; at < connect.length(); at += 2) {
      answer.append(say(connect.substring(at, at + 2)));
    }
    assertThat(answer).hasToString(ACCEPTED);
    assertThat(say(packet("33", state + "0001 31"))).isEqualTo("40020001");
    say(subscribe("g/#") + publish("g/x", "own"));
    echo(sent.getFirst());
    EmbeddedChannel camp = channel;
    connect(ANONYMOUS + "3104 000167 31");
    echo(sent.getLast());
    assertThat(heard(camp)).as("with its retain flag").isEqualTo("310400016731");
  }

  @Test
  void mqtt31TakesLongIds() {
    assertThat(say(packet("10", string("MQIsdp") + "03 02 0000" + string("x".repeat(40)))))
        .isEqualTo(ACCEPTED);
  }

  @Test
  void aGapIsPublishedAndMarksTheNextPublicationInMqtt5() {
    say(ANONYMOUS + subscribe("$harrow/gaps/g"));
    EmbeddedChannel watcher = channel;
    connect(CONNECT_5 + "8207 0001 00 000167 00");
    broker.on(new Event.Gap("g", "v", Event.Gap.MERGE, List.of("cho")));
    deliver("1");
    deliver("2");
    assertThat(heard(watcher))
        .isEqualTo(
            publish(
                "$harrow/gaps/g",
                "{\"group\":\"g\",\"view\":\"v\",\"reason\":\"merge\",\"devices\":[\"cho\"]}"));
    assertThat(heard())
        .isEqualTo(
            packet("30", "000167 14 26" + string("harrow-gap") + string("merge") + "31")
                + "30050001670032");
  }

  @Test
  void aRefusalAtQos0IsLoggedAndPublished() {
    say(CONNECT_3 + subscribe("$harrow/refusals"));
    assertThat(say(publish("h/x", "1")))
        .isEqualTo(
            publish(
                "$harrow/refusals",
                "{\"client\":\"a\",\"topic\":\"h/x\",\"reason\":\"not granted\"}"));
    assertThat(log).containsExactly("a could not publish to h/x: not granted");
  }

  /** Zeros, quotes, letters, and bytes that are not UTF-8. */
  @ParameterizedTest
  @CsvSource({
    "00, 12000, 16100",
    "00, 65400, 65536",
    "22, 56000, 56100",
    "78, 65400, 65536",
    "ff, 65400, 65536"
  })
  void aPayloadFitsWhateverItsBytesAre(String each, int count, int mostBytes) {
    String publish = packet("30", string("g/x") + each.repeat(count));
    say(CONNECT_3 + subscribe("g/x") + publish);
    assertThat(sent.getFirst().payload().bytes().length).isLessThanOrEqualTo(mostBytes);
    echo(sent.getFirst());
    assertThat(heard()).isEqualTo(publish);
  }

  @Test
  void oneThatDoesNotIsToldTheTrueLimit() {
    say(CONNECT_5);
    assertThat(say(packet("32", "000167 0001 00" + "00".repeat(70_000)))).isEqualTo("400400019700");
    assertThat(log).singleElement().asString().contains("70000 bytes", "the limit is 65536");
  }

  /** B237. The sure date leaves out the wait in the network. */
  @ParameterizedTest
  @CsvSource({"0, 0200000009", "6000, 0200000003", "9000, ''"})
  void aPublicationAgesOnItsWayThroughTheGroup(long ageMs, String expiry) {
    say(CONNECT_5 + "8207 0001 00 000167 00");
    Payload payload = new Payload.Text("{\"mqtt\":\"g\",\"text\":\"1\",\"expiry_s\":9}");
    broker.on(
        new Event.Message(
            "g", "v", 1, OTHER, true, payload, OptionalLong.of(-ageMs), OptionalLong.of(0)));
    assertThat(heard()).isEqualTo(expiry.isEmpty() ? "" : "300a00016705" + expiry + "31");
  }
}
