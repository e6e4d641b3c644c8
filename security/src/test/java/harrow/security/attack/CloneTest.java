package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Secret;
import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Member;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R4: a thief has copied a member's device key, and knows the member's entry in the view. */
class CloneTest {
  private final Mesh mesh = new Mesh(7);
  private final List<Host> members = mesh.group("ana", "bo", "cy", "di", "eve");
  private final Host root = members.getFirst();
  private final Host original = members.getLast();
  private final List<Frame> sentToClone = new ArrayList<>();
  private final View view;
  private final Member seat;

  CloneTest() {
    mesh.runFor(5 * SECOND);
    view = new Implant(root).view(GROUP);
    seat = view.roster().get(view.roster().indexOf(original.name()));
    members.forEach(Host::forgetEvents);
  }

  @Test
  void itGetsNoKeyUnderTheOriginalsIncarnationAndIsRecorded() {
    original.freeze(true);
    Implant clone = new Implant(mesh.start(original.identity(), ""));
    clone.tamper((_, frame) -> {
      sentToClone.add(frame);
      if (frame instanceof Call call) {
        clone.say(root, Stowaway.answer(call.attempt(), Secret.random(mesh.entropy).blind(), seat));
      }
      return List.of();
    });
    clone.say(root, new Attach(GROUP));
    mesh.runFor(15 * SECOND);

    assertThat(sentToClone).anyMatch(Call.class::isInstance).noneMatch(Install.class::isInstance);
    assertThat(root.all(Event.View.class))
        .isNotEmpty()
        .noneMatch(next -> next.members().contains(seat.toString()));
    assertThat(root.unfinishedJoins()).contains(original.name());
  }

  @Test
  void itIsSentNoCiphertextAndIsRecordedWhileTheOriginalStays() {
    Host victim = members.get(1);
    Host host = mesh.start(original.identity(), "");
    members.stream().filter(other -> other != victim).forEach(other -> mesh.sever(host, other));
    mesh.sever(original, victim);
    Implant clone = new Implant(host);
    clone.record(sentToClone, _ -> false);
    mesh.runFor(500 * MS);
    clone.attachTo(victim, view);
    mesh.runFor(100 * MS);
    root.send(GROUP, "secret");
    mesh.runFor(200 * MS);
    // The next view lists the original, which must not wipe out the record of the clone.
    clone.say(victim, new Detach(GROUP));
    mesh.runFor(100 * MS);
    members.get(2).leave(GROUP);
    mesh.runFor(15 * SECOND);

    assertThat(victim.heard()).hasSize(1);
    assertThat(victim.view(GROUP).members()).contains(seat.toString());
    assertThat(sentToClone).isNotEmpty().noneMatch(StreamFrame.class::isInstance);
    assertThat(victim.unfinishedJoins()).contains(original.name());
  }

  @Test
  void ifItJoinsThenClientsSeeAnotherIncarnation() {
    original.freeze(true);
    List<Host> after = new ArrayList<>(members.subList(0, 4));
    after.add(mesh.start(original.identity(), "").join(GROUP));
    mesh.awaitView(10 * SECOND, after);

    assertThat(root.view(GROUP).members()).doesNotContain(seat.toString());
  }
}
