package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** MQTT bytes in, MQTT bytes out. The test plays the group {@code g} (67 in hex). */
class WireTest extends Rig {
  @Test
  void acknowledgesOnlyWhatIsConfirmedAndInOrder() {
    say(CONNECT_3);
    assertThat(say("3207 0003672f78 0001" + "3207 0003672f79 0002")).isEmpty();
    sent.get(1).outcome().complete(STABLE);
    sent.get(0).outcome().complete(new Outcome.Unknown());
    pass(Broker.TICK_MS);
    assertThat(heard()).isEmpty();

    assertThat(sent.get(2).send())
        .isEqualTo(sent.get(0).send().inChain(sent.get(2).chain().orElseThrow()));
    sent.get(2).outcome().complete(STABLE);
    assertThat(heard()).isEqualTo("40020001" + "40020002");
  }

  @Test
  void aBridgeThatWasPutOutAsSlowJoinsAgain() {
    broker.on(new Event.Left("g", "slow", false));
    assertThat(joined).containsExactly("g");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClientsOldConnectionAndItsWillGoBeforeItsNewOne(boolean closed) {
    String withWill = "1013 00044d515454 04 0e 0000 000161 000167 000177";
    say(withWill + "3206 000167 0001 31" + "3206 000167 0002 32" + "3206 000167 0003 33");
    if (closed) {
      channel.close();
    }
    EmbeddedChannel old = channel;
    channel = dial();
    say(withWill + "3206 000167 0001 34");
    old.runPendingTasks();

    for (int i = 0; i < sent.size(); i++) {
      sent.get(i).outcome().complete(STABLE);
    }

    assertThat(sent)
        .map(s -> ((Payload.Text) s.send().payload()).text())
        .containsExactly("1", "2", "3", "w", "4");
    assertThat(heard()).isEqualTo("40020001");
  }

  @Test
  void aClientThatComesBackToAFullOutboxIsReadOnceThereIsRoom() {
    say(CONNECT_3 + "3206 000167 0001 31".repeat(200));
    channel.close();
    channel = dial();
    say(CONNECT_3);
    assertThat(channel.config().isAutoRead()).isFalse();
    for (int i = 0; i < sent.size(); i++) {
      sent.get(i).outcome().complete(STABLE);
    }
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  /** The old socket was not being read, so its last packets come after the new one's first. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatAnOldConnectionHadWrittenGoesFirstThoughItWasNotYetRead(boolean disconnects) {
    say("1013 00044d515454 04 0e 0000 000161 000167 000177" + "3004 000167 31".repeat(200));
    EmbeddedChannel old = channel;
    channel = dial();
    say(CONNECT_3 + "3004 000167 33");
    channel.close();
    channel = dial();
    say(CONNECT_3 + "3004 000167 34");
    channel = old;
    say("3004 000167 32" + (disconnects ? "e000" : ""));
    for (int i = 0; i < sent.size(); i++) {
      sent.get(i).outcome().complete(STABLE);
    }
    nowMs += 2000;
    old.advanceTimeBy(2, TimeUnit.SECONDS);
    old.runPendingTasks();
    sent.getLast().outcome().complete(STABLE);

    assertThat(String.join("", requests))
        .isEqualTo("1".repeat(200) + (disconnects ? "2discard34" : "2fire34"));
    assertThat(old.isOpen()).isFalse();
  }

  /** A few large messages fill no outbox, yet take many reads. */
  @Test
  void soDoesWhatFollowsAPublicationThatHasOnlyJustBeenRead() {
    say("1013 00044d515454 04 0e 0000 000161 000167 000177" + "3004 000167 31");
    EmbeddedChannel old = channel;
    channel = dial();
    say(CONNECT_3 + "3004 000167 33");
    assertThat(old.isOpen()).isTrue();
    channel = old;
    say("3004 000167 32" + "e000");
    assertThat(sent)
        .map(s -> ((Payload.Text) s.send().payload()).text())
        .containsExactly("1", "2", "3");
  }

  @Test
  void anOldClientThatGoesOnPublishingIsToldOfTheTakeoverAfterASecond() {
    say(CONNECT_5 + "3005 000167 00 31");
    EmbeddedChannel old = channel;
    channel = dial();
    say(CONNECT_5 + "3005 000167 00 33");
    channel = old;
    nowMs += 900;
    say("3005 000167 00 32");
    nowMs += 100;
    old.advanceTimeBy(1, TimeUnit.SECONDS);
    old.runPendingTasks();
    assertThat(heard()).matches("e00.8e(00)?");
    assertThat(sent)
        .map(s -> ((Payload.Text) s.send().payload()).text())
        .containsExactly("1", "2", "3");
  }

  /** The sensor wrote 400 readings and hung up. Its socket is read only while there is room. */
  @Test
  void aStoppingBridgeFirstReadsWhatAClientHasLeftInItsSocket() {
    say(CONNECT_3);
    int read = 0;
    for (; channel.config().isAutoRead(); read++) {
      say("3004 000167 31");
    }
    for (int confirmed = 0; !broker.stop(); confirmed++) {
      for (; read < 400 && channel.isOpen() && channel.config().isAutoRead(); read++) {
        say("3004 000167 31");
      }
      nowMs += 10;
      if (confirmed < sent.size()) {
        sent.get(confirmed).outcome().complete(STABLE);
      }
    }
    assertThat(sent).hasSize(400);
  }

  @Test
  void butDropsOneThatItCannotCatchUpWithAndSaysSo() {
    say(CONNECT_3 + "3004 000167 31".repeat(200));
    var _ = broker.stop();
    nowMs += 10_000;
    var _ = broker.stop();
    assertThat(channel.isOpen()).isFalse();
    assertThat(log).anyMatch(line -> line.contains("unread"));
  }

  /** As from `mosquitto_pub`, which has a new id each time and does not wait at QoS 0. */
  @Test
  void publicationsThatWaitForAJoinKeepTheirOrderAcrossClients() {
    joins.put("g", new CompletableFuture<>());
    for (int i = 1; i <= 3; i++) {
      channel = dial();
      say("100c 00044d515454 04 02 0000 0000" + "3004 000167 3" + i + "e000");
    }
    joins.get("g").complete(Optional.empty());
    assertThat(sent)
        .map(s -> ((Payload.Text) s.send().payload()).text())
        .containsExactly("1", "2", "3");
  }

  @Test
  void twoPublishersOfOneRetainedTopicMakeNothingRepeat() {
    say(CONNECT_3 + "8206 0001 000167 00");
    EmbeddedChannel subscriber = channel;
    for (String body : List.of("31", "32")) {
      channel = dial();
      say("100c 00044d515454 04 02 0000 0000" + ("3104 000167" + body).repeat(50));
    }
    for (int i = 0; i < sent.size(); i++) {
      echo(sent.get(i));
      sent.get(i).outcome().complete(STABLE);
    }
    channel = subscriber;
    assertThat(heard()).isEqualTo("300400016731".repeat(50) + "300400016732".repeat(50));
  }

  /** When the bridge has stood still, its timers run before it reads its sockets. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClientIsDroppedAsSilentOnlyIfNothingOfItsWasWaitingToBeRead(boolean hasWritten) {
    channel.freezeTime();
    say("100d 00044d515454 04 02 0002 000161");
    channel.pipeline().fireUserEventTriggered(IdleStateEvent.FIRST_READER_IDLE_STATE_EVENT);
    if (hasWritten) {
      say("c000");
    }
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isEqualTo(hasWritten);
  }

  @Test
  void aRefusalIsNeverAPubackInVersion3() {
    say(CONNECT_3 + "3205 000167 0001");
    sent.get(0).outcome().complete(new Outcome.Refused("held too long"));
    assertThat(heard()).isEmpty();
    assertThat(channel.isOpen()).isFalse();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a topic alias, 3007 000167 03230001, 94",
    "a subscription id, 8209 0001 020b01 000167 00, a1",
    "a second CONNECT, 100e 00044d515454 05 02 0000 00 000161, 82",
    "an endless length, 30ffffffff7f, 81",
    "reserved flags, 8007 0001 00 000167 00, 81",
    "a CR in a topic, 3006 0003672f0d 00, 90",
    "a C1 control in a topic, 3007 0004672fc285 00, 90",
    "a non-character in a topic, 3008 0005672fefbfbf 00, 90",
    "a topic that is not UTF-8, 3006 0003672fff 00, 81",
    "a CR in the content type, 3008 000167 04 0300010d, 81",
    "a newline in a user property, 300b 000167 07 2600016100010a, 81",
    "a wildcard in the response topic, 3008 000167 04 08000123, 81",
    "an unknown payload format, 3006 000167 02 0102, 81",
    "a misplaced wildcard, 8208 0001 00 00026723 00, 81",
  })
  void version5IsToldWhyItIsDropped(String what, String packet, String reason) {
    say(CONNECT_5);
    assertThat(say(packet)).matches("e00." + reason + "(00)?");
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void eachFilterGetsItsOwnAnswer() {
    String filters = "000167 02" + "000168 00" + "000123 00";
    say(CONNECT_5);
    assertThat(say("820f 0001 00" + filters)).isEqualTo("9006000100" + "028700");
    channel = dial();
    say(CONNECT_3);
    assertThat(say("820e 0001" + filters)).isEqualTo("90050001" + "028000");
  }

  /** Clients come back after a lost connection, but take "not authorized" for final. */
  @ParameterizedTest
  @ValueSource(
      strings = {"the node is not running", "the node is stopping", "disconnected", "shutdown"})
  void nobodyIsCalledUnauthorizedWhileTheNodeIsAway(String reason) {
    joins.put("g", CompletableFuture.completedFuture(Optional.of(reason)));
    say(CONNECT_5);
    assertThat(say("3206 000167 0001 00")).matches("400.000180(00)?");
    assertThat(say("8207 0002 00 000167 01")).isEmpty();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aSubscriptionThatWaitsIsNotGrantedAGroupThatWasLostMeanwhile() {
    joins.put("h", new CompletableFuture<>());
    say(CONNECT_3 + "820a 0001 000167 01 000168 01");
    broker.on(new Event.Left("g", "slow", false));
    joins.get("h").complete(Optional.empty());
    assertThat(heard()).isEmpty();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void theBridgeComesBackToAGroupThatItWasPutOutOf() {
    Member me = Member.parse("a/1");
    broker.on(new Event.View("g", "v", me, List.of(me), List.of(me), "key", 1));
    joins.put("g", CompletableFuture.completedFuture(Optional.of("disconnected")));
    broker.on(new Event.Left("g", "slow", false));
    assertThat(joined).containsExactly("g");

    broker.on(new Event.Connected("a"));
    assertThat(joined).containsExactly("g", "g");
  }

  @Test
  void noLocalHidesNothingFromTheSameIdAtAnotherBridge() {
    String noLocal = CONNECT_5 + "8207 0001 00 000167 04";
    say(noLocal + "3005 000167 00 31");
    Event message = message(OTHER, sent.getFirst().send().payload());
    broker.on(message);
    assertThat(heard()).isEmpty();

    Rig other = new Rig();
    other.say(noLocal);
    other.broker.on(message);
    assertThat(other.heard()).isEqualTo("3005" + "000167" + "00" + "31");
  }

  @Test
  void noLocalHoldsForAPublicationThatFollowsItsSubscribeAtOnce() {
    joins.put("g", new CompletableFuture<>());
    say(CONNECT_5 + "8207 0001 00 000167 04" + "3005 000167 00 31");
    joins.get("g").complete(Optional.empty());
    heard();
    deliver(((Payload.Text) sent.getFirst().send().payload()).text());
    assertThat(heard()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"14, 20", "13, 0"})
  void aPacketIsSentIfItJustFitsTheClientsMaximum(String most, int bytes) {
    say("1013 00044d515454 05 02 0000 05 27000000" + most + "000161" + "8207 0001 00 000167 00");
    deliver("{\"mqtt\":\"g\",\"text\":\"1\",\"format\":1,\"user\":[[\"a\",\"\"],[\"\",\"\"]]}");
    assertThat(heard()).hasSize(2 * bytes);
  }

  @Test
  void aMessageAgesWhileItWaitsForItsSubscriber() {
    say("1011 00044d515454 05 02 0000 03210001 000161" + "8207 0001 00 000167 01");
    for (int expiryS : List.of(9, 2, 9)) {
      deliver("{\"mqtt\":\"g\",\"text\":\"1\",\"expiry_s\":" + expiryS + "}");
    }
    heard();
    nowMs += 6000;
    assertThat(say("4002 0001")).endsWith("05" + "0200000003" + "31");
  }

  @Test
  void andWhileItWaitsForItsGroup() {
    joins.put("g", new CompletableFuture<>());
    say(CONNECT_5 + "320b 000167 0001 05 0200000002" + "320b 000167 0002 05 0200000009");
    nowMs += 6000;
    joins.get("g").complete(Optional.empty());
    assertThat(heard()).matches("400.000180(00)?");
    assertThat(sent.getFirst().send().payload().toString()).contains("\"expiry_s\":3");
    assertThat(sent.getFirst().send().hold()).hasSeconds(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"31", "ff"})
  void aPayloadThatBeginsLikeAResendsMarkArrivesWholeEachTime(String last) {
    byte[] mark = "[once 123e4567-e89b-12d3-a456-426614174000] ".getBytes();
    String publish = "3030" + "000167" + HexFormat.of().formatHex(mark) + last;
    say(CONNECT_3 + "8206 0001 000167 00" + publish + publish);
    for (Sent each : sent) {
      broker.on(new Event.Message("g", "v", 1, Member.parse("b/1"), each.send().payload()));
    }
    assertThat(heard()).isEqualTo(publish + publish);
  }

  @Test
  void aMemberCannotPublishOutsideItsGroup() {
    say(CONNECT_3 + "820e 0001 0009" + HexFormat.of().formatHex("$harrow/#".getBytes()) + "00");
    deliver("{\"mqtt\":\"$harrow/views/g\",\"text\":\"forged\"}");
    assertThat(heard()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"mqtt\":\"g/\\r\"}",
        "{\"mqtt\":\"g/\\ud800\"}",
        "{\"mqtt\":\"g/x\",\"content_type\":\"\\r\"}",
        "{\"mqtt\":\"g/x\",\"user\":[[\"\\ufffe\",\"\"]]}",
        "{\"mqtt\":\"g/x\",\"format\":2}"
      })
  void anEnvelopeThatWouldMakeSubscribersHangUpIsABarePayload(String envelope) {
    say(CONNECT_5 + "8209 0001 00 0003672f23 00");
    deliver(envelope);
    assertThat(heard()).endsWith("000167" + "00" + HexFormat.of().formatHex(envelope.getBytes()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1015 00044d515454 04 06 0000 000161 0003672f0d 000177",
        "1019 00044d515454 05 06 0000 00 000161 040300010d 000167 000177"
      })
  void aWillThatWouldMakeSubscribersHangUpIsRefused(String connect) {
    assertThat(say(connect)).isEmpty();
    assertThat(channel.isOpen()).isFalse();
    assertThat(sent).isEmpty();
  }

  @Test
  void aSubscriberThatStopsAcknowledgingIsDroppedRatherThanSkipped() {
    say("1011 00044d515454 05 02 0000 03210001 000161" + "8207 0001 00 000167 01");
    for (int i = 0; i < 300; i++) {
      deliver("x".repeat(60_000));
    }
    assertThat(heard()).hasSizeLessThan(2 * 61_000).matches(".*e00.97(00)?");
  }

  @Test
  void afterTenWrongPasswordsOneASecondIsTriedAndOtherUsersGetIn() throws IOException {
    Passwords passwords = Passwords.parse(Path.of("p"), "a:1\nb:1", false);
    for (int guess = 0; guess < 10; guess++) {
      assertThat(logIn(passwords, "61", "32")).isEqualTo("20020005");
    }
    assertThat(logIn(passwords, "61", "31")).isEmpty();
    assertThat(logIn(passwords, "62", "31")).isEqualTo("20020000");
    nowMs += 1000;
    assertThat(logIn(passwords, "61", "32")).isEqualTo("20020005");
    assertThat(logIn(passwords, "61", "32")).isEmpty();
    nowMs += 1000;
    assertThat(logIn(passwords, "61", "31")).isEqualTo("20020000");
  }

  private String logIn(Passwords passwords, String user, String password) {
    channel = new EmbeddedChannel();
    Bridge.serve(channel.pipeline(), broker, () -> passwords);
    return say("1012 00044d515454 04 c2 0000 0000 0001" + user + "0001" + password);
  }

  @Test
  void mangledPacketsNeverReachABug() {
    byte[] sound =
        HexFormat.of()
            .parseHex(
                (CONNECT_5
                        + "8207000100000167 01"
                        + "320a000167000103 030000 31"
                        + "40020001 a206000200000167 c000 e000")
                    .replace(" ", ""));
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      byte[] mangled = sound.clone();
      for (int hits = 1 + random.nextInt(3); hits > 0; hits--) {
        mangled[random.nextInt(mangled.length)] = (byte) random.nextInt(256);
      }
      channel = dial();
      channel.writeInbound(Unpooled.wrappedBuffer(mangled));
      channel.finishAndReleaseAll();
    }
    assertThat(log).isNotEmpty().noneMatch(line -> line.contains("internal error"));
  }
}
