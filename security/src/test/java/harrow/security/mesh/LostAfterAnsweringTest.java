package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.TreeFrame.Alarm;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** V4: a child that is lost after its answer dooms the view of that attempt, and no later one. */
class LostAfterAnsweringTest {
  @Test
  void aChildThatComesBackByAnotherParentRaisesNoAlarm() {
    Mesh mesh = new Mesh(1, MS).withCrossings(40 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 4, 10 * SECOND));
    Host root = hosts.getFirst();
    Host head = hosts.get(4);
    Host child = hosts.get(5);
    Host slow = hosts.get(6);
    List<Frame> atRoot = new ArrayList<>();
    new Implant(root).record(atRoot, _ -> true);

    // The first attempt never gets one answer, so the root calls again.
    List<Long> attempts = new ArrayList<>();
    new Implant(head)
        .tamper((from, frame) -> {
          if (frame instanceof Answer answer) {
            attempts.add(answer.attempt());
            if (answer.attempt() == attempts.getFirst()) {
              if (from.startsWith(slow.name())) {
                return List.of();
              } else if (from.startsWith(child.name())) {
                mesh.sever(head, child);
              }
            }
          }
          return List.of(frame);
        });
    hosts.remove(3).leave(GROUP);
    mesh.awaitView(20 * SECOND, hosts);
    mesh.runFor(5 * SECOND);

    long last = root.internals().view(GROUP).id();
    assertThat(atRoot)
        .anyMatch(frame -> frame instanceof Alarm)
        .noneMatch(frame -> frame instanceof Alarm alarm && alarm.view() == last);
  }
}
