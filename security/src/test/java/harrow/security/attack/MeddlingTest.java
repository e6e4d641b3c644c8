package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import harrow.crypto.Secret;
import harrow.protocol.api.Event;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.NodeFrame.Beacon;
import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.NodeFrame.Referral;
import harrow.protocol.frame.NodeFrame.Warning;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Dismiss;
import harrow.protocol.frame.RollCallFrame.Fetch;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.frame.StreamFrame.Ack;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Shared;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.frame.StreamFrame.Want;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.protocol.frame.TreeFrame.Alarm;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Nudge;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.keytree.Step;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Contact;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forgeries from outside the view while a roll call is under way, with its true number. */
class MeddlingTest {
  private static final byte[] LOW_ORDER = new byte[Step.KEY_BYTES];

  @ParameterizedTest
  @EnumSource
  void theRollCallEndsAsItWouldHave(Intruder kind) {
    Siege siege = new Siege(kind);
    meddle(siege, attempt -> inRollCall(siege, attempt));
  }

  /** A granted device may attach or greet, as any joiner does: {@link UsurperTest}. */
  @ParameterizedTest
  @EnumSource(mode = EXCLUDE, names = "FORMER")
  void whateverKindOfFrameIsForged(Intruder kind) {
    Siege siege = new Siege(kind);
    siege.sayToAll(everyKind(siege, Usurper.ATTEMPT));
    siege.mesh.runFor(3 * SECOND);
    siege.members.forEach(member -> assertThat(member.all(Event.class)).isEmpty());

    meddle(siege, attempt -> everyKind(siege, attempt));
  }

  @Test
  void noKindIsLeftOut() {
    assertThat(everyKind(new Siege(Intruder.UNGRANTED), 1))
        .<Class<?>>map(Frame::getClass)
        .containsAll(Fields.recordsOf(Frame.class));
  }

  /** V4. Were it folded in, its parent or the root would have to refuse the whole attempt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChildThatListsAnotherNameOrTooManyHoldsNobodyUp(boolean tooMany) {
    Siege siege = new Siege(Intruder.UNGRANTED);
    Stowaway stowaway = new Stowaway(siege.mesh, "kid");
    Member[] listed = new Member[tooMany ? Roster.MAX_MEMBERS : 1];
    Arrays.fill(listed, Usurper.entryOf(tooMany ? stowaway.host : siege.intruder));
    stowaway.board(siege.members.get(1), listed);
    siege.members.removeLast().leave(GROUP);

    siege.mesh.awaitView(SECOND, siege.members);
    assertThat(stowaway.received)
        .hasAtLeastOneElementOfType(Call.class)
        .noneMatch(Install.class::isInstance);
  }

  /** One member leaves, and another's answer is held back until the forgeries have arrived. */
  private static void meddle(Siege siege, Function<Long, List<Frame>> forgeries) {
    Host slow = siege.members.get(1);
    Implant root = siege.implants.get(siege.root());
    List<Answer> late = new ArrayList<>();
    root.tamper((from, frame) ->
        from.equals(slow.name()) && frame instanceof Answer answer && late.add(answer)
            ? List.of()
            : List.of(frame));
    siege.members.removeLast().leave(GROUP);
    siege.mesh.await(SECOND, "an answer", () -> !late.isEmpty());
    siege.sayToAll(forgeries.apply(late.getFirst().attempt()));
    siege.mesh.runFor(500 * MS);
    root.hear(slow, late.getFirst());

    siege.mesh.awaitView(100 * MS, siege.members);
    siege.assertNothingGained();
    siege.members.forEach(member -> assertThat(member.all(Event.View.class)).hasSize(1));
    assertThat(siege.sentToIntruder).noneMatch(Tail.class::isInstance);
  }

  private static List<Frame> inRollCall(Siege siege, long attempt) {
    long view = siege.view.id();
    Member itself = Usurper.entryOf(siege.intruder);
    List<Frame> frames = new ArrayList<>();
    // Real steps and copaths, of other members, attempts and groups.
    for (Frame frame : siege.frames) {
      if (frame instanceof Install install) {
        frames.add(Fields.with(Fields.with(install, "attempt", attempt), "group", GROUP));
      }
    }
    frames.addAll(
        List.of(
            Stowaway.answer(attempt, Secret.random(siege.mesh.entropy).blind(), itself),
            Stowaway.answer(attempt, LOW_ORDER, itself),
            new Call(GROUP, attempt + 1, Cause.DOUBT, 1, List.of()),
            new Dismiss(GROUP, attempt),
            new Decline(GROUP, attempt),
            new Fetch(GROUP, attempt, view, 0),
            new Tail(GROUP, attempt, view, 1, List.of(Siege.forgeryUnder(siege.view)))));
    return frames;
  }

  private static List<Frame> everyKind(Siege siege, long attempt) {
    long view = siege.view.id();
    BitSet all = siege.view.roster().everyone();
    Contact itself = siege.intruder.contact();
    Place best = new Place(List.of(0L), true);
    List<Entry> forged = List.of(Siege.forgeryUnder(siege.view));
    Ordered run = new Ordered(view, 1, 1, forged);
    List<Frame> frames = inRollCall(siege, attempt);
    frames.addAll(
        List.of(
            new Preamble(itself.address(), List.of(new byte[80])),
            new Beacon(0, 1, false, 1),
            new Claim(GROUP, itself, true),
            new Referral(GROUP, siege.root().name(), List.of(itself)),
            new Warning(""),
            new Gone(GROUP, siege.view.roster().get(1).incarnation(), view),
            new Released(GROUP, view, all),
            new Absent(GROUP),
            new Detach(GROUP),
            new Sighted(GROUP, itself),
            new Nudge(GROUP, 0),
            new Hello(GROUP, best, true),
            new Lead(GROUP, best, itself, view, true, 0, 0, 0, 1),
            new Call(GROUP, attempt + 2, Cause.LOSS, 1, List.of()),
            new Attach(GROUP, 1),
            new Report(GROUP, view, 0, 1, all, all, 1, Need.FROZEN),
            new Alarm(GROUP, view, all),
            new Submit(view, forged),
            run,
            new Shared(run, all),
            new Want(view, 0, 1),
            new Ack(view, 1)));
    return frames;
  }
}
