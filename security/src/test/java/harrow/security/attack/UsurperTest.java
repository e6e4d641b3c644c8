package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counters;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Origin;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.keytree.Fold;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Host;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A device that is granted the group may be a member's parent, and call the roll, before it is in
 * any view. That costs the group time, and must cost it nothing else.
 */
class UsurperTest {
  private static final long ATTEMPT = 99;

  private final Siege siege = new Siege(Intruder.FORMER);
  private final Host victim = siege.members.getLast();
  private final long view = siege.view.id();

  UsurperTest() {
    siege.hand.record(siege.sentToIntruder, _ -> false);
    // The others must not follow it, so that their view goes on.
    siege.implants.get(siege.root()).record(siege.frames, frame -> !(frame instanceof Hello));
    // The victim gave this link up, and follows nobody over it until it has been seen to work.
    say(new Absent(GROUP));
    say(new Hello(GROUP, new Place(List.of(0L), true), true));
    say(new Call(GROUP, ATTEMPT, Cause.MERGE, 1, List.of()));
  }

  @Test
  void itCanEndAViewButGetsNoKeyWithoutBeingListed() {
    assertThat(victim.all(Event.Rekeying.class)).hasSize(1);
    say(install(List.of(), 0));
    assertThat(victim.all(Event.View.class)).isEmpty();
    withdraw();
    siege.assertNothingGained();
  }

  /** Were its junk kept, the victim would acknowledge a message that it never delivered. */
  @Test
  void whatItFeedsToAnAttemptThatFailsLeavesNoTrace() {
    say(install(List.of(new Member(GROUP, siege.intruder.contact(), 1, 0, false)), 2));
    assertThat(siege.sentToIntruder).contains(new Fetch(GROUP, ATTEMPT, view, 0));
    say(new Tail(GROUP, ATTEMPT, view, 1, List.of(new Entry(0, 1, new byte[20]))));
    siege.root().send(GROUP, "real");
    withdraw();
    assertThat(victim.all(Event.View.class)).hasSize(1);
    assertThat(siege.root().results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(victim.heard()).containsExactly(siege.root() + ": real");
  }

  /** A sound install, for the victim and these, in which the old view has this cut. */
  private Install install(List<Member> listed, long cut) {
    Member member = siege.view.roster().members().getLast();
    Roster roster = Roster.of(Stream.concat(Stream.of(member), listed.stream()).toList());
    int sequencer = listed.isEmpty() ? 0 : roster.indexOf(listed.getFirst());
    Holding holding = new Holding(view, 0, cut, new BitSet());
    List<Origin> origins = List.of(new Origin(holding, roster.placesOf(List.of(member))));
    byte[] context = new Writer(32).text(GROUP).id(ATTEMPT).toBytes();
    Fold fold = new Fold(context, siege.mesh.entropy, new Counters());
    Answer answer =
        (Answer) siege.sentToIntruder.stream().filter(Answer.class::isInstance).toList().getLast();
    int slot = fold.add(answer.blinded()).orElseThrow();
    byte[] terms =
        new Writer(64)
            .raw(roster.digest())
            .number(sequencer)
            .list(origins, Origin::write)
            .toBytes();
    return new Install(
        GROUP,
        ATTEMPT,
        new Delta(0, new BitSet(), roster.members()),
        sequencer,
        origins,
        fold.key(List.of(), terms).orElseThrow().commitment(),
        List.of(fold.stepFor(slot)));
  }

  private void withdraw() {
    say(new Absent(GROUP));
    siege.implants.get(siege.root()).record(siege.frames, _ -> true);
    siege.mesh.runFor(10 * SECOND);
  }

  private void say(Frame frame) {
    siege.hand.say(victim, frame);
    siege.mesh.runFor(30 * MS);
  }
}
