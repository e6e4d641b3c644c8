package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.security.attack.Usurper.ATTEMPT;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Dismiss;
import harrow.security.mesh.Host;
import org.junit.jupiter.api.Test;

/** V12: a dismissal lets a member send under its old key again, so it is worth forging. */
class DismissalTest {
  private final Usurper usurper = new Usurper();
  private final Siege siege = usurper.siege;
  private final Host victim = usurper.victim;
  private final Dismiss dismiss = new Dismiss(GROUP, ATTEMPT);

  @Test
  void theCallersOwnLetsTheViewGoOn() {
    usurper.seize(Cause.DOUBT);
    assertThat(sends()).isFalse();
    usurper.say(dismiss);

    assertThat(sends()).isTrue();
  }

  @Test
  void anotherMembersDoesNot() {
    usurper.seize(Cause.DOUBT);
    siege.implants.get(siege.root()).say(victim, dismiss);
    siege.mesh.runFor(30 * MS);

    assertThat(sends()).isFalse();
  }

  @Test
  void norOneForAnotherAttempt() {
    usurper.seize(Cause.DOUBT);
    usurper.say(new Dismiss(GROUP, ATTEMPT + 1));

    assertThat(sends()).isFalse();
  }

  @Test
  void norOneAfterARevocation() {
    usurper.seize(Cause.DOUBT);
    victim.revoke(siege.mesh.ca.revoke(siege.members.get(1).name()).encode());
    usurper.say(dismiss);

    assertThat(sends()).isFalse();
  }

  @Test
  void aCallInEarnestCannotBeDismissed() {
    usurper.seize(Cause.LOSS);
    usurper.say(dismiss);
    assertThat(sends()).isFalse();

    usurper.say(usurper.install(0));
    assertThat(usurper.victimHasInstalled()).isTrue();
  }

  private boolean sends() {
    long sealed = victim.count(Counter.MESSAGES_SENT);
    victim.send(GROUP, "under the old key");
    siege.mesh.runFor(10 * MS);
    return victim.count(Counter.MESSAGES_SENT) > sealed;
  }
}
