package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.ordering.View;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member's frames in the wrong place: from another view or incarnation, or against the flow. */
class MisplacedFrameTest {
  private final Siege siege = new Siege(Intruder.UNGRANTED);
  private final Host root = siege.root();
  private final Host member = siege.members.get(1);
  private final Implant inRoot = siege.implants.get(root);
  private final Implant inMember = siege.implants.get(member);
  private final View view = siege.view;

  @Test
  void theLeaveOfAnEarlierIncarnationEndsNoView() {
    inMember.say(root, new Gone(GROUP, view.roster().get(1).incarnation() + 1, view.id()));
    siege.mesh.runFor(100 * MS);

    assertThat(root.all(Event.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaveIsConfirmedOnlyForItsLastView(boolean last) {
    Host leaver = siege.members.getLast();
    siege.implants.values().forEach(implant -> implant.tamper((_, _) -> List.of()));
    siege.implants.get(leaver).tamper((_, frame) -> List.of(frame));
    leaver.leave(GROUP);
    siege.mesh.runFor(100 * MS);
    Released word = new Released(GROUP, (last ? view : siege.oldView).id(), true, List.of());
    siege.members.stream()
        .filter(member -> member != leaver)
        .forEach(member -> siege.implants.get(member).say(leaver, word));
    siege.mesh.runFor(6 * SECOND);

    assertThat(leaver.all(Event.Left.class)).map(Event.Left::confirmed).containsExactly(last);
  }

  @Test
  void nobodyNumbersForTheSequencer() {
    inMember.say(root, new Ordered(view.id(), 1, -1, List.of(Siege.forgeryUnder(view))));

    siege.assertUndisturbed();
  }

  @Test
  void aMessageIsDeliveredOnceHoweverOftenItIsNumbered() {
    Entry entry = Siege.forgeryUnder(view);
    inRoot.say(member, new Ordered(view.id(), 1, -1, List.of(entry, entry)));
    siege.mesh.runFor(100 * MS);

    assertThat(member.heard()).hasSize(1);
  }

  @Test
  void oneFromBeyondTheRosterIsSkipped() {
    Entry entry = Implant.seal(view, view.roster().size(), 1, new byte[1]);
    inRoot.say(member, new Ordered(view.id(), 1, -1, List.of(entry)));
    siege.mesh.runFor(100 * MS);

    assertThat(member.heard()).isEmpty();
  }

  @Test
  void aLeaveIsNotConfirmedWhileAMemberStillSends() {
    Host leaver = siege.members.getLast();
    siege.implants.values().forEach(implant -> implant.tamper((_, _) -> List.of()));
    siege.implants.get(leaver).tamper((_, frame) -> List.of(frame));
    leaver.leave(GROUP);
    siege.mesh.runFor(100 * MS);
    inRoot.say(leaver, new Released(GROUP, view.id(), true, List.of()));
    siege.mesh.runFor(100 * MS);

    assertThat(siege.members.get(1).view(GROUP)).isNotNull();
    assertThat(leaver.all(Event.Left.class))
        .as("confirmed on a liar's word")
        .noneMatch(Event.Left::confirmed);
  }
}
