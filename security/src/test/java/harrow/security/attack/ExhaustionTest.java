package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame;
import harrow.protocol.frame.NodeFrame.Referral;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Submit;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.ordering.View;
import harrow.protocol.station.Contact;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Enrolled devices that send a great deal of what costs the receiver more than the sender. These
 * tests run in a node's own heap, so one that finds no bound ends in an OutOfMemoryError.
 */
class ExhaustionTest {
  private final Mesh mesh = new Mesh(7);
  private final List<Host> members = mesh.group("ana", "bo");
  private final Host root = members.getFirst();

  @Test
  void referralsToNodesThatDoNotExist() {
    Implant hand = new Implant(mesh.start(mesh.enrol("mallory", "medics"), ""));
    mesh.runFor(SECOND);
    members.forEach(Host::forgetEvents);
    for (int i = 0; i < 40_000; i++) {
      Contact ghost = new Contact("ghost-" + i, "", Address.v4(0x0b000000 + i, 7400));
      hand.say(root, new Referral(GROUP, root.name(), List.of(ghost)));
    }
    mesh.runFor(3 * SECOND);
    assertThat(root.status().peers().size()).isLessThan(2_000);
    assertThat(root.all(Event.class)).isEmpty();
  }

  /** A log keeps what is not stable. Each view's is bounded, but a node is in many. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messagesThatNeverBecomeStableInManyGroups(boolean fromTheSequencer) {
    Host liar = members.get(fromTheSequencer ? 0 : 1);
    Host victim = members.get(fromTheSequencer ? 1 : 0);
    List<String> groups = IntStream.range(0, 40).mapToObj(i -> "ops-" + i).toList();
    groups.forEach(group -> members.forEach(member -> member.join(group)));
    mesh.await(
        10 * SECOND, "views", () -> groups.stream().allMatch(g -> Mesh.shareView(g, members)));
    Implant hand = new Implant(liar);
    // It takes no messages, and it never lets a view change end what it has begun.
    hand.tamper((_, frame) -> frame instanceof NodeFrame ? List.of(frame) : List.of());
    Implant inside = new Implant(victim);
    for (String group : groups) {
      View view = hand.view(group);
      for (int n = 1; n <= 130; n++) {
        List<Entry> junk = List.of(new Entry(view.me(), n, new byte[Payload.MAX_BYTES]));
        inside.hear(
            liar,
            fromTheSequencer ? new Ordered(view.id(), n, -1, junk) : new Submit(view.id(), junk));
        mesh.runFor(MS / 2);
      }
    }
    liar.freeze(true);
    mesh.runFor(10 * SECOND);
    groups.forEach(group -> victim.send(group, "still here"));
    mesh.runFor(SECOND);
    assertThat(victim.heard()).hasSize(groups.size());
  }

  /** Each frame of 9 bytes draws an answer, which waits in a queue that is never emptied. */
  @Test
  void questionsWhoseAnswersAreNeverAcknowledged() {
    Host mallory = mesh.start(mesh.enrol("mallory", "x"), "");
    mesh.runFor(SECOND);
    members.forEach(Host::forgetEvents);
    Implant victim = new Implant(root);
    Frame question = new Attach("x");
    for (int burst = 0; burst < 100; burst++) {
      for (int i = 0; i < 50_000; i++) {
        victim.hear(mallory, question);
      }
      mesh.runFor(MS);
    }
    assertThat(root.all(Event.class)).isEmpty();
  }
}
