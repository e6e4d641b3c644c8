package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.attack.Forgeries.everyKind;
import static harrow.security.attack.Forgeries.inRollCall;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.EnumSource.Mode.EXCLUDE;

import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.RollCallFrame.Tail;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.security.mesh.Fields;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Forgeries from outside the view while a roll call is under way, with its true number. */
class MeddlingTest {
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
    siege.awaitVetting();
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
}
