package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Absent;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * V14 for a joiner that answers its first call and then leaves, while a crash holds the rekey up.
 * It has no view to be gone from, so all that it says is that it is absent.
 */
class DepartedJoinerTest {
  private final Mesh mesh = new Mesh(1, 150 * MS);
  private final List<Host> members = mesh.sites(3, 4, 15 * SECOND);
  private final Host joiner = mesh.start(mesh.enrol("zed", GROUP), members.get(9).contact().site());
  private final List<Frame> toJoiner = new ArrayList<>();
  private final List<Host> called = new ArrayList<>();
  private final List<Host> told = new ArrayList<>();

  DepartedJoinerTest() {
    members.forEach(this::watch);
    new Implant(joiner).record(toJoiner, _ -> true);
    joiner.join(GROUP);
    mesh.await(20 * SECOND, "a call at the second site", () -> called.contains(members.get(4)));
    members.get(7).freeze(true);
    mesh.await(5 * SECOND, "its call", () -> toJoiner.stream().anyMatch(Call.class::isInstance));
    told.clear();
    joiner.leave(GROUP);
    mesh.await(5 * SECOND, "the leave", () -> !told.isEmpty());
  }

  @Test
  void itsParentSealsNothingInTheViewThatListsIt() {
    Host parent = told.getFirst();
    // The old view would carry on until the install (V23). A verdict on the frozen holds the send.
    Implant hand = new Implant(parent);
    BitSet frozen = new BitSet();
    frozen.set(7);
    hand.hear(members.get(4), new TreeFrame.Alarm(GROUP, hand.view(GROUP).id(), frozen));
    parent.send(GROUP, "held");

    mesh.await(20 * SECOND, "the sealing", () -> parent.count(Counter.MESSAGES_SENT) > 0);

    assertThat(parent.all(Event.View.class)).anyMatch(this::listsJoiner);
    assertThat(listsJoiner(parent.all(Event.View.class).getLast())).isFalse();
  }

  @Test
  void itIsNotSentTheInstall() {
    mesh.runFor(10 * SECOND);

    assertThat(told.getFirst().all(Event.View.class)).anyMatch(this::listsJoiner);
    assertThat(toJoiner).noneMatch(Install.class::isInstance);
  }

  private void watch(Host member) {
    new Implant(member)
        .tamper((from, frame) -> {
          if (frame instanceof Call) {
            called.add(member);
          } else if (frame instanceof Absent && from.equals(joiner.name())) {
            told.add(member);
          }
          return List.of(frame);
        });
  }

  private boolean listsJoiner(Event.View view) {
    return view.members().stream().anyMatch(member -> member.startsWith(joiner.name() + "/"));
  }
}
