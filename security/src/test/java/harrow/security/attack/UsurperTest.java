package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.attack.Usurper.ATTEMPT;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.ordering.Tails;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.security.mesh.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A device that is granted the group may be a member's parent, and call the roll, before it is in
 * any view. That costs the group time, and must cost it nothing else.
 */
class UsurperTest {
  private static final List<Entry> JUNK = List.of(new Entry(0, 1, new byte[20]));

  private final Usurper usurper = new Usurper();
  private final Siege siege = usurper.siege;
  private final Host victim = usurper.victim;

  @Test
  void itCanEndAViewButGetsNoKeyWithoutBeingListed() {
    usurper.seize(Cause.MERGE);
    assertThat(victim.all(Event.Rekeying.class)).hasSize(1);
    // The view that the victim had, so that its clients would notice nothing.
    Roster old = siege.view.roster();
    usurper.say(
        usurper.install(old, 0, usurper.origin(old, 0, 0, old.members().toArray(Member[]::new))));

    assertThat(usurper.victimHasInstalled()).isFalse();
    usurper.withdraw();
    siege.assertNothingGained();
  }

  /** Were its junk kept, the victim would acknowledge a message that it never delivered. */
  @Test
  void whatItFeedsToAnAttemptThatFailsLeavesNoTrace() {
    usurper.seize(Cause.MERGE);
    usurper.say(usurper.install(2));
    usurper.say(new Tail(GROUP, ATTEMPT, usurper.view, 1, JUNK));
    assertThat(siege.implants.get(victim).fetchedWeight(GROUP)).isPositive();

    siege.root().send(GROUP, "real");
    usurper.withdraw();

    assertThat(victim.all(Event.View.class)).hasSize(1);
    assertThat(siege.root().results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(victim.heard()).containsExactly(siege.root() + ": real");
  }

  @Test
  void askingAgainAndAgainDrawsATailOnce() {
    usurper.seize(Cause.MERGE);
    usurper.say(usurper.install(2));
    usurper.say(trueTail());

    for (long after : new long[] {0, 1, 0, (1L << 56) - 1, 0, 0}) {
      usurper.say(new Fetch(GROUP, ATTEMPT, usurper.view, after));
    }

    assertThat(siege.sentToIntruder).filteredOn(Tail.class::isInstance).hasSize(1);
  }

  @Test
  void oneAttemptDrawsOneLeaf() {
    usurper.seize(Cause.MERGE);
    usurper.call(ATTEMPT + 1, Cause.MERGE);
    siege.mesh.await(SECOND, "a second answer", () -> usurper.answers().size() > 1);
    usurper.call(ATTEMPT, Cause.MERGE);
    siege.mesh.runFor(SECOND);

    assertThat(usurper.answers()).map(Answer::attempt).containsExactly(ATTEMPT, ATTEMPT + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationDuringTheFetchStopsTheInstall(boolean revoked) {
    Member listed = siege.view.roster().get(1);
    usurper.seize(Cause.MERGE);
    usurper.say(usurper.install(1, listed));
    if (revoked) {
      victim.revoke(siege.mesh.ca.revoke(listed.name()).encode());
    }
    usurper.say(trueTail());

    assertThat(usurper.victimHasInstalled()).isEqualTo(!revoked);
  }

  @Test
  void onlyWhoWasAskedIsHeardInAFetchAndOnlyNeighboursAreServed() {
    Stowaway third = new Stowaway(siege.mesh, "third");
    usurper.seize(Cause.MERGE);
    siege.mesh.await(SECOND, "an answer", () -> !usurper.answers().isEmpty());
    usurper.say(usurper.install(1));
    Tail tail = trueTail();
    Fetch fetch = new Fetch(GROUP, ATTEMPT, usurper.view, 0);
    third.hand.say(victim, tail);
    third.hand.say(victim, fetch);
    usurper.say(fetch);
    assertThat(usurper.victimHasInstalled()).isFalse();

    usurper.say(tail);
    assertThat(usurper.victimHasInstalled()).isTrue();
    assertThat(siege.sentToIntruder).hasAtLeastOneElementOfType(Tail.class);
    assertThat(third.received).noneMatch(Tail.class::isInstance);
  }

  /** As if a member of the view had served it. */
  private Tail trueTail() {
    return new Tail(GROUP, ATTEMPT, usurper.view, 1, Tails.tag(siege.view.witness(), 1, JUNK));
  }
}
