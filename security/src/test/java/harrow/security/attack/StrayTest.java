package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Granted devices hang from a member, far enough away to be couriers, and answer no call. */
class StrayTest {
  private final Mesh mesh = new Mesh(7, 20 * MS);
  private final List<Host> members = mesh.group("ana", "bo", "cy");
  private final Host root = members.get(0);
  private final Host victim = members.get(1);
  private final List<Frame> sentToStrays = new ArrayList<>();

  /** A root chooses the attempt's number, and 0 is also what a child has before it answers. */
  @ParameterizedTest
  @ValueSource(longs = {0, 99})
  void theyAreNotServedInTheNextView(long attempt) {
    List<Implant> strays = List.of(stray("x"), stray("y"), stray("z"));
    mesh.runFor(2 * SECOND);
    strays.forEach(stray -> stray.say(victim, new Attach(GROUP)));
    mesh.runFor(200 * MS);

    new Implant(victim).thinUplink(mesh.nowUs(), 16_000);
    new Implant(root).loadDice(attempt);
    members.getLast().leave(GROUP);
    mesh.awaitView(2 * SECOND, List.of(root, victim));
    root.send(GROUP, "secret");
    mesh.runFor(SECOND);

    assertThat(victim.heard()).hasSize(1);
    assertThat(sentToStrays)
        .anyMatch(frame -> frame instanceof Call call && call.attempt() == attempt)
        .noneMatch(frame -> frame instanceof StreamFrame || frame instanceof Install);
  }

  private Implant stray(String name) {
    Implant hand = new Implant(mesh.start(mesh.enrol(name, GROUP), ""));
    hand.tamper((_, frame) -> {
      sentToStrays.add(frame);
      if (frame instanceof Call call) {
        hand.say(victim, new Decline(GROUP, call.attempt()));
      }
      return List.of();
    });
    return hand;
  }
}
