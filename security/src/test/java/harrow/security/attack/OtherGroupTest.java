package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.NodeFrame.UplinkNews;
import harrow.protocol.wire.Writer;
import harrow.security.mesh.Bottleneck;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import harrow.testing.OpenBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** L15, D6: what a device that shares one group with a node can do to its others. */
class OtherGroupTest {
  @Test
  @OpenBug(id = "B118", failsWith = "throttled by a device of another group")
  void aDeviceOfAnotherGroupCannotThrottleTheSite() {
    Mesh mesh = new Mesh(7, MS);
    Host victim = mesh.start(mesh.enrol("ana", GROUP, "medics"), "here").join(GROUP).join("medics");
    Host far = mesh.start(mesh.enrol("bo", GROUP), "there").join(GROUP);
    Host liar = mesh.start(mesh.enrol("mallory", "medics"), "here");
    mesh.awaitView(10 * SECOND, List.of(victim, far));
    mesh.runFor(10 * SECOND);

    new Implant(liar).say(victim, new UplinkNews(1000, 0, 0));
    mesh.runFor(100 * MS);

    assertThat(victim.status().site().congested())
        .as("throttled by a device of another group")
        .isFalse();
  }

  /** The go-between could join the victim's group, and is in the liar's alone. */
  @Test
  @OpenBug(id = "B118", failsWith = "throttled by way of a neighbour")
  void norByWayOfANeighbour() {
    Mesh mesh = new Mesh(7, MS);
    Host victim = mesh.start(mesh.enrol("ana", GROUP), "here").join(GROUP);
    Host between = mesh.start(mesh.enrol("bo", GROUP, "medics"), "here").join("medics");
    Host liar = mesh.start(mesh.enrol("mallory", "medics"), "here");
    mesh.runFor(10 * SECOND);

    new Implant(liar).say(between, new UplinkNews(1000, 0, 0));
    mesh.runFor(500 * MS);

    assertThat(victim.status().site().congested()).as("throttled by way of a neighbour").isFalse();
  }

  @Test
  void norByFeigningAQueueFromAfar() {
    assertThat(isThrottledBy(1)).isFalse();
  }

  @Test
  @OpenBug(id = "B118", failsWith = "throttled by two")
  void norTwoThatBearEachOtherOut() {
    assertThat(isThrottledBy(2)).as("throttled by two").isFalse();
  }

  /** Their clocks jump ahead, which looks like a queue of the victim's. */
  private static boolean isThrottledBy(int liars) {
    Mesh mesh = new Mesh(7, 20 * MS);
    Host victim = mesh.start(mesh.enrol("ana", GROUP, "medics"), "here").join(GROUP).join("medics");
    Host far = mesh.start(mesh.enrol("bo", GROUP), "there").join(GROUP);
    mesh.awaitView(10 * SECOND, List.of(victim, far));
    mesh.runFor(5 * SECOND);
    List<Rogue> rogues =
        IntStream.range(0, liars)
            .mapToObj(i -> new Rogue(mesh, mesh.enrol("m" + i, "medics"), "elsewhere", victim))
            .toList();
    for (int round = 0; round < 15; round++) {
      for (int i = 8; i >= 3; i--) {
        Writer header = new Writer(16).u8(4 | 32).number(400);
        header.fixed((mesh.nowUs() + round * 1300 * MS) / 128, 3);
        header.fixed((mesh.nowUs() - i * 101 * MS) / 128, 3);
        byte[] packet = header.number(0).number(0).number(0).toBytes();
        rogues.forEach(rogue -> rogue.caller.send(packet));
      }
      mesh.runFor(650 * MS);
    }
    return victim.status().site().congested();
  }

  @Test
  void anUplinkThatIsReallyFullIsFoundByPeersOfUnlikeGrants() {
    Mesh mesh = new Mesh(7, 20 * MS);
    Host ana = mesh.start(mesh.enrol("ana", GROUP, "medics"), "here").join(GROUP).join("medics");
    Host bo = mesh.start(mesh.enrol("bo", GROUP), "there").join(GROUP);
    Host cy = mesh.start(mesh.enrol("cy", "medics"), "there").join("medics");
    Bottleneck link = new Bottleneck(mesh, List.of(ana), List.of(bo, cy), 32_000);
    link.runFor(30 * SECOND);
    ana.forgetEvents();

    for (int i = 0; i < 100; i++) {
      ana.send(GROUP, "x".repeat(5000));
      link.runFor(100 * MS);
    }

    assertThat(ana.status().site().congested()).isTrue();
    assertThat(ana.all(Event.Rekeying.class)).isEmpty();
  }
}
