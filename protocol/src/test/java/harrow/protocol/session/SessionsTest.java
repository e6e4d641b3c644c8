package harrow.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Status.Reach;
import org.junit.jupiter.api.Test;

/** Sessions among honest devices on a network that loses, delays and repeats. */
class SessionsTest {
  private final Devices devices = new Devices(1);
  private final Device ann = devices.enrol("ann");
  private final Device bob = devices.enrol("bob");

  @Test
  void oneRoundTripProvesTheResponderAndOneMorePacketTheInitiator() {
    byte[] response = bob.hear(40, ann, ann.dial(0, bob)).take();
    ann.hear(80, bob, response);
    assertThat(bob.established).isEmpty();

    bob.hear(120, ann, ann.say("hello"));
    ann.hear(160, bob, bob.say(""));

    assertThat(bob.heard).containsExactly("hello");
    assertThat(ann.heard).containsExactly("");
    Session atAnn = ann.established.getFirst();
    Session atBob = bob.established.getFirst();
    assertThat(atAnn.credential()).isEqualTo(bob.identity.credential());
    assertThat(atBob.credential()).isEqualTo(ann.identity.credential());
    assertThat(atAnn.greeting()).asString().isEqualTo("I am bob");
    assertThat(atBob.greeting()).asString().isEqualTo("I am ann");
    assertThat(atAnn.initiator()).isTrue();
    assertThat(atBob.initiator()).isFalse();
    assertThat(ann.roundTripsUs).containsExactly(80L);
    assertThat(bob.roundTripsUs).containsExactly(80L);
  }

  @Test
  void repeatsShareOneAnswerAndTheRoundTripIsThatOfTheOneAnswered() {
    bob.hear(10, ann, ann.dial(0, bob)).take();
    byte[] second = bob.hear(30_010, ann, ann.dial(30_000, bob)).take();
    ann.hear(30_020, bob, second).hear(30_021, bob, second);
    bob.hear(30_030, ann, ann.say("hello"));

    assertThat(bob.sessions.answersHeld()).isEqualTo(1);
    assertThat(ann.roundTripsUs).containsExactly(20L);
    assertThat(bob.roundTripsUs).containsExactly(0L);
  }

  @Test
  void aSlowAnswerIsAcceptedAfterManyRepeats() {
    byte[] response = bob.hear(0, ann, ann.dial(0, bob)).take();
    for (long nowUs = 30_000; nowUs < 2_000_000; nowUs += 30_000) {
      ann.dial(nowUs, bob);
      ann.sessions.expire(nowUs);
    }
    assertThat(ann.hear(2_000_000, bob, response).roundTripsUs).containsExactly(2_000_000L);
  }

  @Test
  void abandonedHandshakesExpireAndSessionsDoNot() {
    ann.connect(0, bob);
    byte[] response = bob.hear(0, ann, ann.dial(0, bob)).take();
    long laterUs = Responder.PATIENCE_US + 1;
    ann.sessions.expire(laterUs);
    bob.sessions.expire(laterUs);

    assertThat(ann.hear(laterUs, bob, response).established).hasSize(1);
    assertThat(bob.sessions.answersHeld()).isZero();
    assertThat(bob.hear(laterUs, ann, ann.say("still here")).heard).containsExactly("still here");
  }

  @Test
  void dialsThatCrossMakeTwoSessionsThatBothWork() {
    byte[] fromAnn = ann.dial(0, bob);
    byte[] fromBob = bob.dial(0, ann);
    byte[] toAnn = bob.hear(1, ann, fromAnn).take();
    byte[] toBob = ann.hear(1, bob, fromBob).take();
    byte[] annSays = ann.hear(2, bob, toAnn).say("a");
    byte[] bobSays = bob.hear(2, ann, toBob).say("b");

    assertThat(bob.hear(3, ann, annSays).heard).containsExactly("a");
    assertThat(ann.hear(3, bob, bobSays).heard).containsExactly("b");
    assertThat(ann.established).hasSize(2);
  }

