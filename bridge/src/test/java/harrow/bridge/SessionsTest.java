package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sessions that outlast their connections, and QoS 2. */
class SessionsTest extends Rig {
  private static final String AT_QOS_2 = "3408 0003672f78 0007 31";

  @Test
  void aClientGetsWhatItHadNotAcknowledgedAndWhatCameWhileItWasAway() {
    say(STORED + "8206 0001 000167 01");
    deliver("1");
    channel.close();
    deliver("2");
    assertThat(connect(STORED)).isEqualTo(RESUMED + "3a06000167000131" + "3206000167000232");
    say("40020001 40020002");
    assertThat(connect(STORED)).isEqualTo(RESUMED);
  }

  @Test
  void aCleanStartDiscardsTheSession() {
    say(STORED + "8206 0001 000167 01");
    deliver("1");
    assertThat(connect(CONNECT_3)).isEqualTo(ACCEPTED);
    deliver("2");
    assertThat(heard()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"9999, 01", "10000, 00"})
  void aSessionLastsForItsExpiry(long awayMs, String present) {
    String tenSeconds = "1013 00044d515454 05 00 0000 05 110000000a 000161";
    say(tenSeconds + "e000");
    nowMs += awayMs;
    assertThat(connect(tenSeconds)).matches("20.." + present + "00.*");
  }

  @Test
  void oneThatOverflowedIsCalledNewButGetsWhatWasKept() {
    say(STORED + "8206 0001 000167 01" + "e000");
    deliver("1");
    for (int i = 0; i < 300; i++) {
      deliver("x".repeat(60_000));
    }
    assertThat(log).singleElement().asString().contains("a is away", "16 MiB");
    assertThat(connect(STORED).substring(0, 24)).isEqualTo(ACCEPTED + "3206000167000131");
  }

  @Test
  void soIsOneWhoseBridgeWasOutOfItsGroup() {
    say(STORED + "8206 0001 000167 01");
    deliver("1");
    loseTheNode();
    regainTheNode();
    assertThat(connect(STORED)).isEqualTo(ACCEPTED + "3206000167000231");
  }

  @Test
  void theSessionThatHasBeenAwayLongestMakesRoom() {
    for (int i = 0; i <= 10_000; i++) {
      broker.sessions().close(broker.sessions().open("c" + i, false), 60);
    }
    pass(1);
    assertThat(broker.sessions().all()).hasSize(10_000);
    assertThat(log).singleElement().asString().startsWith("discarded c0's session");
  }

  @Test
  void aQos2PublicationGoesOutOnceHoweverOftenItsClientSendsIt() {
    assertThat(say(STORED + AT_QOS_2)).isEqualTo(ACCEPTED);
    assertThat(connect(STORED + AT_QOS_2)).isEqualTo(RESUMED);
    confirmAll();
    assertThat(heard()).isEqualTo("50020007");
    assertThat(connect(STORED + AT_QOS_2 + "62020007"))
        .isEqualTo(RESUMED + "50020007" + "70020007");
    assertThat(sent).hasSize(1);
    say(AT_QOS_2);
    assertThat(sent).as("once its packet id is free").hasSize(2);
  }

  @Test
  void itKeepsItsIdThroughARestartOfTheNode() {
    say(STORED + AT_QOS_2);
    loseTheNode();
    pass(1000);
    regainTheNode();
    confirmAll();
    assertThat(heard()).isEqualTo("50020007");
    assertThat(sent).hasSize(2).map(Sent::payload).containsOnly(sent.getFirst().payload());
  }

  @Test
  void aRetainedOneKeepsItsStampThoughAStoppingNodeRefusesItsSecondCopy() {
    say(STORED + "3508 0003672f78 0007 31");
    view("g", "next");
    sent.getLast().outcome().complete(new Outcome.Refused("the node is stopping"));
    loseTheNode();
    regainTheNode();
    assertThat(sent).hasSize(3).map(Sent::stamp).containsOnly(sent.getFirst().stamp());
  }

  @Test
  void oneThatIsRefusedGetsAPubrecThatSaysSoAndFreesItsPacketId() {
    say(CONNECT_5);
    assertThat(say("3406 000168 0007 00")).isEqualTo("500400078700");
    say("3406 000167 0007 00");
    assertThat(sent).hasSize(1);
  }

  @Test
  void aSubscriberAtQos2IsNotSentAgainWhatItHasReceived() {
    say(STORED + "8206 0001 000167 02");
    deliver("{\"mqtt\":\"g\",\"text\":\"1\",\"qos\":2}");
    assertThat(heard()).isEqualTo("3406000167000131");
    assertThat(say("50020001")).isEqualTo("62020001");
    assertThat(connect(STORED)).isEqualTo(RESUMED + "62020001");
    say("70020001");
    assertThat(connect(STORED)).isEqualTo(RESUMED);
  }
}
