package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.attack.Rogue.CONTROL;
import static harrow.security.attack.Rogue.FIRST;
import static harrow.security.attack.Rogue.LAST;
import static harrow.security.attack.Rogue.MESSAGES;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.NodeFrame.Compare;
import harrow.protocol.frame.NodeFrame.Preamble;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.security.mesh.Host;
import harrow.security.mesh.Mesh;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * L16: each link's memory is bounded, and so is their sum. These tests run in a node's own heap, so
 * one that finds no bound ends in an OutOfMemoryError.
 */
class HoardTest {
  private final Mesh mesh = new Mesh(7, MS);
  private final List<Host> members = mesh.group("ana", "bo");
  private final Host victim = members.getFirst();

  /** Frames that never end in both lanes, and frames that are held for a digest of revocations. */
  @ParameterizedTest
  @ValueSource(strings = {"medics", GROUP})
  void manyDevicesThatLeaveFramesUnfinished(String grant) {
    members.forEach(Host::forgetEvents);
    List<Rogue> rogues = new ArrayList<>();
    for (int device = 0; device < 24; device++) {
      Rogue rogue = new Rogue(mesh, mesh.enrol("m" + device, grant), "", victim);
      rogues.add(rogue);
      rogue.say(new Preamble(victim.address(), new byte[16]));
      send(rogue, 1900, _ -> CONTROL | FIRST | LAST);
      send(rogue, 2900, i -> MESSAGES | (i == 0 ? FIRST : 0));
      send(rogue, 2900, i -> CONTROL | (i == 0 ? FIRST : 0));
      rogues.forEach(Rogue::flush);
    }

    victim.send(GROUP, "after");
    mesh.runFor(SECOND);
    assertThat(victim.results()).singleElement().isInstanceOf(Result.Stable.class);
    assertThat(members).flatMap(member -> member.all(Event.Rekeying.class)).isEmpty();
  }

  /** Each asks for the list of revocations again and again, and takes none of the answers. */
  @Test
  void manyMembersThatLeaveRepliesQueued() {
    for (int i = 0; i < 1000; i++) {
      victim.revoke(mesh.ca.revoke(mesh.enrol("lost-" + i, GROUP).name()).encode());
    }
    for (int device = 0; device < 16; device++) {
      Rogue rogue = new Rogue(mesh, mesh.enrol("m" + device, GROUP), "", victim);
      for (int i = 0; i < 16; i++) {
        rogue.say(new Compare(0, 1, new byte[36]));
      }
    }
    mesh.runFor(10 * MS);

    long queued = victim.internals().expressBytesQueued();
    assertThat(queued).as("bytes queued on all links").isLessThan(16 << 20);
  }

  /** Each draws small replies, fewer than would overflow its link, and takes none. */
  @Test
  void orSmallOnes() {
    String group = "m".repeat(64);
    for (int device = 0; device < 16; device++) {
      Rogue rogue = new Rogue(mesh, mesh.enrol("m" + device, GROUP, group), "", victim);
      for (int i = 0; i < 18_000; i++) {
        rogue.chunk(CONTROL | FIRST | LAST, 0, Codec.encode(new Attach(group)));
      }
      rogue.flush();
    }
    members.forEach(Host::forgetEvents);
    mesh.runFor(10 * MS);

    long queued = victim.internals().controlBytesQueued();
    assertThat(queued).as("bytes queued on all links").isLessThan(17 << 20);
    assertThat(members).flatMap(member -> member.all(Event.Rekeying.class)).isEmpty();
  }

  private void send(Rogue rogue, int chunks, IntUnaryOperator flags) {
    for (int i = 0; i < chunks; i++) {
      rogue.chunk(flags.applyAsInt(i), 0, new byte[1000]);
      mesh.runFor(i % 100 == 0 ? MS : 0);
    }
  }
}
