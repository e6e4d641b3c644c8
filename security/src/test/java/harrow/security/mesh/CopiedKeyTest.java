package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.frame.LeaveFrame.Gone;
import harrow.protocol.frame.LeaveFrame.Released;
import harrow.protocol.ordering.View;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B52: a copy of a member's key is another run, and does not speak for the one that is listed. */
class CopiedKeyTest {
  @Test
  void itCannotConfirmALeaveForTheOriginal() {
    Mesh mesh = new Mesh(7);
    List<Host> members = mesh.group("ana", "bo");
    Host original = members.getFirst();
    Host leaver = members.getLast();
    mesh.runFor(5 * SECOND);
    long lastView = new Implant(original).view(GROUP).id();
    Implant copy = new Implant(mesh.start(original.identity(), ""));
    copy.tamper((_, frame) -> {
      if (frame instanceof Gone gone) {
        copy.say(leaver, new Released(GROUP, gone.view(), true, List.of()));
      }
      return List.of();
    });

    original.freeze(true);
    leaver.leave(GROUP);
    copy.say(leaver, new Released(GROUP, lastView, true, List.of()));
    mesh.await(6 * SECOND, "the leave ends", () -> !leaver.isIn(GROUP));
    mesh.split(List.of(original));
    original.freeze(false);
    original.send(GROUP, "not for the leaver");

    assertThat(
            leaver.all(Event.Left.class).getFirst().confirmed()
                && original.count(Counter.MESSAGES_SENT) > 0)
        .as("confirmed, and then the original sealed under the leaver's key")
        .isFalse();
  }

  /** Whoever took that for true would tell a leaver that the original has stopped. */
  @Test
  void norCanItLeaveForTheOriginal() {
    Mesh mesh = new Mesh(7);
    List<Host> members = mesh.group("ana", "bo", "cy");
    Host original = members.get(1);
    Host witness = members.getLast();
    mesh.runFor(5 * SECOND);
    mesh.sever(original, witness);
    View view = new Implant(witness).view(GROUP);
    Implant copy = new Implant(mesh.start(original.identity(), ""));
    mesh.runFor(10 * SECOND);
    witness.forgetEvents();

    copy.say(witness, new Gone(GROUP, view.roster().get(1).incarnation(), view.id()));
    mesh.runFor(10 * SECOND);

    assertThat(witness.all(Event.Rekeying.class)).isEmpty();
  }
}
