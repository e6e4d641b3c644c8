package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** V6: installs that lead to their commitment, and in each of which one thing is false. */
class FalseTermsTest {
  private final Usurper usurper = new Usurper();
  private final Siege siege = usurper.siege;
  private final Member me = usurper.victimsEntry;
  private final Member parent = usurper.ownEntry;
  private final Member colleague = siege.view.roster().get(1);
  private final Stowaway stowaway = new Stowaway(siege.mesh, "kid");
  private final Member child = Usurper.entryOf(stowaway.host);
  private final Roster roster = usurper.rosterWith(child, colleague);
  private final Origin origin = usurper.origin(roster, 1, 1, me);

  /** The victim has delivered one message, and has folded a child in. */
  FalseTermsTest() {
    siege.root().send(GROUP, "one");
    siege.mesh.runFor(100 * MS);
    stowaway.board(usurper.victim, child);
    usurper.seize(Cause.MERGE);
    siege.mesh.runFor(30 * MS);
  }

  @Test
  void withNothingFalseItIsInstalled() {
    usurper.say(usurper.install(roster, roster.indexOf(parent), origin));

    assertThat(usurper.victimHasInstalled()).isTrue();
    assertThat(stowaway.received).hasAtLeastOneElementOfType(Install.class);
  }

  @Test
  void theParentIsNotListed() {
    assertListRefused(me, child, colleague);
  }

  @Test
  void theParentIsListedUnderALaterGeneration() {
    assertListRefused(
        me,
        child,
        colleague,
        new Member(GROUP, parent.contact(), parent.origin(), 1, parent.credentialId(), false));
  }

  @Test
  void aChildThatWasFoldedInIsNotListed() {
    assertListRefused(me, parent, colleague);
  }

  @Test
  void aRevokedDeviceIsListed() {
    usurper.victim.revoke(siege.mesh.ca.revoke(colleague.name()).encode());

    assertListRefused(me, parent, child, colleague);
  }

  @Test
  void theVictimIsMadeASecondSequencer() {
    assertRefused(usurper.install(roster, roster.indexOf(me), origin));
  }

  @Test
  void theSequencerIsNobody() {
    assertRefused(usurper.install(roster, roster.size(), origin));
  }

  @Test
  void theCutIsShortOfWhatItDelivered() {
    assertOriginsRefused(usurper.origin(roster, 0, 0, me));
  }

  @Test
  void theFloorIsBeyondWhatItDelivered() {
    assertOriginsRefused(usurper.origin(roster, 2, 2, me));
  }

  @Test
  void itsViewHasTwoCuts() {
    assertOriginsRefused(usurper.origin(roster, 0, 0, colleague), origin);
  }

  @Test
  void itDoesNotComeFromItsOwnView() {
    assertOriginsRefused(usurper.origin(roster, 1, 1, colleague));
  }

  @Test
  void aNewcomerIsSaidToHaveBeenThereAllAlong() {
    assertOriginsRefused(usurper.origin(roster, 1, 1, me, parent));
  }

  /** V15: the victim adds a step to what it passes on, so that must leave room in a frame. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOriginsArePadded(boolean withLeavers) {
    BitSet all = new BitSet();
    all.set(0, Roster.MAX_MEMBERS);
    Holding holding = new Holding(1, 0, 0, withLeavers ? all : new BitSet());
    Origin padding = new Origin(holding, withLeavers ? new BitSet() : all);

    assertOriginsRefused(origin, padding, padding, padding, padding, padding);

    assertThat(stowaway.received).noneMatch(Install.class::isInstance);
  }

  private void assertListRefused(Member... listed) {
    Roster other = Roster.of(List.of(listed));
    assertRefused(
        usurper.install(other, other.indexOf(colleague), usurper.origin(other, 1, 1, me)));

    assertThat(stowaway.received).noneMatch(Install.class::isInstance);
  }

  private void assertOriginsRefused(Origin... origins) {
    assertRefused(usurper.install(roster, roster.indexOf(parent), origins));
  }

  private void assertRefused(Install install) {
    long rejected = usurper.victim.count(Counter.FRAMES_REJECTED);
    usurper.say(install);

    assertThat(usurper.victim.count(Counter.FRAMES_REJECTED)).isEqualTo(rejected + 1);
    assertThat(usurper.victimHasInstalled()).isFalse();
  }
}
