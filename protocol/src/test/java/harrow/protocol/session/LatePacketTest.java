package harrow.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import org.junit.jupiter.api.Test;

class LatePacketTest {
  /** This is how honest machines come to count a few packets as forged. */
  @Test
  void oneWhoseIndexHasPassedToTheNextSessionIsOnlyDropped() {
    Devices devices = new Devices(1);
    Device ann = devices.enrol("ann");
    Device bob = devices.enrol("bob");
    ann.connect(0, bob);
    byte[] late = ann.say("late");
    bob.sessions.close(bob.established.getLast());
    ann.connect(1, bob);

    bob.hear(2, ann, late).hear(3, ann, ann.say("next"));

    assertThat(bob.count(Counter.PACKETS_FORGED)).isOne();
    assertThat(bob.heard).containsExactly("next");
  }
}
