package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.NodeFrame;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A peer that runs a later build says more than this one knows, and the rest is still acted on. */
class LaterBuildTest {
  private static final byte[] UNKNOWN_KIND = {(byte) 0xf0, 1, 2, 3};

  private final Mesh mesh = new Mesh(1);
  private final List<Host> members = mesh.group("ana", "bo");
  private final Host older = members.getFirst();
  private final Implant later = new Implant(members.getLast());

  @Test
  void aFrameOfAnUnknownKindIsSkipped() {
    members.forEach(Host::forgetEvents);

    later.say(older, UNKNOWN_KIND);
    members.getLast().send(GROUP, "behind it");
    mesh.runFor(SECOND);

    assertCounts(1, 0);
    assertThat(older.all(Event.View.class)).isEmpty();
    assertThat(members.getLast().results()).singleElement().isInstanceOf(Result.Stable.class);
  }

  @Test
  void aFrameWithAnUnknownFieldIsActedOn() {
    later.say(older, new Writer(0).raw(revocationOf("cy")).text("why").toBytes());
    mesh.runFor(SECOND);

    assertCounts(1, 0);
    assertThat(older.status().revoked()).containsExactly("cy");
  }

  @Test
  void aKnownFrameThatIsCutShortIsStillRejected() {
    later.say(older, Arrays.copyOf(revocationOf("cy"), 10));
    later.say(older, new byte[0]);
    mesh.runFor(SECOND);

    assertCounts(0, 2);
  }

  @Test
  void theChunkBehindAnExtensionIsRead() {
    int extension = 8;
    int wholeMessage = 6;
    byte[] frame = revocationOf("cy");
    Writer packet = new Writer(0).u8(0).number(400).fixed(0, 3);
    // If its kind were taken for a number, the chunk behind it would pass for a repeat.
    packet.number(3 << 4 | extension).number(0).number(0).raw(new byte[3]);
    packet.number(frame.length << 4 | wholeMessage).number(0).raw(frame);

    Caller caller =
        new Caller(
            mesh, mesh.enrol("di", GROUP), new Writer(0).text("").text("more").toBytes(), older);
    long rejectedBefore = older.count(Counter.FRAMES_REJECTED);

    caller.send(packet.toBytes());
    mesh.runFor(100 * MS);

    assertCounts(1, rejectedBefore);
    assertThat(older.status().revoked()).containsExactly("cy");
  }

  private byte[] revocationOf(String name) {
    mesh.enrol(name, GROUP);
    return Codec.encode(
        new NodeFrame.Revoked(NodeFrame.Revoked.Why.NEWS, List.of(mesh.ca.revoke(name).encode())));
  }

  private void assertCounts(int skipped, long rejected) {
    assertThat(older.count(Counter.UNKNOWN_SKIPPED)).as("skipped").isEqualTo(skipped);
    assertThat(older.count(Counter.FRAMES_REJECTED)).as("rejected").isEqualTo(rejected);
  }
}
