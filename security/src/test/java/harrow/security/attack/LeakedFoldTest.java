package harrow.security.attack;

import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.keytree.Fold;
import harrow.protocol.roster.Roster;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * V6: two checks that the commitment hides, unless the parent has seen what the victim never sent.
 */
class LeakedFoldTest {
  private final Usurper usurper = new Usurper();
  private final Roster roster = usurper.rosterWith();
  private final int sequencer = roster.indexOf(usurper.ownEntry);
  private final Origin origin = usurper.origin(roster, 0, 0, usurper.victimsEntry);

  @Test
  void theLeakedKeyIsSound() {
    usurper.seize(Cause.MERGE);
    usurper.say(usurper.install(leak().blinded(), roster, sequencer, origin));

    assertThat(usurper.victimHasInstalled()).isTrue();
  }

  /** The victim still waits for a child, and has not stopped delivering (V3). */
  @Test
  void anInstallBeforeTheAnswerIsRefused() {
    new Stowaway(usurper.siege.mesh, "mute").hand.say(usurper.victim, new Attach(GROUP));
    usurper.seize(Cause.MERGE);
    assertThat(usurper.answers()).isEmpty();

    assertRefused(usurper.install(leak().blinded(), roster, sequencer, origin));
  }

  /** Its key would be the victim's alone, with no secret of the parent's in it. */
  @Test
  void anInstallWithoutStepsIsRefused() {
    usurper.seize(Cause.MERGE);

    assertRefused(usurper.install(leak(), List.of(), roster, sequencer, origin));
  }

  private Fold leak() {
    return usurper.siege.implants.get(usurper.victim).fold(GROUP);
  }

  private void assertRefused(Install install) {
    long rejected = usurper.victim.count(Counter.FRAMES_REJECTED);
    usurper.say(install);

    assertThat(usurper.victimHasInstalled()).isFalse();
    assertThat(usurper.victim.count(Counter.FRAMES_REJECTED)).isEqualTo(rejected + 1);
  }
}
