package harrow.protocol.session;

import static harrow.protocol.session.TransportKeys.PHASE_US;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S12. Each device is handed the time of its own clock. */
class KeyUpdateTest {
  private final Devices devices = new Devices(1);
  private final Device ann = devices.enrol("ann");
  private final Device bob = devices.enrol("bob");

  KeyUpdateTest() {
    ann.connect(0, bob);
  }

  @Test
  void aDayOfUpdatesLosesNoPacketAndSendsNoneThoughTheClocksDisagree() {
    int rounds = 24 * 3600 / 7;
    for (long round = 1; round <= rounds; round++) {
      long annUs = round * 7_000_000;
      long bobUs = annUs + annUs / 50;
      byte[] fromAnn = ann.say("a");
      byte[] fromBob = bob.say("b");
      ann.sessions.expire(annUs);
      bob.sessions.expire(bobUs);
      ann.hear(annUs, bob, fromBob);
      bob.hear(bobUs, ann, fromAnn);
    }
    assertThat(ann.heard).hasSize(rounds);
    assertThat(bob.heard).hasSize(rounds);
    assertThat(ann.outbox).isEmpty();
    assertThat(bob.outbox).isEmpty();
  }

  /** The last of these is where the number in the header has come round again. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, Packets.PHASES})
  void aSessionThatIsCutOffForgetsItsOldKeysAndStillWorks(int phases) {
    byte[] recorded = ann.say("old");
    long laterUs = phases * PHASE_US;
    ann.sessions.expire(laterUs);
    bob.sessions.expire(laterUs);

    assertThat(bob.hear(laterUs, ann, recorded).hear(laterUs, ann, ann.say("new")).heard)
        .containsExactly("new");
  }

  @Test
  void aDeviceWhoseClockStoodStillCatchesUpFromOnePacket() {
    long laterUs = (Packets.PHASES - 2) * PHASE_US;
    bob.sessions.expire(laterUs);

    assertThat(ann.hear(1, bob, bob.say("wake up")).heard).containsExactly("wake up");
    assertThat(bob.hear(laterUs, ann, ann.say("awake")).heard).containsExactly("awake");
  }

  @Test
  void aForgedPhaseMovesNothing() {
    byte[] packet = ann.say("real");
    for (int phase = 1; phase < Packets.PHASES; phase++) {
      byte[] forged = packet.clone();
      forged[0] = (byte) (Packets.TRANSPORT + phase);
      assertThat(bob.hear(1, ann, forged).heard).isEmpty();
    }
    assertThat(bob.hear(2, ann, packet).heard).containsExactly("real");
  }
}