  @Test
  void aRestartedPeerSaysOnlyThatItHasNoSessionUntilDialledAgain() {
    ann.connect(0, bob);
    Device newBob = devices.restart(bob);
    byte[] stale = ann.say("stale");
    assertThat(newBob.hear(1, ann, stale).take()).containsExactly(Packets.NO_SESSION);
    assertThat(newBob.outbox).isEmpty();

    ann.connect(2, newBob);
    newBob.hear(3, ann, ann.say("fresh")).hear(3, ann, ann.say("again"));
    assertThat(newBob.hear(3, ann, stale).heard).containsExactly("fresh", "again");
  }

  @Test
  void aFloodOfStrayPacketsDrawsFewAnswersAndTheyDrawNone() {
    ann.connect(0, bob);
    Device newBob = devices.restart(bob);
    byte[] stale = ann.say("stale");
    for (long nowUs = 0; nowUs < 1_000_000; nowUs += 100) {
      newBob.hear(nowUs, ann, stale);
    }

    assertThat(newBob.outbox).hasSizeLessThanOrEqualTo(64 + 16);
    assertThat(ann.hear(0, bob, newBob.take()).outbox).isEmpty();
  }

  @Test
  void aClosedSessionNeitherSendsNorReceivesNorDisturbsTheNextOwnerOfItsIndex() {
    ann.connect(0, bob);
    Session old = bob.established.getFirst();
    bob.sessions.close(old);
    old.send(new byte[1], 1);
    assertThat(bob.hear(1, ann, ann.say("late")).heard).isEmpty();
    assertThat(bob.take()).containsExactly(Packets.NO_SESSION);
    assertThat(bob.outbox).isEmpty();

    ann.connect(2, bob);
    bob.sessions.close(old);
    assertThat(bob.hear(3, ann, ann.say("new")).heard).containsExactly("new");
  }

  @Test
  void theLargestPlaintextFillsADatagram() {
    ann.connect(0, bob);
    String text = "x".repeat(Session.MAX_PLAINTEXT_BYTES);
    byte[] packet = ann.say(text);
    assertThat(packet).hasSize(Protocol.MAX_DATAGRAM_BYTES);
    assertThat(bob.hear(1, ann, packet).heard).containsExactly(text);
  }

  @Test
  void diallingOurselvesComesToNothing() {
    ann.hear(0, ann, ann.dial(0, ann));
    assertThat(ann.outbox).isEmpty();
    assertThat(ann.established).isEmpty();
    assertThat(ann.refusals).isEmpty();
  }

  @Test
  void bothEndsLearnOfAnotherAuthority() {
    Device stranger = new Devices(2).enrol("stranger");
    stranger.hear(2, bob, bob.hear(1, stranger, stranger.dial(0, bob)).take());

    assertThat(bob.refusals).containsExactly(Reach.OTHER_AUTHORITY);
    assertThat(stranger.refusals).containsExactly(Reach.OTHER_AUTHORITY);
    assertThat(bob.count(Counter.HANDSHAKES_REFUSED)).isEqualTo(1);
    assertThat(bob.sessions.answersHeld()).isZero();
  }

  @Test
  void aRevokedDeviceIsRefusedWhicheverEndItIs() {
    bob.revoked.add("ann");
    ann.hear(2, bob, bob.hear(1, ann, ann.dial(0, bob)).take());
    bob.hear(5, ann, ann.hear(4, bob, bob.dial(3, ann)).take());

    assertThat(ann.refusals).containsExactly(Reach.REFUSES_US);
    assertThat(bob.refusals).containsExactly(Reach.REVOKED, Reach.REVOKED);
    assertThat(bob.established).isEmpty();
  }

  @Test
  void aRevocationDuringTheHandshakeCounts() {
    ann.hear(2, bob, bob.hear(1, ann, ann.dial(0, bob)).take());
    bob.revoked.add("ann");
    bob.hear(3, ann, ann.say("one")).hear(4, ann, ann.say("two"));

    assertThat(bob.established).isEmpty();
    assertThat(bob.heard).isEmpty();
  }

  @Test
  void theSameSeedsGiveTheSamePackets() {
    Devices again = new Devices(1);
    Device ann2 = again.enrol("ann");
    Device bob2 = again.enrol("bob");
    ann.connect(0, bob);
    ann2.connect(0, bob2);
    assertThat(ann2.say("hello")).isEqualTo(ann.say("hello"));
  }
}
