package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import org.junit.jupiter.api.Test;

/** What a client is owed when it, or the node, has been restarted. */
class RestartsTest extends Rig {
  @Test
  void qos2DoesNotOvertakeItsClientsEarlierPublication() {
    say(STORED + "3206 000167 0001 31" + "3406 000167 0002 32");
    loseTheNode();
    sent.clear();
    regainTheNode();
    assertThat(sent).map(Sent::body).containsExactly("1", "2");
  }

  @Test
  void norDoesThatComeAgainAfterIt() {
    say(STORED + "3206 000167 0001 31" + "3406 000167 0002 32");
    loseTheNode();
    channel.close();
    regainTheNode();
    connect(STORED + "3a06 000167 0001 31" + "3c06 000167 0002 32");
    assertThat(sent.getLast().body()).as("the last that is sent").isEqualTo("2");
  }

  @Test
  void aCopyWhosePubackWasLostIsFollowedByItsSuccessor() {
    say(STORED + "3206 000167 0001 31" + "3206 000167 0002 32");
    sent.getFirst().outcome().complete(STABLE);
    channel.close();
    confirmAll();
    connect(STORED + "3a06 000167 0001 31" + "3a06 000167 0002 32");
    assertThat(sent.getLast().body()).isEqualTo("2");
  }

  @Test
  void evenIfThatComesOnALaterConnection() {
    say(STORED + "3206 000167 0001 31" + "3206 000167 0002 32");
    sent.getFirst().outcome().complete(STABLE);
    channel.close();
    connect(STORED + "3a06 000167 0001 31");
    confirmAll();
    channel.close();
    connect(STORED + "3a06 000167 0002 32");
    assertThat(sent.getLast().body()).isEqualTo("2");
  }

  @Test
  void anEqualPublicationUnderAnAnsweredPacketIdIsNoSecondCopy() {
    say(STORED + "3206 000167 0001 31");
    confirmAll();
    channel.close();
    connect(STORED + "3a06 000167 0001 31");
    assertThat(sent).map(Sent::body).containsExactly("1", "1");
  }

  @Test
  void norIsOneThatIsNotMarkedAsACopy() {
    say(STORED + "3206 000167 0001 31");
    channel.close();
    connect(STORED + "3206 000167 0001 31");
    assertThat(sent).map(Sent::body).containsExactly("1", "1");
  }

  @Test
  void anOpenPacketIdThatIsUsedForSomethingElseIsNoSecondCopy() {
    say(STORED + "3406 000167 0001 31");
    channel.close();
    connect(STORED + "3406 000167 0001 32");
    assertThat(sent).map(Sent::body).containsExactly("1", "2");
  }

  @Test
  void aSessionIsNotCalledWholeWhileTheDeviceIsOutOfAGroupThatItNames() {
    say(STORED + "8206 0001 000167 01" + "e000");
    broker.on(new Event.Left("g", "resigned", true));
    connect(STORED + "e000");

    assertThat(connect(STORED)).isEqualTo(ACCEPTED);
  }

  @Test
  void aSessionIsCalledNewUntilItsClientHasShownThatItKnows() {
    say(STORED + "8206 0001 000167 01" + "e000");
    loseTheNode();
    regainTheNode();
    connect(STORED + publish("g", "before any CONNACK"));
    channel.close();

    assertThat(connect(STORED)).isEqualTo(ACCEPTED);
    say("e000");
    assertThat(connect(STORED)).isEqualTo(RESUMED);
  }
}
