package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Secret;
import harrow.protocol.api.Address;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Call;
import harrow.protocol.frame.RollCallFrame.Cause;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Need;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Contact;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * O9: one device that is granted many groups, and is in no view. These tests run in a node's own
 * heap, so one that finds no bound ends in an OutOfMemoryError.
 */
class GrantedHeapTest {
  private static final BitSet NONE = new BitSet();

  private final Mesh mesh = new Mesh(7, MS);
  private final Host victim = mesh.start(mesh.enrol("ana", "ops*"), "here").join(GROUP);
  private final List<String> groups = IntStream.range(0, 40).mapToObj(i -> "ops-" + i).toList();
  private final Stowaway liar = new Stowaway(mesh, "mallory", "ops*");
  private int answers;

  GrantedHeapTest() {
    groups.forEach(victim::join);
    mesh.runFor(3 * SECOND);
  }

  /** It is the parent in each group, and calls. Every group keeps what might be for its view. */
  @Test
  void emptyRunsThatComeBeforeAnInstall() {
    groups.forEach(g -> liar.hand.say(victim, new Hello(g, new Place(List.of(0L), true), true)));
    mesh.runFor(300 * MS);
    groups.forEach(g -> liar.hand.say(victim, new Call(g, 99, Cause.MERGE, 1, List.of())));
    mesh.runFor(300 * MS);

    for (int i = 0; i < 260_000; i++) {
      liar.hand.say(victim, new Ordered(1, 0, -1, List.of()));
      mesh.runFor(i % 1000 == 0 ? 20 * MS : 0);
    }

    assertRecovers();
  }

  /** It answers with 4,000 names that do not exist, and with others the next time. */
  @Test
  void rostersFullOfFalseNames() {
    liar.hand.tamper((_, frame) -> {
      if (frame instanceof Call call) {
        liar.hand.say(victim, ghosts(call));
      }
      return List.of();
    });

    for (String group : groups) {
      liar.hand.say(victim, new Attach(group));
      for (int enough = answers + 2, round = 0; answers < enough && round < 20; round++) {
        liar.hand.say(victim, new Report(group, 0, 0, NONE, NONE, NONE, 1, Need.FROZEN));
        mesh.runFor(200 * MS);
        victim.forgetEvents();
      }
      liar.hand.say(victim, new Detach(group));
    }

    assertThat(answers).isGreaterThanOrEqualTo(groups.size());
    System.gc();
    assertThat(Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory())
        .as("bytes in use, of which the ration allows 30 MiB")
        .isLessThan(80 << 20);
    assertRecovers();
  }

  /** Once the liar is revoked, an honest device can join every group. */
  private void assertRecovers() {
    victim.revoke(mesh.ca.revoke("mallory").encode());
    Host joiner = mesh.start(mesh.enrol("bo", "ops*"), "here");
    groups.forEach(joiner::join);
    List<Host> pair = List.of(victim, joiner);
    mesh.await(10 * SECOND, "views", () -> groups.stream().allMatch(g -> Mesh.shareView(g, pair)));
  }

  private Answer ghosts(Call call) {
    Incarnation run = new Incarnation(liar.host.runKey().id(), 0);
    List<Member> listed = new ArrayList<>();
    listed.add(
        new Member(
            call.group(), liar.host.contact(), run, liar.host.identity().credential(), false));
    for (int i = 0; i < 4000; i++) {
      String name = "n".repeat(54) + (1_000_000_000 + answers * 4000 + i);
      Contact contact = new Contact(name, "s".repeat(64), Address.v4(0x0b000000 + i, 7400));
      listed.add(new Member(call.group(), contact, new Incarnation(i, 0), 0, 0, false));
    }
    answers++;
    Party party = new Party(new Holding(0, 0, 0, NONE), new Delta(0, NONE, listed));
    byte[] key = Secret.random(mesh.entropy).blind();
    return new Answer(call.group(), call.attempt(), key, List.of(party), List.of());
  }
}
